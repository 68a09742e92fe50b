# 3100 and 2609: the request recipe never timed out

**Found by** two independent tests, of the manual's programs and of resumption (models).

**Symptom.** Without a server, the requester still waited after 90 s, although the page promised `TimeoutError` after 30 s.

**Cause.** Each event started a new timeout, and a resuming connection gets a `Progress` every 3 s. The recipe's test always had a server.

**Fix.** One deadline for all receives.

**Test.** `test_request_without_a_server_times_out`, which fails with the earlier page.
