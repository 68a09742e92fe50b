# 2610, 3007, 3008, 2608: replays were slower than the live traffic

**Found by** the independent tests of resumption and of overload (models).

| Bug | Symptom |
| --- | --- |
| 2610, 3007 | With followers, a reader of one sender's 12 or 20 MB/s never caught up after a gap of seconds, and got `expired` |
| 3008 | So did 19 daemons that together replayed one group of 1 MB/s |
| 2608 | Without followers, the same happened above 32 MiB/s |

**Cause.** A message came from the first of its holders, which for one origin is always its upstream, while the four others were idle. That follower served a fixed 8 MiB/s, and a daemon read a fixed 32 MiB/s, whatever the cluster carried.

**Fix.**

- The search for the holder starts at an index from a hash of the position. Sources must agree on that, so it is the new request `SpreadRead` of protocol version 9, and all reads of a round have one variant.
- A source's rate is at least that at which it records, or twice that unless three or more holders share the work. This part also works at version 8. A daemon reads up to 128 MiB/s.
- A source answers a repeated request that is still queued, and the reader then doubles its timeout. Six timeouts in a long queue used to discard the round.

| Not built | Why |
| --- | --- |
| Spreading at version 8, by omitting shards from parts of a round | The reader does not know which shards have the same messages |
| A window of 2 MiB | It adds rate only above a round trip of 4 ms, and quadruples the burst that competes with the ordering at the reader's socket |
| 8 MiB/s for ring members with followers, and a higher cost of a request | They would lower the rate on a hypothesis about the ordering's latency that has no measurement yet |

**Cost.** During replays, a busy follower's link can carry its recorded rate once more, and twice at version 8.

**Limit.** One origin's holders together serve 40 MiB/s of a quiet group. So more than about 40 daemons that replay the same 1 MB/s at once are slower than the expiry. A replay of groups has a fixed end, so it fails only if it takes longer than the history lasts: by calculation, with 240 daemons and a gap of 10 s.
`replays_of_one_feed_on_all_daemons_outrun_the_expiry` is the expected failure. No fix was tried.

**Tests.** `all_holders_serve_one_senders_messages_from_version_9` and `replay_catches_up_with_a_feed_above_the_least_rates`.
