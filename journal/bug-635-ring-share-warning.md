# 635: no warning if one rack gets half of the ring

**Found by** an independent test of the operator's tools (a model), with the script `check_config_omits_ring_risk`.

**Symptom.** With `ring_size = 4` and three equal racks, `check-config` gave no warning, and the loss of one rack disconnected every client.

**Cause.** The check counted a domain's hosts, and not its share of the ring.

**Fix.** It also computes the most even spread of the ring, and warns if a domain gets half. The promise was the warning: no spread of 4 members over 3 racks survives each rack's loss.

**Cost.** None.

**Test.** `half_of_the_ring_in_one_failure_domain_is_a_risk`.
