# 4903: at protocol version 8, only the reader's own limits prove an expiry

**Found by** an independent test of the replays (a model), with real daemons. It is a regression of [the expiry rule](history-expiry.md).

**Symptom.** At protocol version 8, a leaf without messages crashed. A replay from the oldest position on another leaf then waited 10 s, and ended with `expired` and no message, although the history was complete.

**Cause.** Only the serialization removed the limits from an inventory, and a daemon's own inventory is not serialized. So one source stated limits, the rule ignored all others, and a leaf has discarded nothing.

**Fix.** At version 8, `build_inventory` states no limits.

**Test.** `replay_from_the_oldest_position_does_not_wait_for_one_silent_daemon_at_version_8`, and `random_limits` at version 8.
