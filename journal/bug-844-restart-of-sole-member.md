# 844: the restart of the only host without `leaf_only` disconnected every client

**Found by** an independent test of the operator's tools (a model), on c696bf0, with the script `restart_of_sole_member`.

**Symptom.** The stop took 10.5 s, and the other hosts' clients got `no_quorum`.

**Cause.** The sole member waited for a successor, but its own restart can only follow its exit.

**Wrong guess:** that `leaf_only` forbids any fix. After the generation's end such a daemon founds the next one, so it becomes a member either way.

**Fix.** After half of `removal_timeout`, the leader promotes one `leaf_only` daemon, which the restarted daemon then replaces. The delay lets the restarted members of [701](bug-701-restart-of-all-members.md) take over first.

**Cost.** That stop takes over 5 s, and the `leaf_only` host carries the ring meanwhile. The crash of a sole member still ends the generation.

**Test.** `ring_handover::leaf_only_host_replaces_the_sole_member_during_its_restart` fails without the fix. The script held in 3 of 3 runs.
