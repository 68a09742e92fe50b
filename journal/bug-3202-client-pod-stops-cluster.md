# 3202: an application's pod could stop the cluster

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** A container without capabilities, under `access = []`, stopped 3 of 3 daemons with `stop --cluster`, as the uid 0 or 65532.

**Cause.** The daemon took the uid in `SO_PEERCRED` as proof of an administrator. Containers share the node's uids, and those two are the most common in images.

**Fix.** The client must also be in the daemon's PID namespace, which `sudo` and `kubectl exec` are.

| Case | Test in the daemon |
| --- | --- |
| The daemon is in a container | The client's pid in `SO_PEERCRED` is 0 |
| The daemon is on the host | The client's `NSpid` has more entries than the daemon's. It comes from a pidfd's `fdinfo`, which `ProtectProc` does not hide, or before Linux 5.5 from `/proc/PID/status` |
| The daemon has the uid 65534 in a user namespace, as every unmapped user seems to | The daemon must be permitted to send the signal 0 to a client that is not root |

The test of `kubectl exec` then failed in one of three runs (bug 4200): the exit of the daemon, as process 1, killed the command before it could report. Such a daemon now waits up to 2 s for the command's exit, after it has closed its socket.

| Rejected | Problem |
| --- | --- |
| Compare `/proc/PID/ns/pid` | It needs the permission to trace the client, which the daemon lacks for `sudo` |
| Compare mount namespaces | The unit gives the daemon its own |
| A key that disables the query | The default would stay unsafe |

**Cost.** Root on the host looks like root in another container to a daemon in a container, so it must enter that container. Before Linux 5.5, a `/proc` with `hidepid` refuses root, and only the daemon's user can run the command.

**Open.** A container that shares the daemon's PID namespace counts as the daemon's. Before Linux 6.5, a client that passes its connection on and exits is judged by the process that reuses its pid within the 5 s of the handshake.

**Tests.** The four in `crates/cli/tests/process/administrator.rs` fail without the fix. A seccomp filter stands for Linux 5.1, and a mount with `hidepid` for the unit. Neither that kernel nor systemd has run.
