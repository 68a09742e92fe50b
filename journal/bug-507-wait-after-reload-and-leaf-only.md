# 507: `wait` ignored a failed reload, and never succeeded beside a `leaf_only` host

**Found by** an independent test of the operator's tools (a model), with the scripts `failed_unit_reload_is_invisible` and `wait_fails_with_leaf_only`.

**Symptom.** After the unit's reload had failed on a half-written file, `wait` succeeded and `status` showed nothing. In a small cluster with a `leaf_only` host, `wait` reported an incomplete ring for good.

**Cause.** `reload --config` parsed the whole file to find the socket, and failed before it sent the signal. The expected size of the ring counted hosts that can never be promoted, and a leaf did not know which ones those are.

**Fix.** If the file does not lead to a daemon, the command tries the `socket_path` of the lines that do parse, and then the default socket. It uses either only if that daemon reads this file, so it never reloads another one (3911ad6). The sequencer tells every daemon how many active hosts are `leaf_only` (`sequencer/readiness.rs`).

**Limit.** If a file loses or changes a `socket_path` that is not the default, the command fails and asks for `--socket`. The daemon does not learn of that attempt.

**Cost.** One item to all daemons whenever that count changes.

**Tests.** `reloads::daemon_learns_of_a_reload_whose_file_does_not_parse`, `reloads::damaged_file_reloads_no_other_daemon`, and `host_changes::ring_is_complete_without_a_leaf_only_host` in the simulator.

**Expected failure.** `daemon_learns_of_a_reload_whose_file_has_lost_its_socket_path` shows the limit.
