# 1550: an added host is refused while names are unresolved (open)

**Found by** reading the fix of [1129](bug-1129-slow-name-delays-a-restart.md), and shown on real daemons with the script `early_start_refusal`.

**Symptom.** A fourth host started before the reloads, and two of its lookups took 3 s. It logged the error that it lists another cluster, and was active after 5.5 s. 1f108d6 needs 3.1 s, and logs no error.
In the simulator, a sole ring member that lacks those two addresses refuses it likewise. No client is affected.

**Cause.** The two lists have one resolved entry in common, which can be a reused address. With different names in the lists, an undecided comparison must be a refusal, so that retired hosts get their veto.

**Change.** The refusal's text now also names unresolved hosts. A refusal already made both daemons repeat their lookups every second, and the admission follows those.

| Rejected option | Reason |
| --- | --- |
| Admit the host, or do not answer | That brings back [1401](bug-1401-unresolved-names-admit-to-another-cluster.md), or removes the veto |
| Start early only beside a daemon with the same list | A restart during a change of hosts would disconnect clients as in 1129, which is worse than the delay |

Neither was built.

**Tests.** `cluster_identity::added_host_with_unresolved_names_is_not_refused` and `ring_member_with_unresolved_names_does_not_refuse_an_added_host` are the expected failures. Both first assert the admission after the lookups.
