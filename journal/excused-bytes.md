# Excused bytes

Alone, they disconnected fast readers, so [the allowed lag applies too](allowed-lag-and-excused-bytes.md). That outdates the times and the first cost below.

**Problem.** The [rule for slow readers](slow-reader-rule.md) excused a time: the highest delay, the daemon's pauses, and 5 s after any daemon's change of state.
That time applied whether or not a burst had arrived, and it switched the byte limit off. So a stalled reader held 50 MB at a limit of 8 MiB ([2903](bug-2903-stalled-reader-exceeds-receive-limit.md)).
It also replaced the limit instead of adding to it, so a reader that had hidden a backlog in its library had no reserve left ([2152](bug-2152-read-ahead-hides-fast-reader.md)).

**Decision.** The allowed lag is always 1 s. Each connection counts the bytes that arrive while a delay is known, and their highest sum in a sliding window of the delay's length is added to its limit.
That sum bounds the real burst at any speed of the catch-up: in the D seconds after a delay of D, at least D seconds of traffic arrive. `clients/reader_lag/excused_bytes.rs` has the account.

| Question | Option | Result |
| --- | --- | --- |
| A lasting or recurring delay | Sum all delayed bytes | Rejected on paper. The excuse grows faster than a slow reader's backlog |
| | Two fixed windows of the delay's length | Built first. A reader with half of its group's rate stayed for over 60 s of a lasting delay of 18 s |
| | A window that slides in quarters | Chosen. That reader goes after 52 s |
| Lower the excuse with the backlog | | Rejected on paper. A library can read twice the limit ahead, and an origin can catch up slowly |
| The daemon's pauses | Lengthen the window by them | Rejected on paper. With pauses of half of the time, the window never closes |
| | The reader's own rate times their length | Chosen. It failed seed 1740 of the property test until the credit for views counted toward that rate |
| Events that precede their report | Excuse only the part above the limit | Built first. The next heartbeat frame then exceeded the limit |
| | Excuse the unread bytes of the last window | Chosen |
| Short queues near the budget | A lasting delay of 0.1 s, as before | It excused a stalled reader's traffic. They now only prevent an overflow |
| A reader that takes nothing | No timeout | Rejected on paper. It would keep its burst forever in a quiet group |
| | The delay plus 1 s, and at most 5 s before its first read | Chosen. Without the pauses before its last read, it failed seed 495 |
| A change of state | One second of delay, for 1 s | Chosen for a suspension and a resumption. By reading, the clients of a restarted daemon resend later, so after a removal it lasts 5 s |
| Bound the burst by the reader's rate times the delay | | Rejected on paper. It would disconnect slow readers sooner, but also a fast one that pauses for 3 s in a burst |

## Results

The property tests ran with 20,000 seeds each, and no reader with its groups' rate or more was disconnected. They no longer exclude a read-ahead with pauses at exactly that rate. The repository runs 1,000.
The table has the seconds until a disconnect in the daemon's tests, with a limit of 1 MiB and 400 kB/s, or 2 MiB and 200 kB/s in the last rows.

| Case | Test's limit in 0.2.0 | In 0.3.0 | Measured now | Test's limit now |
| --- | --- | --- | --- | --- |
| Burst of 4 MiB, a stalled reader | 12 | 35 | 5 | 12 |
| Half of the rate | 12 | 35 | 9 | 12 |
| Nine tenths | 12 | 100 | 40 | 42, and a bound in bytes |
| Lasting delay of 18 s, a stalled reader | 9 | 60 | 5 | 9 |
| Half of the rate | 9 | 60 | 52 | 54 |
| Burst of 8 MiB, a stall after a read-ahead | 10 | 70 | 23 | 24, and a bound in bytes |
| Two fifths of the rate after it | Stays for 10 | 70 | 38 | 40, and a bound in bytes |

Three limits of 0.2.0 are not restored. That version disconnected a reader whose backlog had not shrunk for 5 s, which includes a fast reader while an origin catches up slowly.
After 12 s, the reader with nine tenths is behind by only 480 kB of its own, which is under half of its limit.

## Costs

- A reader that takes nothing for 5 s after a burst has put it above its limit and 1 MiB is disconnected, as in 0.2.0. In 0.3.0 it had the whole delay.
- A reader can exceed its limit by 1.25 s of views at any time. One that takes nothing has 5 s instead of 1 s after a view.
- A connection's state is about 300 bytes larger, and each delivery updates one more counter.
