# 820: Python accepted direct addresses that the daemon discards

**Found by** an independent test of the clients (a model), on c696bf0, with the script `python_inexact_address_is_lost`. The fix of bug 210 caused it, so no release has it.

**Symptom.** A `send` and a `flush` succeeded for an address with upper-case digits or without leading zeros, and nobody received the message.

**Cause.** That fix restricted the parser that the daemon and the Rust library share. The Python library has its own.

**Fix.** It requires 16 lower-case digits too. The libraries of 1f108d6 still accept the other spellings, which their protocol page excludes, so the changelog has an upgrade step.

**Test.** `test_invalid_arguments_leave_connection_usable` fails in both Python variants without the fix.
