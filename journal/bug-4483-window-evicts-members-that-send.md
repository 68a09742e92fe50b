# 4483: members that receive only after `ReceiveBufferFull` are evicted

**Found by** an independent test of the [receive window](receive-window.md) (a model).

**Symptom.** Three members sent to their group, and received at each `ReceiveBufferFull`, as the manual says. All got `slow_reader` and never that error. At 19671fec they kept their connections.

**Cause.** Only half a receive limit of the client's own deferred messages suspended the window. With a third of the traffic, the limit was reached first.

**Fix.** Outside a replay, all deferred events count toward that half. For a resuming client, one of them must be its own.

**Why not for every client.** A resuming worker in a burst of 100 MB is evicted and loses nothing, which is the fix of bug 3101. The error would end it. The daemon cannot tell that worker from a program that waits for the error, so a resuming program that gets only other clients' messages must receive between its requests.

**Test.** `reader_that_receives_only_at_a_full_buffer_is_not_evicted`.
`tests/open_bugs/bug_4483_resuming_client_gets_no_full_buffer_error.py` is the expected failure for a resuming client, and `tests/open_bugs/bug_4483_paused_replay_gets_no_full_buffer_error.py` for one that receives nothing of a replay for `history_ms`.
