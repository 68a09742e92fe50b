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

**What remains.** A daemon that changes both its user and its socket has moved, as below.

**Tests.** `process_with_another_socket_invalidates_the_value_of_only_its_own_name_and_cluster`, and the other tests in `generation_file.rs`. `value_outlasts_the_start_of_another_cluster_with_the_same_key_and_names` is an expected failure.

## A move to another machine

**Cause.** The process on the second machine has no record, and cannot remove the one on the first. Two things can reveal that.

| The daemon moves | Fix |
| --- | --- |
| While the generation works | That generation has admitted the moved process. From protocol version 9, it disregards a record from before that incarnation's interval (`discard_stale_presence`) |
| As the generation loses its quorum | The next one's founders see that they need a process without a record, while one of them has a record and a host is silent. They wait until the previous generation has timed out (`discovery/record_check.rs`). Each vote states those facts in a suffix, so this works at version 8 too |

| Rejected on paper | Why |
| --- | --- |
| A record expires after one lease | A restart of over 1.3 s would end the generation again, which is [bug 740](bug-740-restart-ends-generation.md) |
| Every founding beside a silent host waits | It is the only fix for founders without any record. A first start with one host down would take `removal_timeout`, and the first `connect` would fail |

**A first version** also waited for a process that had only changed its socket, and had removed its old file. `2004_stale_generation_file.py` then got no new generation within its 7 s. Such a process no longer counts as moved.

**Cost.** A majority of both restarted and rebooted or new hosts founds about `removal_timeout` later while a host is silent, so a `connect` can time out meanwhile. Four simulator tests had that in their set-up, and now reboot those hosts, with the same time limits:
`daemon_that_reaches_only_a_younger_cluster_with_equal_names_keeps_its_generation`, `running_host_that_has_missed_a_change_does_not_block_a_cold_start`,
`member_that_learns_its_promotion_late_inherits_no_expired_lease` and `leaf_that_is_resumed_on_late_datagrams_restores_no_quorum`. A probe has one more byte, and a vote four.

**What remains.** No other founder has a record: the founders then have the inputs of a first start, and the old side those of a restart. Or the old side is paused during the wait.
After an earlier move, the generation is at version 8, or has removed the moved process before the next generation formed.

**Tests.** The module `moved_daemons` of the simulator. Its expected failures show the missing records, version 8, the pause (`daemon_that_moves_during_a_pause_of_the_ring_revives_no_generation`) and the cost (`restarted_and_rebooted_hosts_found_at_once_beside_a_silent_one`). The script of the former expected failure holds.
