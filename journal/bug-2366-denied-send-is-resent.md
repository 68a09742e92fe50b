# 2366: a send that was reported as denied is sent again

**Symptom.** `test_denied_send_is_reported_once_across_a_crash` failed once in CI: two flushes reported the same denial.

**Cause.** The daemon wrote SEND_DENIED at once, and the cluster counted that request a round trip later. After a crash in between, OUTCOME omitted the request, so the library sent it again.
A daemon with other access rules would have delivered a message that was reported as denied.

**Fix.** With `resending`, the frame and the count in CREDIT wait for the request's confirmation. The alternative was that each of six libraries removes the denied send from its log.
`test_denial_is_reported_only_once_no_crash_can_repeat_the_send` pauses the ring, and fails without the fix.
