# 1080: a reported delay kept a slow reader connected above its limit

**Found by** an independent test of the fix of [924](bug-924-lossy-origin-evicts-reader.md) (a model), with the script `reported_delay_keeps_slow_reader`. It was a regression of that fix.

**Symptom.** An origin's uplink was full, and it sent 2 MB every 4 s. A member that read a tenth of that reached 19 to 26 MiB with a limit of 8 MiB, in 6 of 9 runs.

**Cause.** `check_backlog_timeout` raises its lowest size during a reported delay, so any decrease between two bursts restarted the 5 s.

**The same mistake elsewhere (1160),** found by reading. Each frame of a fault's catch-up also restarts the 5 s. So an origin that was suspended every 4 s kept even a client that read nothing connected, up to `receive_budget_bytes`.

**Fix.** `BacklogGrowth` measures the growth from the lowest size, and only [a fault of the reader's own daemon](bug-1221-repeated-pauses-evict-reader.md) restarts it. If a reader is faster than its groups, and no event is delayed by more than D, its backlog grows by at most what it reads in D. A larger growth disconnects it, with D = 30 s.
The rule applies only at a new maximum, so a single longer delay still evicts no reader whose backlog then shrinks.

| Option | Why it was rejected on paper |
| --- | --- |
| Never raise the lowest size | A fast reader would have 5 s for its whole catch-up |
| Raise it only in the first 5 s | The delays of several origins can end seconds apart |
| D = `removal_timeout` | A lossy uplink can delay sends for longer, and the eviction of a fast reader is the worse error |

**Wrong guess:** that a heartbeat at which the output is not blocked may restart the measurement. A socket is in that state after each large read. Such a heartbeat now only does not count as the reader's time.

**Limit.** A reader of bursts at half of their rate stays for 30 s above its limit. A tighter rule needs the length of each delay in its report.

**Cost.** 40 bytes for each connection. Recurring delays of over 30 s can evict a reader that is only a little faster than its groups.

**Tests.** `lasting_delay_of_an_origin_exempts_no_slow_reader_of_bursts`, which was the expected failure, and `repeated_delays_exempt_only_the_readers_that_are_faster_than_their_group` fail without the fix. `reported_delay_evicts_no_fast_reader_if_it_is_long_or_ends_in_steps` covers the opposite error.
The script held in 4 of 4 runs, each with 12.1 MiB unread.
