# 4304: a command that started before the daemon's first start never connected

**Found by** the independent test of the changed libraries (a model).

**Cause.** That of [bug 2714](bug-2714-client-before-daemon-never-connects.md), in `listen --reconnect`, `send --reconnect`, `wait` and the Rust dispatch table: the argument parser selected the default path once.

**Fix.** Without `--socket`, they select it at each attempt. The other commands still select it once, so that all their queries reach one daemon. The `--help` of `listen`, `send` and `wait` no longer shows the default path.

**Test.** `test_program_finds_the_socket_directory_that_a_later_daemon_creates` failed for all four without the fix.
