# 4180: after a loss, a replay from the oldest position skipped stored messages

**Found by** the simulator's random generator for the history, in 15% of its first seeds.

**Symptom.** The replay silently started up to seconds after the last lost message.

**Cause.** The search tested only the starts of stored spans. The surviving shards start long before a loss, and the replacements of the crashed holders after the crash.

**Fix.** It then bisects the positions between the last incomplete start and its result, in up to about 25 further rounds without messages. If its start expires before the first page, it searches again instead of reporting `expired`.

**Test.** `oldest_position_is_that_of_the_last_lost_message`.
