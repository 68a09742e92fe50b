# Non-voters as followers, and at changing addresses

## Problem

Only listed hosts could be followers, so a fleet whose nodes come and go had to list every host or carry all traffic on the ring's links.
A non-voter that crashed and returned at another address was refused as `name_in_use` for the 10 s of `removal_timeout`.

## Followers

| Question | Options | Choice |
| --- | --- | --- |
| Who is eligible | Every non-voter; those with a key | `replica_eligible`. Existing files have non-voters on hosts that are expected to vanish together |
| A retired host whose shared file has the key | Stays a holder; hands over | It hands over: the operator switches it off after `ordercast wait`. So the sequencer clears the flag of a daemon that is ever listed |
| The default `replica_count` | Counts only `hosts`; also counts the admitted eligible non-voters | The last. At exactly 20 hosts, each restart would then demote all followers, so the threshold is a quarter lower while a non-voter is a follower |

`campaign --non-voters` runs the general faults, those of followers and the operations on such clusters. It found one defect.

**Bug 2340.** The only listed host needed a payload that was lost with the followers. A ring member is removed only after its replacement, no non-voter can replace it,
and it waited indefinitely. A sole member that is due for removal now needs a successor like a stopping one, and the generation ends after `removal_timeout` without one.
Refusing followers with one listed host was rejected: a second host with `leaf_only` has the same effect.

The count of a failure domain's listed hosts also assumed that every holder's domain has one.

## A new address

The cluster cannot tell a dead process from a paused one, and only the new process can know that its predecessor has ended.

| Option | Result |
| --- | --- |
| Admit any non-voter once the holder of its name is suspended | A clone would take over in a pause of 100 ms |
| An id in a file next to the socket | A copy of the directory or of the disk has it too |
| An id from the boot and the inode of a locked file | A machine that is cloned from a memory snapshot has the same, also if its daemon was stopped then |
| The predecessor's random process id, in a file that it locks, with the boot id and the inode | Chosen. The id must be that of the present holder, whose denial still overrides it |

The successor waits only for the suspension of the holder: under 0.5 s in the simulator, for a leaf and a follower.
It waits for the removal as before after a reboot, and if a process between the two ended before its admission.
