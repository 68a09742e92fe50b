# 4363, 4400: a backfill finds no positions (open)

**Found by** the independent test of the history (a model). In both, all holders of a sender lose their role while they have payloads whose items they have not applied. No daemon crashes, and a replay across that moment ends with `lost`.

| Bug | Trigger | Cause |
| --- | --- | --- |
| 4363 | Every ring member stops gracefully before the holders return from a pause | No stop hands over the `PositionIndex`, and a new member's starts at its promotion |
| 4400 | The holders reach other daemons, but no ring member, for over twice `removal_timeout` | Their payloads and the members' positions expire after that time, which assumes that such a daemon is removed |

**Possible fixes.** For 4363, a new member copies the index, which needs a new message. For 4400, both sides keep their state for `history_ms` while the holder stays admitted, which costs memory.

**Tests.** Two expected failures in `history::verdicts`: `history_survives_a_restart_of_the_ring_during_a_pause_of_the_holders` and `history_survives_a_long_partition_between_former_holders_and_the_ring`.
