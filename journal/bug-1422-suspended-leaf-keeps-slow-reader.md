# 1422: a leaf that stayed suspended kept slow readers above their limit

**Found by** an independent test of fa3a256c (a model), with the script `suspended_leaf_keeps_slow_reader`. It was a regression of that fix of [1360](bug-1360-long-suspension-evicts-readers.md).

**Symptom.** A delay of 150 ms kept a leaf suspended. None of three slow readers of 2 MB/s was evicted within 25 s, and one was after 42 s. The daemon's memory reached 100 MB instead of 22 MB. A fast reader stayed connected.

**Cause.** Every event on a suspended daemon counted as a catch-up, because the leaf could not tell a steady delay from a backlog at its upstream. Only the growth rule and `receive_budget_bytes` applied.

**Fix.** The header's `is_suspended` has a second value, for a lag of at most 0.5 s. After the first 3 × `removal_timeout`, a suspension exempts events only until such headers have arrived for 1 s.
A gap of 0.25 s between them or in the stream restarts that time, and so does a pause of the leaf, because a header can itself be late.

| Option | Why it was rejected on paper |
| --- | --- |
| Treat the events of a long suspension as a reported delay | A fast reader's backlog grows for over 5 s whenever its link is only a little faster than the reader |
| Use the lag in the first 3 × `removal_timeout` too | Those suspensions are the common ones, and the eviction of a fast reader is the worse error |

**Wrong guess:** that a steady delay gives a steady lag. Such a leaf moves to another upstream about every 4 s, and its lag then exceeds 0.5 s for about 1 s. Those events, and those of the next second, are still exempt.

**Cost.** No further header byte. One more call for each datagram of a suspended leaf.

**Runs.** Each row is one run of 5 daemons, with readers at 1.25, 2 and 10 times their group's rate, of which none was evicted.

| Fault of the leaf | Group and limit | Slow readers' backlog at their eviction |
| --- | --- | --- |
| A delay of 150 ms, without the fix | 2 MB/s, 8 MiB | 63 MB, after 35 s |
| The same with the fix | 2 MB/s, 8 MiB | 8.4 MB, after 5 s |
| The same | 500 kB/s, 1 MiB | 4.5 MB, after 11 s |
| A link with 60% of the group's rate for 45 s, as in 1360, with and without that delay | 500 kB/s, 1 MiB | No slow reader |
| That delay, and 22 cuts, losses and pauses of 0.1 to 1.5 s | 500 kB/s, 256 KiB | No slow reader |

**Tests.** `stalled_reader_is_evicted_at_its_limit_during_a_long_suspension` and `burst_after_a_low_lag_is_a_catch_up_only_after_a_sign_of_a_delay` fail without the fix. `suspended_leaf_learns_whether_its_stream_has_delayed_items` covers the header.

**Closed** by the [one rule for slow readers](slow-reader-rule.md), for which the header states the lag as a number. Until then, only the growth rule and the budget applied with a steady lag of over 0.5 s.
`stalled_reader_is_evicted_after_the_steady_lag_of_a_long_suspension` replaces the expected failure.
