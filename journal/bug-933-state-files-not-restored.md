# 933: a missing generation file was never written again

**Found by** an independent test of the operator's tools (a model), with the script `generation_file_is_not_restored`.

**Symptom.** The socket's directory was deleted and created again, or its file system was full at the admission. The daemon was healthy afterwards. A later restart that the quorum needed disconnected the other hosts' clients, as before the fix of [740](bug-740-restart-ends-generation.md).

**Cause.** The daemon wrote `SOCKET_PATH.generation` only when its value changed. A deleted `SOCKET_PATH.lease` stayed absent too.

**Fix.** The periodic check that restores the socket also writes either file if it is absent. It does so only while the daemon owns the socket's path.

**Cost.** Two `stat` calls twice a second.

**Test.** `identity::daemon_restores_its_deleted_generation_and_lease_files`, which fails without the fix.
