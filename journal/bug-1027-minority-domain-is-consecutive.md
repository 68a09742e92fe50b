# 1027: the members of a minority domain were consecutive in the ring

**Found by** an independent test of the operator's tools (a model), with the script `minority_rack_is_consecutive`.

**Symptom.** A ring of 11 had five members in one rack, and six in racks of their own. The five were consecutive, so their crash gave all other clients `no_quorum`.

**Cause.** `interleave_domains` placed each domain independently, at fixed fractions of the ring. All domains of one size thus formed one block, and the largest domain's two ends met.

**Fix.** Each member of the largest domain begins a segment, and the others go to the segments in turn. Two members of one domain are then adjacent only if it has a majority. The order of the holders uses the same function.

**Cost.** None. The holders' order changes for domains of unequal size, in protocol version 7.

**Tests.** `ring_redundancy::ring_outlasts_a_minority_domain_beside_small_ones` fails without the fix. Its first version passed, because the label `rack10` sorts before `rack4` and split the run.
`failure_domains::tests` checks that the longest run is minimal for 7,775 combinations of sizes.

**Script runs.** It held in 3 of 3.
