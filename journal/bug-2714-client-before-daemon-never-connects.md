# 2714: a client that started before the daemon's first start never connected

**Found by** the independent test of the libraries (a model).

**Cause.** The default socket path depends on whether `/run/ordercast` exists, which the service creates. Only Python selected it at each attempt.

**Fix.** Go, Java, TypeScript and C do so too. A Rust program passes a path, so it needs the new `ReconnectingConnection::with_default_socket`.
Treating a path that equals the default as the default was rejected: a program with an explicit path could silently move to another cluster.

**Test.** `test_client_finds_the_socket_directory_that_a_later_daemon_creates` gives each driver its own `/run`. It failed in all libraries except Python without the fix.

**Remaining.** A Rust program that passes `get_default_socket_path()` selects the path once. The commands did too, until [bug 4304](bug-4304-commands-select-default-socket-once.md).

**Expected failure.** `test_rust_program_that_passes_the_default_path_finds_the_socket_directory`.
