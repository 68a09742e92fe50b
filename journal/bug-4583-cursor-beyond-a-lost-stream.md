# 4583: a cursor beyond a lost stream delayed its client's notice

**Found by** the simulator's default campaign, in seed 4046008082. The [drain](replay-drain.md) introduced it, and no release has it.

**Symptom.** A client resumed on a daemon that had been paused while its generation was lost. It got `slow_reader` 3.7 s after that daemon had left the generation.

**Cause.** The daemon's stream had nothing after the cursor, so the replay waited for the answer to its query of the cluster's position. None comes in a lost generation, and only the drain's stall timeout ended the wait.

**Fix.** Such a replay ends at once, with the same notice. A tail could repeat messages that the client has, so it gets none.

**Test.** `late_exits::cursor_at_the_end_of_a_lost_stream_does_not_delay_the_notice`.
