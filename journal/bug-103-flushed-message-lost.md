# 103: a flushed message was lost although its sender survived

**Found by** an independent test of the known limits (a model), with the script `flushed_message_lost`.

**Symptom.** A recipient's leaf paused for 2 s while five followers crashed. It was removed as `payload_lost`, although the sender and another recipient ran.

**Cause.** The origin freed its copy once the message had a position, so one holder group had every copy.

**Fix** (abdc710). The origin keeps each agreed message until its upstream reports that no item needs it, and the search for a payload asks the origin. At the origin's limit, the recipient that lags most is removed.

**Cost.** With followers, every daemon can hold a further `retention_bytes` and 8 MiB. See [209](bug-209-retention-memory.md).

**Test.** `replicas::origins` in the simulator, and the mutation `no-origin-copy`. The script held in 3 of 3 runs on bf408e7 and again on b316056.
