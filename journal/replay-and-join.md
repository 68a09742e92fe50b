# From a replay to the live events

The rule below now applies only to a SUBSCRIBE with a prefix, and no request waits for it. [The live events behind a replay](replay-handover.md) has the reasons.

## Problem

A resuming client needs the messages from its cursor to its join, and then the live events, with no gap or overlap. The replay runs at the reader's pace, so the live events wait meanwhile, and they count against the reader's limit.
A reader of 13 MB/s with a gap of 10 s would exceed the default 8 MiB in under a second, although it is faster than its groups.

## Rule

A reader with the rate R takes V / R for a rest of V bytes, in which V × r / R bytes of live events arrive. That is below V whenever the reader is faster than its groups' rate r.
So the daemon replays in *passes*, each up to the position at its start, and each is smaller than the last by r / R. It orders the SUBSCRIBE after a pass of at most half of the limit, which for an ordinary client is the first.
With a small limit, the history's own delay can keep the passes above that. So a pass of under 0.25 s that has not shrunk suffices too.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is the join ordered? | By the rule above | At once: see the figures below. By an estimate of the rest: see the wrong guesses |
| Do later requests wait? | Yes. If the replay stalls for 1 s behind them, the join is ordered anyway, because the client may be blocked in a send | Letting them pass: other members would see a message before its sender's join, and the confirmations would be no prefix. A heavy reader that also sends therefore has its sends delayed for most of its replay |
| Where are the live events held? | In the core, which reports their size to the daemon's rule and budget | In the daemon's deferred frames, which share their memory between clients: the simulator would not run that logic |
| Is a cursor in the future? | Decided at the position of a query that the daemon orders first | By the daemon's own position, which is behind the cursor after a move, and stays old on a daemon without traffic |
| A SUBSCRIBE with 100,000 groups | Records of 1,024 targets. The replay ends at the last one, and the held events of the earlier ones are merged by position | One record: every replica would stall for about 0.3 s. A limit: such a client could never resume |
| How does a quiet daemon know the position for a PROGRESS? | It orders one query every 3 s, if it has a subscriber and no new item. The query starts no confirmation round | A position in every stream's header: a change of the data path for a rare case |

## Figures

In the simulator, a group has 1 MB/s, the gap is 1 s, and the reader takes 1.5 MB/s with a limit of 128 KiB.

| Join | Most bytes held |
| --- | --- |
| At once | About 670,000, by calculation |
| By the rule | 10,266 |
| After any pass of under 0.25 s | 167,115 |

## Wrong guesses

- The first rule extrapolated the rest from the bytes per position so far, so that the later requests waited only for one page. A group that was idle just after the cursor gave an estimate of 0. The daemon joined at once, and disconnected a reader with twice its group's rate (bug 2361).
- The join views of one SUBSCRIBE were ordinary events at first. A client with 400 large groups gets them in one burst, and would be disconnected at every attempt. They now have the [credit](bug-2181-state-views-evict-reader.md) of state views.
- Only REPLAYED frames were expected before the live events. The first campaign showed that a direct message to the new connection belongs between them.
- Polling the history only while a client had a replay left a cancelled replay's result undelivered, and the daemon in a busy loop. The simulator found that in 5 of its first 64 seeds.
