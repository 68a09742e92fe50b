# Faults that only containers and sandboxes show

**Problem.** Reports against other systems, replayed in namespaces, and the manuals of Docker, systemd and gVisor gave seven ways in which a daemon failed to start, to stop or to name a cause.

| Fault | Fix | Rejected |
| --- | --- | --- |
| As process 1, a starting daemon ignored SIGTERM, as did `listen`, `send` and the other commands | Process 1 installs handlers that exit with 128 plus the signal | Shipping an init program: each image would need it |
| A DNS record that was 5 s late ended the start | The start repeats its load for 60 s after a failed lookup, also of `metrics_address`, or while no interface has its address. It prints the cause at once | Retrying every error: a wrong file must fail quickly. So a list of IP addresses without a local one still fails at once, unless `name` selects an entry |
| The survey of a start used a second UDP port, which the documented firewall rule blocks | It binds the daemon's own port. It moved to the main thread, so that it has closed that port before the daemon binds it | A lock between the two loads |
| A rejected socket option was reported as a failed bind | Each is optional, and logged by name | |
| Without `unshare`, each growth of the descriptor table stalled the event loop | The table then grows once at the start, by at most 0.5 MB with the default limit | Growing it always: 400 daemons on one machine would pay for nothing |
| An abstract `NOTIFY_SOCKET` got nothing | The daemon sends the datagram itself | The crate's function takes only paths |
| Without `SO_PEERGROUPS`, every request was denied silently | The user and the primary group still apply, and the log names the cause | Reading `/proc/PID/status`: the process can have changed its groups, or its id can be reused |

A Rust client that gets too few descriptors now blames its limit only if it cannot open another one.

**Limits.** A running daemon's check of the other IP version needs a second port if the daemon has bound that address. The tests imitate a sandbox with `LD_PRELOAD`: none ran under Docker or gVisor.

**Tests without the fixes.** Each fix was disabled by itself, and its test in `crates/cli/tests/process/containers.rs` failed: the signal handlers, the wait for the record, the wait for the address,
the survey's port, the optional socket options, the growth of the descriptor table, `SO_PEERGROUPS`, the abstract socket, and the client's message.
