# 841: a ring of two kept a dead witness

**Found by** an independent test of the operator's tools (a model), on c696bf0, with the script `restarted_witness`.

**Symptom.** Of three hosts, the `leaf_only` one restarted or started late. A later crash of a member then disconnected every client, as in [407](bug-407-three-hosts-one-crash.md).

**Cause.** The witness is an incarnation. The leader replaced it only after a failed promotion check, and a `leaf_only` host is never a candidate. It also preferred the present witness while that was suspended.

**Fix.** The leader replaces the witness whenever no promotion can make it unnecessary, and prefers an active host.

**Cost.** One reformation for each change of the witness.

**Tests.** `ring_handover::restarted_leaf_only_host_becomes_the_witness` and `leaf_only_host_replaces_a_crashed_witness` fail without the fix. The script held in 3 of 3 runs of both variants.
