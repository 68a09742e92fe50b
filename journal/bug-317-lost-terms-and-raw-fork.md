# 317: a raw `fork` hid an exit (fixed from Linux 6.5, or within one PID namespace), a ring member's failure ended every term, and a lower `max_lease_ms` let terms overlap

**Found by** a review of the journal and the measurements of 1f108d6 (a model).

## The raw `fork`

**Symptom.** After a `fork` that runs no handler, views listed a killed parent until its child exited.

**Cause.** The child's copy keeps the socket open, and Linux has no close-on-fork flag.

**Fix.** The libraries announce the capability `single_process`, and the daemon checks at each heartbeat that the connecting process runs. Other clients may pass their socket on, so it needs the capability.

**Rejected.** A pidfd in the epoll set would report the exit at once, but take one more descriptor for each connection.

**Cost.** Three system calls for each client process and heartbeat. From Python they took under 10 µs together.

**Another PID namespace.** The first fix assumed that the daemon cannot check a process without an id. `SO_PEERPIDFD` gives it a descriptor for that process, at three system calls for each such connection and heartbeat.

**Remaining.** That option needs Linux 6.5. The daemon misses an `exec`, for which `tests/open_bugs/bug_317_exec_beside_raw_child_keeps_member.py` is the expected failure.
A pidfd from the client would let a passed descriptor block the daemon again (bug 206).

**A reused process id.** The daemon now asks `SO_PEERPIDFD` first for every process, and its cache of running processes also has the pidfd's inode. That closes this case from Linux 6.5, or from 6.9 if the new process is a client too.
It costs three more system calls for each connection, and for each process and heartbeat. The test is `exit_is_detected_although_another_process_has_the_id`.

**Failed attempt.** A child inherits no `fcntl` lock, so in a Python prototype a process locked a memfd that its observer checked. That detected both an exit and an `exec` beside a raw child.
But a running process also lost the lock when it closed a duplicate of that descriptor, or opened and closed it through `/proc/self/fd`. The daemon would then disconnect a running leader with the cause `disconnect`, which starts another term at once. That is worse than a late view.

**Second attempt, not integrated.** In another Python prototype, the process took an `flock` on its own open file description of a memfd, mapped it with `MADV_DONTFORK`, and closed the descriptor. The mapping alone then holds the lock.
Beside a raw child, the observer saw the lock released at an exit and at an `exec`, and held after a closed duplicate and after `closerange`. It needs neither a process id nor Linux 6.5, so it would close both remaining cases.
A client that never takes the lock, as at its descriptor limit, looks like one that has exited. So the handshake needs a capability, a passed descriptor on both transports, and a confirmation, and the daemon one more descriptor for each connection. That was not built.

**Test.** `test_exit_disconnects_while_child_lives`, also with a zombie and with the daemon in a PID namespace, and `child_neither_uses_nor_keeps_inherited_connection`. The Rust test fails without the fix, and the Python test was an expected failure before it.
`test_connection_without_the_capability_outlasts_its_process` covers other clients.
`test_exit_in_another_namespace_disconnects_without_peer_pidfd` disables the option by seccomp, and is expected to fail with a raw `fork`.
The first expected failure had a timeout of 2 s, which the fix replaced with the suite's 60 s. The disconnect must now precede a message that is sent 2 s after the exit.

## The terms

**Symptom.** With 1,000 elections and a paused ring member, 3 of 5 runs lost terms. No two candidates led.

**Cause.** The default lease tolerates a delay of 220 ms, and a member's failure under load delays messages by 260 to 420 ms.

**No library can fix it while candidates of 1f108d6 can join.** Let a leader send its last delivered renewal at time T, and then receive nothing.
In one run the ring stalls. In another the leader's daemon is cut off, and a candidate of 1f108d6 with the default lease joins just after that renewal. It receives no lease message, so it leads from T + 0.3 s.
The leader sees the same in both runs, so its term must end by T + 0.3 s, whatever lease it announces. A stall of 420 ms is longer, however often it renews.
The library could withhold the token during the stall and return it afterwards, but the documents promise `Deposed` within 0.9 leases, and that an expired term never resumes.
More frequent renewals would raise the margin to at most 270 ms. In an attempt with the Python rules, a term ended after a stall of 260 ms with 30 renewals for each lease, and after 280 ms with 300.
A longer default lease would turn this outage into the two leaders of [bug 308](bug-308-two-leaders.md) beside a candidate of 1f108d6, which the daemons cannot prevent.
What remains is a faster recovery of the ring, or a longer `lease` on all candidates, which the documentation recommends.

**Fix.** Since [`max_lease_ms`](longest-lease.md), unequal leases are safe in every generation. The default was first kept, because a longer one slows each failover. It is now 0.9 s in every library.
Its margin of 660 ms covers the longest measured wait at one member's failure, 631 ms on 400 hosts. The margin of 0.6 s would not.

A file with a `max_lease_ms` of 300 to 899 allowed the old default, and must allow the new one.

| Option | Result |
| --- | --- |
| The library lowers its lease at a denial | Rejected after reading the five libraries. Each also counts a denial for `flush`, `close` and the outcome of a resumption, and a term must end before its lease shrinks |
| WELCOME states the limit | Rejected on paper. A reload could still get a connected candidate denied |
| **The daemon allows exactly the default, and each founding waits for at least that** | The libraries change only a constant |

**Cost.** A failover takes 0.9 s instead of 0.3 s, unless the leader exits or leaves. A daemon of 0.3.0 with a lower limit denies the new default, and [so does a cluster at version 8](bug-4956-default-lease-beside-earlier-founders.md).

**Tests.** `test_default_lease_outlasts_a_member_failure_under_load` was the expected failure, and now also has that stall. `test_default_lease_is_allowed_above_the_limit` runs with each library.

## A lower `max_lease_ms`

**Symptom.** A majority restarted or rebooted with a lower `max_lease_ms`, and elected a leader during a longer term.

**Cause.** A founding waited only for the present values.

**Fix.** A daemon keeps the highest value that it has allowed, until it has been active for that long with a lower one (`event_loop/election_file.rs`). The value outlasts a reboot like that of [bug 110](bug-110-restart-with-lower-timeout.md), which has the alternatives and what remains.
The daemon states it at each admission, and its own value once the generation has a quorum. So no format changes, and a founder of 0.3.0 waits too.

**Cost.** A cold start soon after a decrease has no leader for the old value. A daemon whose two values differ submits one more record after its admission.

**Test.** `test_founding_with_a_lower_limit_waits_for_the_earlier_one` replaces the script of the expected failure. Its cases `restart` and `reboot` fail without the fix. `new_machine`, which has no state file, is an expected failure.
