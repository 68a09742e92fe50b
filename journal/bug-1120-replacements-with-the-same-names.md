# 1120: new machines with the replaced hosts' names founded a second cluster

**Found by** an independent test of the operator's tools (a model), with the script `replacements_with_same_names`.

**Symptom.** Five machines were replaced by the documented steps with `previous_hosts`. The new entries had other addresses, and kept each `name`. Without any fault, the new machines founded a cluster beside the running one, and `wait` succeeded on both.

**Cause.** A quorum counts names. The new machines were therefore a majority of `previous_hosts` by themselves.

**Fix.** A file is refused if one name has different addresses in the two lists. The operator sees that at the first reload, and such a new machine does not start.
One such name suffices, because its two machines can complete two majorities in a partition. The addresses are compared as written, so that no lookup decides whether a file opens.

**Rejected.** Counting a daemon for `previous_hosts` only at its listed address would keep such files opening. But the new machines would be refused as duplicates, and the stop of the old ones would then end the cluster.

**Not covered.** A DNS name that is pointed at a new machine while the old one runs looks like a move: see [117](bug-117-overlapping-lists-and-clones.md).

**Cost.** A host that moves during a change needs its new address in both lists.

**Test.** A case of the invalid files in `config/tests.rs`, which fails without the fix.
