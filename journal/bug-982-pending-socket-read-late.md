# 982: restarted leaves replaced a ring whose address move was pending

**Found by** an independent test of the fix of [845](bug-845-renumbered-hosts.md) (a model), with the script `restarted_leaves_miss_pending_ring`.

**Symptom.** Every host had a new record and still its old address. Four leaves of seven hosts restarted together, and founded a new generation. The healthy ring's clients got `no_quorum`.

**Cause.** The socket at the new address was read every 500 ms, to keep it out of the event loop's wait. A founder waits only about 200 ms for silent hosts.

**Fix.** The event loop waits for that socket too.

**Test.** That of [983](bug-983-veto-from-previous-address.md), whose veto must also precede the founding. With the socket read only every 500 ms, it failed in 6 of 6 runs. That depends on timing, and no test restarts leaves as the script does.
