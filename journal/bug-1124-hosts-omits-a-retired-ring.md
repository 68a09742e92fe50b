# 1124: `hosts` had no address for retired ring members

**Found by** an independent test of the operator's tools (a model), with the script `hosts_omits_retired_ring`.

**Symptom.** Their rows were `address unknown` during a change that retired the first three members.

**Cause.** Only those three were asked for further addresses, and their own came from the file.

**Fix.** A survey starts with the addresses of the ring, which every admitted daemon knows.

**Cost.** None.

**Test.** `diagnosis::hosts_reaches_the_retired_daemons_if_they_include_every_other_ring_member`, which fails without the fix.
