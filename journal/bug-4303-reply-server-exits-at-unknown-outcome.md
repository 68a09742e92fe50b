# 4303: the reply server of the recipes exited after a crash of all daemons

**Found by** the independent test of the changed libraries (a model).

**Cause.** The first call that learns of an unknown outcome reports it. The recipe handled the event of `receive`, but not the `OutcomeUnknownError` of `send`.

**Fix.** It handles that too, and repeats the send, which was not accepted. The repetition cannot raise it again, because no earlier send remains. The worker's recipe exits at a gap by design.

**Test.** `test_server_replies_after_a_send_with_an_unknown_outcome` stops the server before each reply, and failed without the fix.
