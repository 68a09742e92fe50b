# 314: two waits of the Rust library had no bound

**Found by** an independent test of the clients (a model), on 1f108d6, with the scripts `paused_daemon_socket_send` and `connect_timeout_with_signals`.

**Symptom.** With a paused daemon, `send_blocking` on a socket had not returned after 45 s, nor `connect` with a timeout of 2 s after 15 s.

**Cause.** Old heartbeats behind an unreceived event counted as progress at each check. Each retry after a signal got the whole timeout again.

**Fix** (e5aaabc). A liveness check reads past events, up to the receive limit. The handshake has one deadline.

**Cost.** A socket client that only sends now buffers its unreceived events itself, up to the receive limit.

**Test.** `heartbeats_behind_an_unreceived_event_count_only_when_they_are_new` replaces a unit test that asserted the cause. `signals_do_not_restart_the_connect_timeout` fails without the fix. Each script holds in 3 of 3 runs.

**Other variants.** `test_sends_to_a_silent_daemon_fail_and_only_the_accepted_ones_precede_the_reconnection` checks the send in all six variants, and `test_signals_do_not_restart_the_connect_timeout` the handshake in Python.
