# 210: a name that was not a connection's direct address reached it

**Found by** an independent test of the limits (a model), on 1f108d6.

**Symptom.** `@ID@OTHER_DAEMON` was delivered together with any group that had a member on the connection's daemon. So were upper-case digits and `@+ID@DAEMON`.

**Cause.** The delivery ignored the daemon's name, and the parser accepted whatever `from_str_radix` does.

**Fix.** The parser requires 16 lower-case digits, and the delivery compares the name.

**Cost.** One more lookup for a direct message.

**Test.** `only_the_exact_direct_address_reaches_a_connection`.

**Runs.** On cd8798c, the reproducer held in 3 of 3 runs. The test fails with the fix disabled.
