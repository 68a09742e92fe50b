# 114: hosts with an old list and an old key founded a second cluster

**Found by** an independent test of earlier leads (a model), with the script `restored_hosts_found_second_cluster`.

**Symptom.** Two restored hosts were a majority of their old list, and formed a cluster that looked healthy.

**Cause.** The running host on that list could not decrypt their probes, so it sent no refusal, and only a refusal vetoed a founding.

**Fix** (0fb2d7f). A daemon with a quorum also answers such a datagram with a *mark*, a digest of its name in plain text. It is not authentic, so it only delays a founding, and only from the listed address of that name.

**Cost.** One more reply of 23 bytes, and [725](bug-725-other-key-blocks-cold-start.md).

**Test.** `bad_input::hosts_with_an_old_list_and_key_found_no_cluster_beside_a_running_one`, with real processes.
