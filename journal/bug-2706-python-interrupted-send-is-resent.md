# 2706: a Python send that had raised an exception was resent

**Found by** the independent test of the libraries (a model).

**Symptom.** A signal handler's exception ended a partly written send, and its retry was a duplicate.

**Cause and fix.** Those of [bug 2703](bug-2703-python-send-succeeds-for-partial-frame.md). An exception between the last byte and the return can still hide a delivered send, as without `resume`.

**Test.** `test_partly_written_send_that_raises_an_exception_is_not_resent` failed without the fix. No other runtime raises an exception within a call.
