# 961: `ordercast send` succeeded although a message was denied

**Found by** an independent test of the client libraries (a model), from reading the code. It was shown with a scripted daemon, not with a real one.

**Symptom.** The exit status was 0.

**Cause.** If the end of a connection discarded the frame of a denial, a receive reported `SendsDenied`, and `flush` did not repeat it. The command's last step passed on only `SendDenied`.

**Fix.** It first passed on both. The fix of [1050](bug-1050-flush-hides-discarded-denial.md) removed the cause from the library, and that case from the command.

**Test.** `denial_that_the_end_of_the_connection_has_discarded_is_a_failure` fails without the fix.
