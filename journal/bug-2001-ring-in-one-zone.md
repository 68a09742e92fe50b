# 2001: without labels, one zone's failure disconnected every client

**Symptom.** Three zones of 10 hosts started 3 s apart. One zone got 6 or 7 of the 9 ring members, and its failure gave all 20 clients of the other zones `no_quorum`.

**Cause.** Without `failure_domain`, the ring was filled from the first hosts, and never changed. The holders formed groups in the order of their admission, so most groups were in one zone too.

**Assumption.** A zone is contiguous in address order. Its bounds are unknown, so the ring has to survive every contiguous minority of the hosts.

## Options

The sizes are those of the largest zone that never has 5 of 9 members. They are computed, and `address_spread::tests` checks the last two rows.

| Option | Tolerated zone | Choice per member, of 400 hosts | Verdict |
| --- | --- | --- | --- |
| One label per subnet | Unknown | | A flat network has one subnet, and a zone can have many |
| 9 equal parts, one member in each | 33% | 44 | A zone of 40% overlaps five parts. With under 18 hosts some parts have one host, whose return from a pause would be a third reformation |
| The hosts nearest to 9 evenly spaced ranks that include both ends, always | Every minority | 1 | No choice, and a third reformation for each pause |
| Those ranks with a margin of 2.5% of the hosts, at least one | 45%, or two hosts less than a minority | 21, and 11 at the ends | Chosen for replacements |
| The same, and exact after the cluster has grown | Every minority, until a replacement | | Chosen |

Any five consecutive members must span half of the hosts. That fixes the first, the middle and the last member, so an exact spread cannot leave a choice.

## Settling

The sequencer compares the zone that the ring tolerates with that of the best ring of the active hosts. The planner moves members while there is a deficit, and only to a strictly better ring.

- A deficit of up to two margins starts no respread, unless there are more hosts than ever. So a pause or a restart of a member costs two reformations, as before.
- A zone whose failure would end the quorum anyway does not count. Otherwise each of the last 199 hosts of 400 could cause a reformation. Now the absent hosts must halve first: 60 hosts that start one by one end with a ring epoch of at most 8.
- Only the leader knows that a host cannot be promoted. It ends the respread with a record, or `ordercast wait` would never return.

**Wrong guess.** The first version began an exact respread at every admission. The restart of a crashed member was then a third reformation, which `ring_member_failure_costs_at_most_300_ms_and_two_reformations` showed.

## Holders and followers

Each group of holders takes one replica from each fifth of the address order. A bypass or a replacement never puts all copies into a contiguous minority of the replicas.
That rule ranks the replicas, and not the hosts: every change of the rule restarts a handover and a scan of the retained items, which a leaf's admission should not.

With more hosts than replicas, the rule is only as even as the followers. They are spread over the margins and the sixths of the address order, and a role moves to such a domain, or a label, that has three replicas fewer. The new follower is added first, and the existing rule for a surplus demotes the other.

**Wrong guesses.** Replacements first followed the order of the groups, which every promotion changes, so more replicas fetched a copy. They now follow the slots.
Followers were first spread only over the sixths. A member's margin could then lack one, so its replacement needed a snapshot, which `follower_replaces_a_ring_member_without_a_snapshot` showed.

The new placement also promoted a leaf that waited for a payload, which restarted the wait for its suspension. Followers now come from the leaves that keep up.
The test that showed this is that of [1620](bug-1620-stalls-hide-a-lag.md). It passes with 3 of the seeds 0 to 5, and passed with 3 of 6 with labels before that change. The other failures were not traced.

**Cost.** A late zone causes one or two reformations, and up to a third of the followers move. The copies of a payload now cross zones, as they do with labels.

**Tests.** `zone_spread` and `payload_survives_an_unlabeled_zone_whose_links_were_slow` in the simulator, and the mutation `one-holder-domain`.

**Open.** A zone that is not contiguous can still have the ring's majority. `tests/open_bugs/bug_2001_unlabeled_zone_ends_generation.py` is the expected failure.

## No default can close it

Without labels, the daemons have the same inputs for every division of the hosts into zones, so they would have to tolerate the failure of every minority.
Let a message be delivered while only a minority of the hosts has it, and let those fail. The survivors cannot deliver it. By "all or none" their members cannot stay connected, and the survivors cannot know which of their clients those are.
So each delivery would have to wait for a copy on half of all hosts: 200 of 400, where it now waits for 5.

**Attempt.** That is `ring_size = "all"` with a majority as `commit_copies`. With 18 real daemons and 10 copies, the crash of 6 hosts that were not contiguous disconnected nobody in one run.
It is no default, because every host then receives every message, and the token visits all of them. Labels give the same tolerance with 5 copies.
