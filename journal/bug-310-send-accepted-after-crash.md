# 310: a Rust `send` succeeded long after the daemon's crash

**Found by** an independent test of the clients (a model), on 1f108d6, with the script `send_accepted_after_crash`.

**Symptom.** `Ok` on shared memory, 20 s after the crash.

**Cause.** The socket was examined only if a heartbeat was late, and heartbeats from before the crash reset the silence.

**Fix** (e5aaabc). A request examines the socket, unless one has done so in the last 100 µs.

**Cost.** One `poll` for each request on shared memory, up to 10,000 per second and connection.

**Test.** `first_send_after_a_crash_fails` fails without the fix. The script holds in 3 of 3 runs.

**Other variants.** `test_first_send_after_a_crash_fails` checks all six, with plain and reconnecting connections.
