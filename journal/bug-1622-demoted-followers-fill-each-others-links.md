# 1622: slowed followers were removed, with their clients

**Found by** an independent test of the fix of bug 1522 (a model), with the script `several_demoted_followers_are_removed`.

**Symptom.** The downlinks of four followers dropped to 1.5 Mbit/s under load. In 5 of 10 runs, up to four were removed after 10 s. Four leaves on such links stayed. With one slowed follower of 20 hosts, it was removed in 3 of 3 runs.

## Former replicas

**Cause.** Only a current replica discards its backlog for a demoted peer. A former one applies no log, so it kept sending its queued backups and pushes to the other former ones.

**Fix.** At the end of its term, a replica replaces each link that has unacknowledged data by an empty one with the next number. Its stored payloads stay, and it answers fetches on the new links.
A backup that is not acknowledged counts for no descriptor, and a lost push or answer is fetched again.

## Abandoned learners

**How it was found.** The log of the single follower showed a demotion, a suspension, a resumption, a second suspension 1.7 s later, and then no progress for 10 s.
With one replica per host, the leader sends a resumed leaf the next snapshot. The learner cannot keep up with the entries, and the leader abandons the transfer without a message.

**Cause.** The learner keeps its state for 20 s, in case a stalled ring completes its promotion. Meanwhile it kept requesting its missing entries, and the members' answers left no room for its stream.

**Fix.** A learner requests entries only while it has heard the leader within the time after which the leader abandons a silent learner. A live transfer always has a checkpoint or its probe under way.

| Build | Script with one slowed follower |
| --- | --- |
| With the first fix alone | Removed in the first round |
| With both | Connected in 4 of 4 rounds |

**Rejected.** A message that ends the transfer would be lost on that very link. Members that answer only current learners would depend on the token's list, which is late for a new one.

**Failed attempt.** A simulation of the script's load passed without this fix, in three seeds. The test therefore asserts the missing requests directly.

**Not changed.** The suspension after a demotion as slow replaces the backoff of 16 s by one of 1 s, so that transfer comes early. It costs one more suspension.

**Tests.** `replicas::former_roles` has one for each cause, and each fails without its fix. `slow_links::several_followers_with_slow_downlinks_receive_a_burst_as_leaves` passes.
