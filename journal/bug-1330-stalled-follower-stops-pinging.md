# 1330: a follower whose feed had stalled stopped measuring its loss

**Found by** `follower_that_loses_most_large_datagrams_is_demoted`, which failed once the checksums of [116](bug-116-diverged-replica.md) had shifted its timing.

**Symptom.** A follower that loses 90% of its large datagrams was demoted as `lagging` after 0.52 s, instead of as `slow` after 0.37 s. Its leaves waited that much longer.

**Cause.** Only applied items allow a round of pings, and a follower with a gap in its feed applies none.

**Fix.** It also pings while it repeats a request for such a gap.

**Test.** That test, unchanged. Of 24 seeds, 22 now give `slow` after 0.36 to 0.37 s. The other two give `unresponsive`, which is earlier.

**Cost.** Up to 300 full datagrams per second, and their replies, while the gap lasts. That is the usual rate under load.
