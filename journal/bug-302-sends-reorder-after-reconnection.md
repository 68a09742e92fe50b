# 302: a send overtook earlier ones after a reconnection

**Found by** an independent test of reconnection and elections (a model), on 1f108d6, with the script `sends_reorder_after_reconnect`.

**Symptom.** After an eviction, send 845 preceded 541 earlier sends of the same `ReconnectingConnection`.

**Cause.** The daemon orders a connection after its predecessor only under the same name. Without `name`, it generated a new one for each connection.

**Fix** (e5aaabc). Both libraries generate one random name in the constructor. Reusing the daemon's `client-N` would be wrong, because a restarted daemon can give that to another client.

**Cost.** A reconnection waits until the previous connection's sends are ordered.

**Test.** `test_generated_name_outlasts_a_reconnection` fails in all six library variants without the fix. The script held in every run that completed its set-up. In one run on busy cores the set-up caused no eviction.

**Runs.** With the fix of bug 822, the script held in 3 of 3 runs.
On 4b8c47a its set-up caused no eviction in 2 of 3 runs. With `BACKLOG_BYTES=8200000` it held in 3 of 3, over 11 reconnections, and 1f108d6 reordered after all 3 of its reconnections.

**Other variants.** `test_sends_to_a_silent_daemon_fail_and_only_the_accepted_ones_precede_the_reconnection` checks the order itself in all six variants.
