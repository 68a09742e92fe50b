# 940: a leaf without a first quorum waited 3 s for a lost ring

**Found by** the simulator, as the seeds 91002284 and 91015481 of [902](bug-902-failing-seeds.md).

**Symptom.** A daemon was admitted to a generation without a quorum, shortly before its ring members left it. It joined the next generation 3 s late, or the founding lacked its vote for that long. With a `removal_timeout` below 3 s, its new clients got `no_quorum`.

**Cause.** An incarnation that has seen no quorum gave up early only while its generation was being founded. Its timeout of `removal_timeout` ends only its clients.

**Fix.** A leaf also gives up once its upstream has been silent for 200 ms and a third of `removal_timeout`, at most 1.2 s. Its clients are not bound to the generation, and stay connected.

**Not changed.** A replica still waits 3 s, because a stalled ring may need its vote or its payloads.

**Cost.** Such a leaf needs another admission after a stall of its ring.

**Test.** `founding::leaf_that_has_seen_no_quorum_leaves_a_lost_ring`, which fails without the fix.
