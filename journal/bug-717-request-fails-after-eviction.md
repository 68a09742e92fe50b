# 717: a send after `Connected` failed with `ReceiveBufferFull`

**Found by** an independent test of the clients (a model), on bf408e7, with the script `send_after_connected_fails`. e5aaabc caused it, so no release has it.

**Symptom.** A program with 300 groups was evicted once during its rejoin, and exited at its next send.

**Cause.** After any eviction during a rejoin, requests failed until the next rejoin was complete, although messages can cause that eviction too.

**Fix.** Requests fail only after three such evictions in a row. Without the error, a request that submits all joins at once would continue the livelock of bug 311.

**Test.** `test_request_succeeds_after_messages_have_ended_a_rejoin` fails without the fix.
