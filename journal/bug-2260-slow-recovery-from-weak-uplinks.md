# 2260: a cluster recovers slowly from many weak uplinks (open)

**Symptom.** A quarter of 400 hosts have uplinks of 250 Mbit/s, which is less than a ring member or most followers send at 150,000 sends/s. Nothing is refused or lost, but on busy hosts the backlog still grows after 6 s.

```sh
target/simulation/examples/load --few-groups --weak-uplinks 0.25 --warmup-s 0 --duration-s 6 --drain-s 0 --timeline
```

| Preset, seed, build | At least 150,000 sends/s from | Lowest half second | Longest wait, s | Members replaced |
| --- | --- | --- | --- | --- |
| `cloud`, 1, a83a7a23 | 1 s. The backlog has drained at 3 s | 125,000 | 1.3 | 2 |
| `measured`, 1, b6e31d40 | 3 s, except for one half second | 118,000 | 3.2 | 2 |
| `measured`, 1, a83a7a23 | Not in 6.5 s | 45,000 | 3.5 | 4 |
| `measured`, 2, a83a7a23 | Not in 6 s | 102,000 | 3.6 | 4 |
| `measured`, 1, 4f314a54 | Not in 6 s | 109,000 in a whole second | Over 1.2 | 2 |

No real hosts were shaped. There is no test, because a run takes about 4 core-minutes.

**Cause.** Only a role shows that an uplink is weak, so a quarter of the successors are weak too, and members are replaced one after another at intervals of about 1 s. The ordering takes over 290 ms meanwhile.
By reading, each reformation also ends the transfers to new followers, and the limit of a sixth then keeps the remaining slow followers in their roles. Whether the difference between the builds is chance was not traced.

Two rules let a few lagging daemons slow all senders in these runs.

| Rule | Evidence | State |
| --- | --- | --- |
| The memory for active daemons | `retained_items` held for 5% of one run | [Fixed](faults-at-full-load.md#memory). The table precedes that fix |
| A stream with a full window counts as a flood's recipient | In the half second of 45,000, `cluster_backlog` held while one replica had `stream_backlog`. Its own uplink was the likely cause | Open. A flood makes its recipient's upstream late too, so that does not tell the two apart |

**Not tried.** A relay as a member's first successor, because it has shown the higher rate. Transfers that outlast a reformation.
