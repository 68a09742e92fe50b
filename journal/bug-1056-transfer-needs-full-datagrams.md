# 1056: the ring is not filled if every path loses full datagrams (open)

**Found by** a simulator test, after the fix of [113](bug-113-omitted-pause.md) had added some bytes to the snapshot.

**Symptom.** Every path loses datagrams above 1,390 bytes. Three hosts become active, but not all join the ring.

**Cause.** A transfer fills its datagrams up to `mtu`. The test had passed only because its transfer had at most 1,322 bytes. No fix was tried.

**Test.** `founding::ring_is_filled_if_every_path_loses_large_datagrams` is the earlier test, as an expected failure.
