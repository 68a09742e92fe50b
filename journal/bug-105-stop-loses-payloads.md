# 105: a graceful stop of followers lost flushed messages

**Found by** an independent test of the data path (a model), with the script `stopping_followers_lose_payloads`. Other independent tests added `graceful_stop_loses_payloads` and `stop_of_all_followers_loses_payloads`.

**Symptom.** A leaf that was briefly suspended during the stop got a part of its messages, and then `daemon_removed`. Every follower exited with 0.

**Cause.** The handover ended after 2 s, whatever remained. Stopping followers also counted when deciding whether ring members hold payloads, so a stop of all followers had no replacement.

**Fix** (8efb1d9). The sequencer derives the holders from one rule of eligibility. Each replica confirms its copies in the log, and a stop waits for that. A descriptor that names a former holder starts a further round.

**Cost.** A stop lasts as long as the copying, or `removal_timeout` without progress.

**Test.** The four `stop_` tests of `replicas::handover` in the simulator, and the mutation `no-handover`. Random runs stop, retire or crash followers while a leaf is paused.
Each script held in 3 of 3 runs on bf408e7 and again on b316056, two of them after a change:

- `graceful_stop_loses_payloads` also kills the sender's daemon, whose copies would hide the bug.
- `stopping_followers_lose_payloads` has 44 daemons. With its original 42, the 20 stops and the pause leave no majority, so the stopping daemons now wait for the paused one.
  The script resumes that only after their exit, which came after its removal. Its set-up thus failed in 4 of 4 runs.
  Its replacement resumes the leaf after their exit, or after 8 s. With 42 and with 44 daemons, it held in 3 of 3 runs on bd1c5568, and was broken in one run on 1f108d6.
  In one earlier run with 44 daemons, on saturated cores and with a debug build, the followers had not exited within that pause.
