# 3105: SIGTERM truncated a line of `listen`

**Found by** an independent test of the manual's programs (a model): 141 invalid lines in 555 restarts of the audit log, which then could not start as in [3104](bug-3104-audit-log-partial-line.md).

**Cause.** `listen` writes batches of 64 KiB, and the terminating signals had their default action. Linux ends a write to a file or a pipe early if a fatal signal is pending.

**Fix.** All threads block those signals. One thread waits for them, takes the lock of standard output, and raises the signal again, so the exit status and ignored signals are unchanged.
Blocking them only during each write would cost two system calls per batch, and any other thread could still take the signal.

**Cost.** One idle thread. With a stalled output, a signal ends the process after 3 s instead of at once, and the last line can then be partial.

**Tests.** `signal_ends_listen_after_the_current_line` fails without the fix. Another test covers the stalled output.
