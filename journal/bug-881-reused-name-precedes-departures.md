# 881: a new connection precedes the departures of its name's old one

**Found by** an independent test of the core (a model), with the script `same_name_join_precedes_departure`. 1f108d6 has it too.

**Symptom.** A client in over 2,048 groups reconnects under its name. Its new join or agreed message precedes the old connection's departure from the remaining groups. An application that tracks presence by name, across groups, ends with "offline".

**Cause.** A departure is spread over time, and a name is free after the first step.

**Fix.** The sequencer tells a daemon which of its connections remain in groups after the first step, and when each has left the last one. The daemon keeps their names until then.
A restarted daemon does not know the old names. It is told that its predecessor's departure is incomplete, and holds every HELLO until the end of that.

| Option | Why it was rejected on paper |
| --- | --- |
| Confirm the disconnect with the last step | A daemon has one disconnect record in flight, so the views of its other clients would wait too |
| Delay the admission | The daemon would not count for quorum meanwhile |
| Send the old names to the new daemon | Finding them scans a group for each connection, in one record |

**Cost.** `connect` waits 16 ms for each 1,000 groups beyond the first 2,048, and longer beside other departures. After a restart that applies to all clients of the daemon. A wait of over 5 s, or 9 s after a restart, ends in `name_not_released`.

**Tests.** `messaging::new_connection_follows_the_last_departure_of_its_name`, `large_group_tables::name_is_released_with_the_last_step_after_a_close_and_after_a_crash`, and two in `departures::tests`.
The simulation of a rejoin during the steps relied on this bug, and now uses another name.

## Two regressions of this fix

**Found by** an independent test of the fix (a model).

| Bug | Symptom | Cause | Fix and test |
| --- | --- | --- | --- |
| 970 | After a restart with 800,000 memberships, `wait` succeeded while the daemon still rejected every client | Only the handshake knew of the incomplete departure | It is a service fault, so `wait`, `status`, `/healthz` and `active` show it. The process test above checks that |
| 972 | A client in one group got `name_not_released`, because it closed together with one in 400,000 | The steps took a record's connections in the order of their ids | Later steps take those with the fewest groups first. `connection_in_one_group_does_not_wait_for_the_others_of_its_record` |
