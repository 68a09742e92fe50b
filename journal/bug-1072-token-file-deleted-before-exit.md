# 1072: an exit did not restore a deleted token file

**Found by** an independent test of the fix of 1052 (a model).

**Symptom.** `SOCKET_PATH.tokens` was deleted just before SIGTERM, and stayed absent. No lower token was shown.

**Cause.** The check ran only every 500 ms.

**Fix.** It also runs at the exit.

**Cost.** None.

**Test.** The last step of `test_token_file_is_written_again_after_a_failure_or_a_deletion`.
