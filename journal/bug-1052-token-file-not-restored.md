# 1052: a daemon did not repeat a failed write of its fencing tokens

**Found by** an independent test of the client libraries (a model), on b5949a3, from reading the code.

**Symptom.** After a failed write or a deletion, `SOCKET_PATH.tokens` lacked the last token until the next claim. A restart then had the effect of a reboot in bug 306.

**Cause.** Only a change of the tokens caused a write.

**Fix.** The periodic maintenance writes the file again, as it does the two other files.

**Cost.** One system call in each maintenance, once the daemon has a token.

**Test.** `test_token_file_is_written_again_after_a_failure_or_a_deletion` fails without the fix.
