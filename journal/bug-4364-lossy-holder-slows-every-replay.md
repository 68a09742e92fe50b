# 4364: one lossy holder made a replay expire beside a healthy one

**Found by** the independent test of the history (a model). With 10 to 20% loss on one holder's uplink, a replay of 30 MB ended with `expired` after 22 s, instead of completing in 1 s.

**Cause.** Since [bug 2610](bug-2610-one-holder-serves-a-sender.md), each holder serves a fixed share of a round, and the round waits for the slowest. Its timeouts also shrink the window of all reads. Only six consecutive timeouts removed a source.

**Fix.**

- A read sums the delay of its path: its timeouts, and its round trips above the shortest. The wait in the source's queue does not count, because busy holders must keep sharing the work.
- A source is slow once that sum is 160 ms, and eight times another source's for each byte. The comparison exempts the reader's own link. The round starts again, and rounds exclude up to three such sources for 10 s.
- An incomplete round ends the exclusions, counts as no failure, and suspends exclusions for 10 s. Only a complete round ends that suspension, so a replay always advances.
- A read that has timed out goes last. Otherwise the lossy one can occupy a small window, and no other gives a reference. That also applies to the senders of copies, one cause of bug 4362.

**Cost.** Up to four discarded rounds in 10 s. A holder that stalls once for 160 ms can be excluded too, and the others then serve its share.

**Limit,** by reading. At protocol version 8, a slow first holder is excluded only if another source has a comparable part of the round.

**Not kept.** Turns at every request, among the reads or the sources. They also change the timing without any loss, and with turns among the sources the seed 7300007446 showed the open bug 2473 again.

**Tests.** In `history::impaired_sources`, `healthy_holders_serve_the_share_of_an_impaired_one` fails without the fix, and `concurrent_stops_share_the_window_of_a_lossy_target` without both this one and that of bug 4362. `slow_holder_serves_the_messages_that_no_other_has` covers the suspension.
