# 4022: a leader kept its token after its daemon's exit, until it received

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A Python leader with a lease of 5 s still got its token from `get_fencing_token` 1 s after its daemon had crashed or stopped. No second leader resulted, because a successor waits for the lease.

**Cause.** The call tested only whether an earlier call had seen the connection's end. Java and TypeScript read in the background, but only up to half of the receive limit, and TypeScript only while its event loop runs.

**Fix.** Before it returns a token, the call examines the socket, without depending on the unread events. Rust, C and Python poll for a hang-up. Go and TypeScript write zero bytes.
The JDK skips such a write, so Java writes a FLUSH, only while its I/O thread does not read.

**Cost.** One system call for each returned token, except in Java. A check in every 100 µs, as for requests, would need mutable state behind Rust's `&self`.

**Test.** `test_leader_has_no_token_after_the_exit_of_its_daemon` failed in every library without the fix.
