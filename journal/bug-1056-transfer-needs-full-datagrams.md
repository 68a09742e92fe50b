# 1056: the ring is not filled if every path loses full datagrams (open)

**Found by** a simulator test, after the fix of [113](bug-113-omitted-pause.md) had added some bytes to the snapshot.

**Symptom.** Every path loses datagrams above 1,390 bytes. Three hosts become active, but not all join the ring.

**Cause.** A transfer fills its datagrams up to `mtu`. The test had passed only because its transfer had at most 1,322 bytes.

**Not fixed.** Smaller segments for the transfer alone would pass the test, and were rejected on paper. Entries fill their datagrams too, so the completed ring could not commit its first large entry, where a ring of one still orders.
The full segments also keep a single host with such a link out of the ring. A fix needs a smaller size for entries, channels, control fragments and pings together, which is path MTU discovery.

**A later attempt** let each channel fall back to segments of 1,000 bytes once a request arrived after 150 ms without an advance. In the simulator, the ring was then filled, and the leaf kept its clients without a suspension.
It was withdrawn. Entries kept their size, so the objection above applies. The fallback also hid a single faulty path, and five tests of such paths failed, because their leaf was no longer moved, suspended or given a notice.

**Test.** `founding::ring_is_filled_if_every_path_loses_large_datagrams` is the earlier test, as an expected failure.
`network_failures::leaf_whose_full_datagrams_are_lost_keeps_its_clients_beyond_removal_timeout` is another. It is a test of 1f108d6, where those clients waited without a limit. Since bug 409 they get a notice.
