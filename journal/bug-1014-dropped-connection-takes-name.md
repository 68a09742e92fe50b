# 1014: a dropped Rust `ReconnectingConnection` took its name later

**Found by** an independent test of the client libraries (a model), on b5949a3, with the script `dropped_connection_takes_name`.

**Symptom.** It was dropped while its daemon had no quorum. A later `connect` under its name got `NameInUse`.

**Cause.** Nothing ended the thread of its attempt. Bug 750 was the same mistake in `AsyncConnection`.

**Fix.** Both keep a copy of the socket during the handshake, whose drop shuts it down.

**Cost.** One more descriptor during an attempt.

**Test.** `drop_of_a_reconnecting_connection_ends_its_handshake` fails without the fix. The script holds in 3 of 3 runs.
