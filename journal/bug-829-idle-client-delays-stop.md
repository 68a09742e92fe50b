# 829: an idle socket client delayed its daemon's exit by 10 s

**Found by** an independent test of client connections (a model), on ca471dd. It was a regression of the fix of [715](bug-715-stop-after-burst-discards-backlog.md).

**Symptom.** With a client that had not read for 900 heartbeats (15 minutes by default), and had no event, a stop took 10.1 s. On 1f108d6 it took 1.0 s.

**Cause.** CREDIT frames had filled the socket, so the notice stayed in the daemon, which waited for a read as it does for events.

**Fix.** Once the socket has every event, the notice goes into its reserved space at once.

**Not tried:** no heartbeat for a socket with unread bytes. It would change a rule of the client protocol.
So such a socket still gets an enlarged buffer, which counts 480 KiB against the half of `receive_budget_bytes` that is open to clients that do not read.

**Test.** `stop_does_not_wait_for_a_client_whose_socket_is_full_of_heartbeats` fails without the fix. It also requires the wait if one message follows the heartbeats.
The reproducer held in its one run.
