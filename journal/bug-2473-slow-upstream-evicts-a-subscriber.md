# 2473: an upstream's full link evicts a prefix subscriber

**Found by** the seed 7300007446.

**Symptom.** A ring member's link drops to 41 MB/s under load. After 0.5 s, a subscriber of every group on one of its leaves gets `slow_reader`, although it has read everything. It has a gap-free prefix, and can resume.

**Cause,** by reading. `PrefixLoad::evict_subscribers` acts when the stream falls behind and most of its bytes are for prefixes. It cannot tell whether the leaf or its upstream is the bottleneck.

**Not fixed.** The leader relieves such a member by moving its leaves, so an eviction could wait until the stream has also fallen behind under a second upstream. That was not tried: the sequencer moves only a suspended leaf, so each real overload would also cause a suspension, and last twice as long.

**Failed attempt.** An upstream whose own pings are late (`is_link_late`) tolerated a lag of 3 s instead of 0.2 s. Each row is one simulation with 128 Mbit/s for 6 s.

| The upstream's link | A ring member | A follower |
| --- | --- | --- |
| 110 Mbit/s | Evicted after 0.9 s. The stream keeps the queue short, so the pings are not late | Evicted after 1.0 s, likewise |
| 80 Mbit/s | Stays | Evicted after 2.6 s. The follower kept its leaf for 5 s, and the signal lapsed |
| 50 Mbit/s | Stays | Stays. It moved after 0.1 s |

The seed still failed, because the signal lapsed there too. The change also prolongs an overload in which the subscriber itself fills its upstream's link, so it was not kept.

**Test.** `open_bugs::slow_link_of_an_upstream_evicts_no_prefix_subscriber` is an expected failure. It is scripted, because the seed stopped showing the bug when the timing of replays changed. The seed shows it again since the [joins of replays moved](replay-handover.md): the same rule evicts the subscriber 0.5 s after the link's drop. Its test is an expected failure too.
