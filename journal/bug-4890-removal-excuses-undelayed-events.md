# 4890: a removal excuses undelayed events (open)

**Found by** the independent check of a recorded run (a model). It is a rest of [2903](bug-2903-stalled-reader-exceeds-receive-limit.md), and costs only memory.

**Symptom.** Just after another daemon's restart, a stalled reader held 18 MB without a notice, with a limit of 8 MiB.

**Cause.** The clients of a restarted daemon resend their messages, and nobody reports that delay. So all events within 5 s of a removal count as delayed.

**State.** No fix was attempted. Excusing only 1.25 s of those events had caused [4921](bug-4921-slow-resend-evicts-fast-reader.md), so all 5 s count again, as in 0.3.0. A fix must tell resent messages from others, by their origin or by a report.

**Tests.** `removal_without_a_resend_adds_nothing_to_the_backlog_of_a_stalled_reader` and `tests/open_bugs/bug_4890_restart_excuses_ordinary_traffic.py` are expected failures.
