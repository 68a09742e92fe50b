# 2201: the receive limit did not bound a stalled reader's backlog

**Symptom.** Without any fault, a client stalled for 0.3 s while 12 MB arrived, and then received all of it, with a limit of 8 MiB. Version 0.2.0 disconnects it, and two scripts that test a reconnection rely on that.

**Cause.** The [rule for slow readers](slow-reader-rule.md) decided nothing within 1 s, because the first delayed events precede the report of their delay.

**Fix.** A backlog *overflows* if it exceeds the limit and 1 MiB, the reader has taken nothing for 20 ms, and no delay of 0.1 s is known since it last kept up. The disconnect waits until the reader's next read, so a report that follows its events still spares it.

| Option | Verdict |
| --- | --- |
| Disconnect at the overflow | Rejected on paper. It frees the memory up to 1 s sooner, but evicts a reader whose burst is reported a moment later |
| Allow as many further bytes as the reader has taken in 1 s | Rejected on paper. That is no bound for a reader that was fast before its stall |
| A timestamp in each message, for its exact delay | Rejected on paper. It costs bytes in every message, and a lookup in every delivery |
| Overflow at 1 MiB above the limit, after a stall of 100 ms | Built first. By calculation it spares backlogs that 0.2.0 discards, such as that of `sends_reorder_after_reconnect` |
| No exception near `receive_budget_bytes` | Failed `evicted_readers_that_stay_open_do_not_evict_a_polling_reader`: short queues then cause the backlog. That state now counts as a delay of 0.1 s |

**Cost.** Each copy of deferred frames checks the rule. As in 0.2.0, a delay that is never reported, under 0.5 s and without a suspension, counts against a reader if its burst exceeds the limit and 1 MiB.

**Second fix.** After a known delay or a daemon's change of state, only the allowed lag bounded the backlog. It now overflows at the limit plus the [excused bytes](excused-bytes.md).

**Third fix.** The burst of an unreported delay has at most 0.5 s of the group's traffic. So the part of a backlog that the reader's recent rate does not explain is exempt from the overflow, up to 0.5 s of that rate.
A stall in steady traffic has no such part, and this bug's own trigger has no earlier rate. Adding the exemption to the excused bytes failed `missed_refills_add_at_most_the_limit_to_a_backlog`, so the larger one counts.
`burst_after_an_unreported_delay_evicts_no_fast_reader` fails without it, and `earlier_rate_of_a_reader_excuses_no_stall_and_no_larger_burst` checks the bound.

**Limit.** If the delay falls in the first second of a group's traffic, the daemon cannot tell its burst from a sender's.

**Test.** `stalled_reader_gets_a_backlog_that_overflows_only_after_a_delay`. The property test now checks the rule at each step above the limit, as the daemon does.
