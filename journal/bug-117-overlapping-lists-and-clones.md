# 117: overlapping lists found two clusters, and a clone takes over a name

**Found by** reading and by earlier runs in network namespaces: see [cluster identity](cluster-identity.md).

**Symptom.** Hosts with two lists that differ by several names, without `previous_hosts`, started at once and founded two clusters. A clone that drew all traffic of an address replaced the running daemon.

**Cause.** A searching host with another list did not affect a founding. The clone looks like a restart.

**Fix** (689d8fd). A founder that hears a searching host with another list waits longer, and longest if that list has precedence by its length and digest. The other list's generation then exists, and it joins that or is vetoed.

**What no protocol can close.** Both cases are outside the fault model.

- If the two majorities reach no host of each other, each has the inputs of a cold start with a minority down, in which it must found.
- If no datagram reaches the original, nothing that it sends can be shown to be newer than the clone's start. The cluster then has the inputs of a crash, delayed datagrams and a replacement machine, which it must admit. The original's clients get a notice.

**Cost.** A cold start beside a searching host with another list takes 0.6 s, or 2 s if that list has precedence.

**Tests.** `founding::hosts_with_overlapping_lists_that_start_at_once_found_one_cluster`. The expected failures are `founding::hosts_with_overlapping_lists_found_one_cluster_during_a_partition` and `cluster_identity::clone_that_receives_every_datagram_is_not_admitted`.

## After the partition

**Problem.** The argument above covers only the time of the partition. With `117_overlapping_lists.py`, two hosts listed three and three listed five, and both sides still flushed safe messages 60 s after it. A daemon with a working ring never contacted an absent host.

**Fix** (`node/admission/rivals.rs`). The leader probes the absent hosts every second. A daemon of a generation with a lower rank, by the length and digest of its list, answers with its whole list. If the leader lists a majority of that, the daemon has its generation ended by a record.

One direction suffices. The leader lists a majority of the other list, and a majority of that list is active, so a probe reaches an active daemon. The reverse is false: the shorter list need not have any running host of the other side.

| Option | Result |
| --- | --- |
| Each daemon that is reached leaves its generation by itself | Needs no record. But one reached leaf leaves the others ordering, and the clients end at different positions |
| One message, on which the receiver decides | It would carry the whole list, 3.2 KB with 400 hosts, to each absent host in each second. A delayed copy could end a later generation |
| The existing `ActiveGeneration` as the probe | It ends the lease of the receiver's ring, also in another cluster that has only reused an address |
| The older generation wins | Retired hosts with a longer list could then not end the running cluster. But ages are no total order between generations that were founded together, so both could end. A cold start already prefers the longer list |
| End the generation, and rely on the veto | A veto needs a listed host, and does not bind a majority with a confirmed list. Such daemons would found again and be ended again. A superseded daemon therefore neither votes nor founds |
| Also end a generation whose list shares only a minority | That is also the state of another cluster that has reused one name and address. See [cluster identity](cluster-identity.md) |

Only the chosen design was built. Its first version superseded every searching daemon with a shorter list. That changed how a host that has missed a change returns, and failed `daemon_that_has_missed_the_retirement_of_all_its_peers_accepts_the_current_list`. A searching daemon now only renews that state.

**Cost.** One datagram of about 25 bytes to each absent host in each second.

**Tests.** The module `rival_generations`, and the mutations `no-rival-probe` and `superseded-founder`.

**The hypervisor's counter.** [Its entry](vm-generation.md) checks this proof, and says what a daemon with that device avoids.
