# The allowed lag and the excused bytes both apply

**Problem.** [Excused bytes](excused-bytes.md) had replaced the [allowed lag](slow-reader-rule.md), and fast readers were disconnected in three ways: [4921](bug-4921-slow-resend-evicts-fast-reader.md), [4922](bug-4922-batch-reader-evicted-after-pause.md) and [4923](bug-4923-larger-messages-behind-burst.md).
The invariant behind the allowed lag is one of time: if no event is delayed by more than D, a reader that is as fast as its groups is at most D behind. It needs no assumption about the sizes of events, the speed of a catch-up, or how often the reader polls. A bound in bytes needs all three.

**Decision.** A disconnect needs both: the reader has exceeded its allowed lag (`clients/reader_lag/allowed_lag.rs`), and its limit plus the excused bytes or its stall timeout.
The only exception is a reader that has taken nothing since the delay, and whose undelayed events alone exceed its limit. The delay explains none of that, so it gets no more time.

| Option | Result |
| --- | --- |
| Revert to the allowed lag alone | Rejected on paper. It brings back the false disconnects of 1101, 1423 and 2152, and all of 2903 |
| Bound any reader in bytes after 1 s without a read | Rejected on paper. A library that has read ahead, or an application that works on a batch, takes nothing for longer after a burst |
| Both rules, with that exception | Chosen |

## Results

A differential run, which is not in the repository, gave the three rules the same 20,000 seeded cases. Each had a pause, a reported delay or a removal, a catch-up at 2 to 10,000 times the group's rate, and a reader with at least 105% of that rate. Batches, read-ahead and growing messages varied. It had no views.
The allowed lag of 0.3.0 kept 14,561 readers both with the fault and without it. Excused bytes alone disconnected 671 of those, and the present rule none.
It disconnected 5 further readers that 0.3.0 kept with the fault, but disconnected without it.

## Costs

A late disconnect costs only memory, which `receive_budget_bytes` bounds. These are again as in 0.3.0:

- A reader that reads after a delay and then stalls has the whole allowed lag ([2903](bug-2903-stalled-reader-exceeds-receive-limit.md)).
- So has a stalled reader whose backlog arrived with a delay ([2151](bug-2151-pauses-keep-stalled-reader.md)), or within 5 s of a removal ([4890](bug-4890-removal-excuses-undelayed-events.md)).
- The tests' limits for slower readers after a burst are those of 0.3.0: 35, 100, 60 and 70 s. Their bounds in bytes are removed.

A connection's state is about 130 bytes larger.
