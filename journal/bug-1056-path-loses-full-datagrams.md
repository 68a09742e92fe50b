# 1056: a path that lost full datagrams lost accepted sends

**Found by** a simulator test, in which every path lost datagrams above 1,390 bytes and the ring was never filled. A script then showed the loss: behind a path of 1,300 bytes, `send` and `close` succeeded, and the daemon was removed with the message.

**Cause.** Entries, channels and control fragments fill their datagrams up to `mtu`, and nothing measured whether those arrive.

## Options

| Option | Verdict |
| --- | --- |
| Smaller segments for a transfer alone | Rejected on paper. The completed ring could not commit its first large entry |
| Each channel falls back to 1,000 bytes after 150 ms without an advance | Built and withdrawn. Entries kept their size, and any stall lowered it |
| A default `mtu` of 1,280 | Costs every cluster 10% more datagrams, and only moves the limit |
| A record lowers the size when a daemon would be suspended as `large_datagrams_lost` | That reason is inferred from a gap. In [1633](bug-1633-slow-daemon-is-removed.md), a full receive buffer caused it. Also, the record cannot be committed behind an entry that no member receives |
| Measure the path, apply the result locally, and then order it | Chosen |

## Design

`transport/path_monitor.rs` has the measurement. Only the repetition of a retransmission starts one, so a healthy path carries no probe.

- **Evidence.** A small probe after the large one excludes a slow or silent peer. By reading, it does not exclude a full queue that is limited in bytes, which passes the small one more often. So each attempt sends as many bytes in datagrams of 480 as the candidate has, and counts only if all arrive. Ten such attempts, 40 ms apart, refute a candidate. One arrival confirms it.
- **Only the sender measures.** A search outlives the channel that has started it, so the moves of a suspended leaf do not restart it.
- **The record** is the existing settings proposal. The sequencer takes the lowest limit of its daemons, so a new upstream or member need not find it again, and a removal ends its daemon's part.
- **Recovery.** A daemon repeats its search every 5 s, and drops the limit if the peer is silent for 1 s. A wrong result therefore lasts about 5 s.
- **Sizes can differ for a while.** Each entry fragment states its size, which adds 2 bytes to its header. A member restarts the reassembly at a smaller one, and requests repairs in that size. Entries have at most 60,000 bytes, so that 128 fragments of the smallest size cover one. The digest of a control fragment includes its size.

**Cost.** One faulty path lowers the size for the whole cluster, even if its leaf could have moved to another upstream. The stall before that is 0.8 s for 1,280 bytes and 1.6 s for 640, and longer if a round trip exceeds 40 ms. The daemon can be suspended meanwhile.

**Limit.** A path under 640 bytes still ends in a notice. A founder whose paths all lose full datagrams first waits up to 4 s for another host to found.

**Tests.** `datagram_limits.rs`, the two former expected failures in `founding.rs` and `network_failures.rs`, and `daemons_behind_a_black_hole_send_smaller_packets` with real daemons.
The tests of a leaf that no upstream can serve now use a path below the smallest size.

**Open.** A path of 600 bytes still carries no large message. `tests/open_bugs/bug_1056_small_path_disconnects_clients.py` is the expected failure.

**Expected failures.** The costs have `search_for_the_smallest_size_delays_no_message_by_1_s` and `faulty_path_to_one_leaf_keeps_the_size_of_other_daemons`.
