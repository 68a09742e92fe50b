# 403: a leaf never left an upstream that could not hear it

**Found by** an independent test of the recorded histories (a model), with the script `one_way_uplink`.

**Symptom.** With one direction of one link broken, the leaf was removed, and its accepted sends were lost.

**Cause.** A leaf asks for another upstream once it knows of its suspension. That item waited behind a congestion window which no acknowledgement opened, while heartbeats still arrived.

**Fix** (d513fbf). The header of each stream datagram states the suspension.

**Cost.** One byte in each channel header.

**Test.** `broken_links::leaf_leaves_an_upstream_that_cannot_hear_it`.
