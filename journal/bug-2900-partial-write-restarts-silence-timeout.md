# 2900: a partial write restarted the silence timeout

**Found by** the independent check of the clients' records (a model).

**Symptom.** A large send to a daemon that had been paused for 9 s delayed `DaemonSilent` from 11 s to 21 s.

**Cause.** Rust's wait for the socket had its own timer. Python, Java and TypeScript counted the first bytes of a frame as progress, although the kernel takes those without the daemon.

**Fix.** Rust uses the connection's timer. The first bytes count only while the receive buffer is full, when no heartbeat is read. Go already had that rule.

**Test.** `test_partly_written_send_does_not_restart_the_silence_timeout` failed in every library with a socket except Go without the fix.
