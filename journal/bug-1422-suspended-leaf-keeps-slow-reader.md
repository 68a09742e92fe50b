# 1422: a leaf that stays suspended keeps slow readers above their limit (open)

**Found by** an independent test of fa3a256c (a model), with the script `suspended_leaf_keeps_slow_reader`. It is the cost of that fix of [1360](bug-1360-long-suspension-evicts-readers.md).

**Symptom.** A delay of 150 ms kept a leaf suspended. None of three slow readers of 2 MB/s was evicted within 25 s, and one was after 42 s. The daemon's memory reached 100 MB instead of 22 MB. A fast reader stayed connected.

**Cause.** Every event on a suspended daemon counts as a catch-up. Only the growth rule and `receive_budget_bytes` apply.

**Why the fix stays.** Bug 1360 disconnected healthy readers, whereas this one takes bounded memory. No further fix was attempted. It would need the stream's present lag, to tell a steady delay from a catch-up.

**Test.** `stalled_reader_is_evicted_at_its_limit_during_a_long_suspension` is expected to fail.
