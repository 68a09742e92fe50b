# 1600: unreceived backlog files made the next daemon process reject every shared-memory client

**Found by** an independent test of the fix of [1571](bug-1571-descriptor-not-passed.md) (a model), on ea80178, with the script `restart_rejects_shared_memory`. It was a regression of the backlog files of bug 1012.

**Symptom.** An unprivileged daemon with a descriptor limit of 1,024 restarted beside 600 stalled socket readers. The new process answered each shared-memory client with `resource_limit`.

**Cause.** A stop passed files until its user's unreceived descriptors exceeded the limit. They outlast the process, so the next one could not pass those of a handshake.

**Fix.** On both transports, the check of bug 1571 now leaves 32 descriptors of the limit unused. That suffices for about six simultaneous handshakes, and each releases its five when the client reads them.

**Cost.** At that limit, 16 fewer stalled clients get a file. They have 60 s to read instead, and then miss the rest. A larger reserve would trade more backlogs for fewer rejections, after which a client can connect again.

**Test.** `test_stop_waits_for_a_client_to_which_the_daemon_cannot_pass_a_descriptor` fails with 62 passed descriptors without the fix.
