# 4890: another daemon's restart raises a stalled reader's limit

**Found by** the [record check](record-check.md), after the fix of [2903](bug-2903-stalled-reader-exceeds-receive-limit.md).

**Symptom.** Another daemon restarted. A client then read nothing for 1.8 s of 10 MB/s, and got all 18 MB without a notice, with a limit of 8 MiB. Without the restart, it got `slow_reader`. No message is lost, and `receive_budget_bytes` is not involved.

**Cause.** The rule for [excused bytes](excused-bytes.md) assumes a delay of 1 s just after a suspension or a resumption, and for 5 s after a removal. It then takes 1.25 s of ordinary traffic for a burst. A real burst, as after a pause of the reader's daemon, exceeds the limit by design.

**Open.** No fix was attempted. `tests/open_bugs/bug_4890_restart_excuses_ordinary_traffic.py` is the expected failure.
