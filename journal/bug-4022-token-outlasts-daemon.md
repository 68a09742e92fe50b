# 4022: a leader keeps its token after its daemon's exit, until it receives (open)

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A Python leader with a lease of 5 s still got its token from `get_fencing_token` 1 s after its daemon had crashed or stopped. The manual says that it loses the token at once. No second leader results, because a successor waits for the lease.

**Cause.** The call tests only whether an earlier call has seen the connection's end. By reading, Go does the same, and so do Rust and C after a crash, or on the socket transport.

**Proposed fix,** not attempted. Poll the socket for a hang-up, at most once in 100 µs, as a request does.

**Test.** `tests/open_bugs/bug_4022_token_outlasts_daemon.py` is an expected failure.
