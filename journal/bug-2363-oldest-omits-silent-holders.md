# 2363: a replay from the oldest position omitted silent holders

**Symptom.** While one holder group was paused for 3 s, a replay from the oldest position returned none of 660 messages, without `history_unavailable`. Two seconds later it returned all.

**Cause.** The search took an incomplete round as final, although the survey had not had an answer from every daemon.

**Fix.** A result counts at once if every daemon has answered, or if it is no later than what has expired anyway. Otherwise the search is repeated for up to `removal_timeout`, like a replay from a cursor. One silent holder thus causes no wait.

**Holders that stay unreachable.** After that wait, `Replay::set_start` took the result although it was not final, and reported no gap. That is right for crashed holders, which are removed by then, but not for active ones behind a partial partition.
[The last check](independent-check.md#resumption) found it. With 24 daemons, and a reader's daemon that reached 4 of the others, `listen --oldest` printed none of 600 messages in two of three runs, and all without the fault.
Such a replay then ended with `lost`, which was false too: see [2907](bug-2907-oldest-replay-omits-history.md).
