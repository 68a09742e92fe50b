# A client's backlog at its notice

This replaces the waits of bugs [204](bug-204-stop-discards-backlog.md), [715](bug-715-stop-after-burst-discards-backlog.md), [1514](bug-1514-stop-limit-discards-reading-clients.md) and [1601](bug-1601-stall-during-extended-stop.md).

**Problem.** The daemon inferred from its writes whether a client was reading, with timeouts of 2, 10, 60 and 600 s, and passed the [backlog file](bug-1012-stop-with-views-or-batches.md) only when that wait had ended.

- After a discard the notice was still `daemon_stopped`. With 100 stalled clients and 7.5 MB each, 45 got 10 of 150 messages and that notice (1012, 1514, 1571).
- One stalled reader delayed the exit by 10 s. If that followed the removal of a majority, the other hosts' generation ended (1320, 2003).

**Design.**

1. The notice stays in `Connection::notice` until the transport has every event. `close_output` is the only function that sends it, and the only one that discards. It sends `slow_reader` if an event remains.
2. The file is passed in the iteration after the notice, and tried again every 0.5 s. A client without one has 60 s, whatever it does.
3. On a socket, the notice that accompanies a file is `slow_reader` too, and the file ends with the real one. Both libraries of 3ef1fb0 already report the last notice that they decode. So a client that loses the descriptor gets the right answer without any change.
   A queue's file has no control frames, so the Rust library checks that case itself. That branch has no test, because it needs a catch-up beyond the receive limit in a process without descriptors.
4. `no_quorum` and `daemon_removed` get a file too. A daemon that keeps running must then learn when the memory is free, so it holds a second description of the file, and polls a lock as it does for a closed queue.
   During a stop, a file that a client has read now also makes space for the next.

| Option | Why it was rejected on paper |
| --- | --- |
| A new notice for a discard | The libraries of 3ef1fb0 take an unknown reason for a protocol error |
| Replace only `daemon_stopped` | A client could not tell whether the events before `no_quorum` are all that its daemon had |
| Serve the backlogs from a second process after the removal | It needs no copy, but that process must outlast the unit, and the next daemon's budget would not count it |
| Stop counting a file once the client has read its socket | Slow readers would then all hold a file at once: 750 MB in the case above, with a budget of 512 MiB |
| A file for an evicted slow reader | The eviction exists to free that memory |

**Cost.** Nothing on a message's path. A reader that needs over 60 s and gets no file now loses the rest, where it had up to 600 s. A client without the capability delays a stop by 60 s instead of 10 s.
Each unread file takes one descriptor in the daemon, and a daemon without `/proc` passes none. One iteration copies at most one large backlog.

**Tests.** `reader_whose_copy_exceeds_the_budget_is_told_of_the_discard`, `test_lost_backlog_file_leaves_the_notice_slow_reader` and `majority_with_a_stalled_reader_restores_the_quorum_if_it_starts_after_the_last_exit` replace expected failures.
`test_notice_states_whether_the_backlog_has_arrived_without_the_spare_descriptor` runs rule 3 with both libraries.
