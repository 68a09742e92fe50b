# 1601: after 60 s of a stop, a stall of 10 s discarded a backlog

**Found by** an independent test of the fix of [1514](bug-1514-stop-limit-discards-reading-clients.md) (a model), on 11fa8e9, with the script `stop_discards_after_short_stall`. That fix was incomplete.

**Symptom.** 150 socket readers, whose files did not fit the budget, stalled once, from 58 to 71 s after SIGTERM. 61 of them missed messages before `daemon_stopped`.

**Cause.** The 60 s for such a client counted from the end of its session, so only the read timeout of 10 s remained afterwards.

**Fix.** They count from its last read. The total is still at most 600 s.

**Cost.** Such a client that stops reading delays the exit by 60 s from then, instead of 10 s.

**Test.** `stop_waits_for_60_s_after_each_read_if_the_file_does_not_fit` fails without the fix. The script held in its one run.

**Superseded** by [the rule for a backlog at its notice](backlog-at-the-notice.md), which has one fixed timeout.
