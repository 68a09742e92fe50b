# 881: a new connection precedes the departures of its name's old one

**Open.** No fix was built.

**Found by** an independent test of the core (a model), with the script `same_name_join_precedes_departure`. 1f108d6 has it too.

**Symptom.** A client in over 2,048 groups reconnects under its name. Its new join or agreed message precedes the old connection's departure from the remaining groups. An application that tracks presence by name, across groups, ends with "offline".

**Cause.** A departure is spread over time, and a name is free after the first step.

**Options, from reading.** After a close, the sequencer could confirm the disconnect with the last step, which delays the new connection by 16 ms per 1,000 groups. After a crash, the new daemon does not know the old names, so its admission would have to wait for the departures.

**Test.** The expected failure `departures::tests::join_under_a_reused_name_follows_every_departure_of_the_old_connection`.
