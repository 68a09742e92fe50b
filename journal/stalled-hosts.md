# One stalled host should delay few messages

## Problem

The p99 on separate hosts comes from single hosts that stall for tens of ms. An agreed message depends on its upstream, 5 backups, 9 ring members, perhaps a relay, and the recipient's upstream. That one's streams also wait for each of 13 pushers.

To divide the tail among the roles, the simulator dropped every stall above 2 ms of one role. `load --few-groups --rate 60000`, 1.25 s, seed 1, agreed p50 / p99 in ms:

| All stalls | None on the 9 members | None on the 66 followers |
| --- | --- | --- |
| 50 / 93 | 42 / 81 | 41 / 75 |

A member's stall costs about six times a follower's, because the token waits for it.

## Options

The same setting, whose stalls last up to 20 ms.

| Option | Agreed | A follower's batches/s, Mbit/s out | Verdict |
| --- | --- | --- | --- |
| None | 50 / 93 | 6,032, 173 | |
| A second extra replica, and any 6 of the 7 copies suffice | 47 / 87 | 5,875, 176 | Chosen |
| A late backup is avoided for 15 instead of 300 ms | 49 / 93 | 5,482, 168 | Chosen, in proportion to its lateness |
| One more member acknowledges each entry directly | 51 / 97 | | The commit fell from 8.6 to 7.4 ms, but the members' further datagrams slowed the token as much |
| Records are forwarded 2 instead of 3 hops ahead | 51 / 98 | | No gain |
| They are forwarded without the estimate of unreported hops | 50 / 93 | | No gain |

With stalls of up to 60 ms (`--host-set cpu.max_stall_us=60000`), for 1 s:

| Design | Agreed | Safe | Fetches/s | A follower's batches/s, Mbit/s out |
| --- | --- | --- | --- | --- |
| None | 75 / 230 | 219 / 359 | 1,233 | 5,961, 169 |
| Shorter avoidance | 72 / 246 | 249 / 466 | 1,613 | 5,440, 175 |
| Also the second extra replica | 65 / 171 | 191 / 331 | 1,742 | 5,702, 178 |
| **Also a second pusher** | **64 / 160** | **186 / 279** | **249** | **5,618, 180** |

- **The further copy costs fewer batches than the bypasses did.** Each upstream bypassed a backup 14 times per second and avoided it for 300 ms, so it nearly always used substitutes, and each of those pushed over 13 further links.
- **The second pusher is an extra replica,** which has the payloads already. It starts when the backup is late by the existing rule, so the batch stays in the intake after its release. Without that, a crashed backup would never be bypassed, and its column would fetch every payload.
- **Only batches of up to 64 KiB** get the further copy. A larger one takes longer on the upstream's link than the stall that it avoids.

## Two mistakes

Both appear only because a batch is now released before one backup has answered, and each cost a fetch after 25 ms.

- A backup that was suspended before it counted as late left the batch, and its column with it. The columns also change at that suspension, so a batch now keeps those of its position.
- Bug 2130: a backup that got the batch after the item did not store it, and so did not push it, but still answered. One lost datagram on a fast network sufficed. It now pushes from the message.

## On 400 hosts

With 100 replicas at 150,000 sends/s, agreed messages took 34 / 173 ms and safe ones 135 / 905 ms. `safe_round` had a median of 92 ms, although `ordering` had 15, and the p99 was 24 ms for `stream` and 16 ms for `payload_wait`.
That is no contradiction: each round waits for the worst of 400 streams, which is about their p99.75. In a run whose followers changed more often, the worst replica's `payload_wait` had a p99 of 350 to 570 ms in every sample, and the round a median of 352 ms.

A replica does not fetch a push that is still queued on a live link, so one slow pusher can block its column. The simulator, at 150,000 sends/s with stalls of up to 100 ms, a `steal_spread` of 0.8 and a loss of 0.1%, one run each:

| Rule for a missing push | p99 of `payload_wait` | Agreed p99 | Safe p99 | Fetches/s |
| --- | --- | --- | --- | --- |
| The present one, in two builds | 67, 52 | 271, 239 | 415, 419 | 6,255, 4,614 |
| Fetch after 25 ms even if it is queued | 31 | 321 | 510 | 6,856 |
| Likewise after 10 ms | 21 | 230 | 342 | 10,301 |
| Fetch a queued one only if at most a fifth of the links have such a queue | 44 | 245 | 401 | 3,838 |

The wait falls, but the latencies vary more with the stalls that a run draws, and an unconditional fetch is what collapses an overload. None was kept.

## A second source of the log

Not built. A standing second feed would add the log's 65 Mbit/s to each follower's link, and double the feeders' output. Merely feeding all followers from the members [raised the p99](shortcuts.md) by 16 ms.
It would also hide little: a stalled member stops the token anyway, and a stalled relay has one follower behind it. A request after a silence cannot tell a stalled relay from a stalled ring, so all relayed followers would ask at each stall of a member.

## What remains

The members' stalls. The token cannot pass a member without a reformation, so the remedies are better hosts for the ring, and less work on them.
Three feeds for each member instead of four lowered its output from 267 to 220 Mbit/s, and left the simulated latency unchanged. It is untried on separate hosts, where the members' network is the busiest.
