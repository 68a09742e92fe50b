# 2368: replays on busy hosts were slower than the expiry

**Symptom.** A rolling restart of 400 daemons on one machine, with about 23 s of history, gave 83 clients of one daemon `expired`, and one violation. Its logs were not kept, so the cause below is that of a reproduction. The violation is unknown.

**Reproduction.** Two rolling restarts of 40 and 48 real daemons on saturated cores passed, the second with that build's constant target delay.
The simulator reproduces it: 40 daemons with 36 replicas and 10 s of history, and 100 clients that arrive on one daemon over 2 s, 3.5 s behind. Each datagram of the history has a random delay, and 0.1% are lost.

| Version | Delays of up to 30 ms: expired | Current after | Up to 60 ms: expired | Current after |
| --- | --- | --- | --- | --- |
| The constant target | 90 | | 100 | |
| The target that grows as the window shrinks | 90 | | 100 | |
| 1: a delay counts only if a halving shortens it, with medians | 0 | 6.0 s | 90 | |
| 1 with minima and two late steps, and the early detection of losses of [bug 2471](bug-2471-history-reads-under-loss.md) | 30 to 100 | | 100 | |
| And 2: timeouts shrink the window once in a round trip, and that detection waits for a round trip | 0 | 2.9 to 3.0 s | 0 to 90 | 4.6 s with one seed |
| And 3: the timeouts include the replies' mean delay | 0 | 3.2 s | 0 | 5.1 to 5.5 s |

A range is that of three seeds, and the other figures have one. The times include the 2 s of arrivals.

**Causes.**

1. The window yielded to every delay, also to one that it had not caused. It fell to two pages, and the replay to less than the groups' rate.
2. Each timeout took a quarter of the window, and one stall or reordering causes many.
3. A source whose survey had an unusually short round trip timed out with every page.
4. A handover ended after 1 s without a complete segment, although its pages were arriving. That lost one copy of the shard. Each page now counts as progress.

**The test of a halving** first compared the least delays. Those also fall by chance and with the page's size, so a handover, which has one source, kept a small window. The regression test failed after an unrelated change of timing.
The table has that test with 20 seeds, and a model of the window alone that copies 1.4 MB with delays of up to 60 ms, at its worst base round trip.

| A delay is the reads' own if the halving shortens | Seeds that fail | The model's p99 |
| --- | --- | --- |
| The least delay by an eighth | 6 | 12.2 s |
| The mean delay by three eighths | 2 | 3.8 s |
| The mean delay by half of the round trip, as on a full link | 0, but the unit test of a slow link with jitter failed | 2.7 s |
| **The mean delay by a third of the round trip, or to a quarter** | 0 | 2.8 s |

**Cost.** Jitter hides a part of a slow link's queue. In that model, a link of 16 Mbit/s with delays of up to 30 ms has a window of 70 ms in the median, against 16 ms without them.
The constants were chosen with that unit test, which has little margin. The other figures here and in [the history's entry](history.md#after-bug-2368) precede this change.

**Changes without a measured gain.**

| Change | Result |
| --- | --- |
| The oldest position leads three rounds of four, so that clients that arrive later join the earlier ones | Kept. It changes nothing in this reproduction, whose rounds cover the whole gap. A gap of several rounds was not compared |
| A round's length follows the density of the last one | Kept, because a discarded round of 8 MiB had cost 1.5 s. With the other fixes, the result was 2.9 s with it and 2.8 s without |
| A read's first page is only as large as its expected reply, so that a small window asks more holders at once | Rejected. It costs a round trip, and 50 instead of 0 replays expired |

**Tests.** `replays_on_busy_hosts_are_faster_than_the_expiry`, `handover_continues_on_a_slow_path`, and those of `history/window.rs`.
