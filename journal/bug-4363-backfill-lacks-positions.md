# 4363, 4400: a backfill finds no positions (partly fixed)

**Found by** the independent test of the history (a model). In both, all holders of a sender lose their role while they have payloads whose items they have not applied. No daemon crashes, and a replay across that moment ends with `lost`.

| Bug | Trigger | Cause |
| --- | --- | --- |
| 4363 | Every ring member stops gracefully before the holders return from a pause | No stop hands over the `PositionIndex`, and a new member's starts at its promotion |
| 4400 | The holders reach other daemons, but no ring member, for over twice `removal_timeout` | Their payloads and the members' positions expire after that time, which assumes that such a daemon is removed |

**Fix of 4400.** A backfill that no member answers continues for up to `history_ms`, and the daemon keeps the payloads of its earlier terms meanwhile. The members keep the positions that a holder may lack for as long.

**Cost.** Such a daemon holds its former payloads for up to 60 s instead of 20 s. So do the members with the positions of a failed holder's last messages, within a quarter of `history_bytes`.

**Possible fix of 4363.** A new member copies the index, which needs a new message.

**Tests.** In `history::verdicts`, `history_survives_a_long_partition_between_former_holders_and_the_ring` was the expected failure of 4400. `history_survives_a_restart_of_the_ring_during_a_pause_of_the_holders` is that of 4363.
