# 2473: an upstream's full link evicts a prefix subscriber

**Found by** the seed 7300007446.

**Symptom.** A ring member's link drops to 41 MB/s under load. After 0.5 s, a subscriber of every group on one of its leaves gets `slow_reader`, although it has read everything. It has a gap-free prefix, and can resume.

**Cause,** by reading. `PrefixLoad::evict_subscribers` acts when the stream falls behind and most of its bytes are for prefixes. It cannot tell whether the leaf or its upstream is the bottleneck.

**Not fixed.** The leader relieves such a member by moving its leaves, so an eviction could wait until the stream has also fallen behind under a second upstream. That was not tried.

**Test.** `open_bugs::slow_link_of_an_upstream_evicts_no_prefix_subscriber` is an expected failure. It is scripted, because the seed stopped showing the bug when the timing of replays changed. The seed shows it again since the [joins of replays moved](replay-handover.md): the same rule evicts the subscriber 0.5 s after the link's drop. Its test is an expected failure too.
