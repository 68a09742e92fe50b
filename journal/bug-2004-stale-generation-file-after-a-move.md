# 2004: a stale generation file revived a replaced generation

**Found by** reading the limit in the entry of [740](bug-740-restart-ends-generation.md), and shown with the script `2004_stale_generation_file.py`.

**Symptom.** A daemon ran under another `socket_path` in a new generation, and then returned to its old path. The file there gave the replaced generation a quorum again, which flushed a safe message.

**Cause.** The file was keyed by the socket, but states a fact about the daemon's name.

**Fix.** Its name is a digest of the daemon's name under the cluster key. It is in `/run/ordercast`, or else in `/dev/shm`, and counts only if it equals a copy next to the socket.

| Option | Result |
| --- | --- |
| The name alone | Two clusters on one host, as in tests, would delete each other's file |
| A digest of `hosts` as the cluster | It changes with each added host, which leaves a stale file. A process removes the files of all of its keys, so a rotation does not |
| Only `/dev/shm` | The unit's `RemoveIPC` and a container's restart delete the file, which brings 740 back |
| `XDG_RUNTIME_DIR` or the home directory | The first differs between a login and a cron job, and the second is on a disk |
| No copy next to the socket | A run as another user with the same socket, which was safe, could leave a stale file |
| A record of the last socket, which only invalidates the old file | A lost record would make a stale file valid. With the chosen design, any missing file is safe |

**Cost.** A container must keep `/run/ordercast` across restarts, even if its socket is elsewhere. Otherwise its restart counts like a reboot. A discarded cluster leaves one page for each daemon, which a start deletes after a day.

Two clusters on one machine that have the same key and the same daemon names delete each other's files, so their restarts count like reboots too. That failed four client tests, whose pairs shared a key and ran in parallel. Each pair now has its own.

**What remains.** A daemon that moves to another machine or container and back, or changes both its user and its socket, is a clone.

**Tests.** `process_with_another_socket_invalidates_the_value_of_only_its_own_name_and_cluster`, and the other tests in `presence_file.rs`.

**Open.** A daemon that returns to its old state files still revives a generation. `tests/open_bugs/bug_2004_moved_daemon_revives_generation.py` is the expected failure.
