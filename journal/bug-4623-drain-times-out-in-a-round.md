# 4623: a drain times out while its round still receives pages

**Found by** an independent test of the history (a model), with real daemons.

**Symptom.** Three paused readers were replaying 10,000 messages of 1,500 bytes when the ring was lost. At 5% packet loss, or 3% with a round trip of 20 ms, some got as few as none of them, and then `slow_reader`. Every holder was running. Before the [drain](replay-drain.md) existed, they got none of the rest either.

**Cause.** `DrainTimer` counted only released bytes as progress, and a round of 2 to 8 MiB releases nothing until it is complete.
The simulation had a second cause. Its round had begun before the loss, and waited 4.8 s for the timeouts of a read from a crashed member.

**Fix.** Each received entry is progress, except in a round that repeats an incomplete one, which could go on for `history_ms`. A daemon that leaves its generation also starts a new survey and round.

**Not changed.** By reading, a source that crashes during the drain can still end it, on a path with a round trip above 45 ms.

**Test.** `large_drain_on_a_long_path_is_complete` fails without either half.
