# 3201: without zone labels, all voters could be on one node

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** Of six nodes without a zone label, the emptiest got all five voters.

**Cause.** Both spread constraints were preferences, and the scheduler scores no node that lacks one of their keys.

**Fix.** The constraint on host names is a requirement, with `maxSkew: 1`. It counts only nodes whose taints the voters tolerate, so a failed, drained or control-plane node blocks nothing. An anti-affinity would need as many nodes as voters.

**Cost.** A voter stays pending if the only nodes with fewer voters are full.

**Test.** `check_voters_spread_without_zones` fails without the fix. `check_cold_start` installs five voters on three nodes, beside tainted ones.
