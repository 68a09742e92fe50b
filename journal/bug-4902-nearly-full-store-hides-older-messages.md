# 4902: a nearly full store hides the older messages of all others (open)

**Found by** an independent test of the replays (a model), with real daemons. 0.3.0 has it too.

**Symptom.** After 200 agreed messages, a burst of safe ones filled the ring members' stores to 92%, without an eviction. A replay from the oldest position had none of the 200, and no notice. One from a cursor had all.

**Cause.** A replay from the oldest position omits the oldest eighth of a nearly full store. `find_position_near_eviction` gives a recent position for a store that one burst has filled, and that position applies to all shards.

**Why it stays.** No fix was tried. That eighth could be omitted only while the store evicts, or is predicted to.

**Expected failure.** `nearly_full_store_hides_no_message_of_another_store`.
