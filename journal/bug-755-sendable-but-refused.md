# 755: `is_sendable` was true although the socket was full

**Found by** an independent test of the clients (a model) or a reading of the code. It may be one of 611 and 613 to 618, whose reports were lost. This entry is based on the change and its test.

**Symptom.** The next Rust `send` was refused.

**Cause.** The socket was examined only after a refused write.

**Fix** (e5aaabc). `is_sendable` always polls it.

**Cost.** One system call for each such check on the socket transport.

**Test.** `send_after_is_sendable_finds_space_in_the_socket` fails without the fix.
