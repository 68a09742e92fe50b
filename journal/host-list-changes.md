# Changes of the host list

## Problem

- `ordercast wait` exited with 0 after a refused reload, during a reload, and on a host that had not reloaded.
- A daemon compared a reloaded list with its own earlier lists. After one missed change, it refused the cluster's list until a restart.
- A reload could change one name, so 40 new hosts took 40 rounds of 400 reloads.

## What `wait` knows

The sequencer already knew each daemon's list. It now reports them in the quorum item: up to 4 lists with 5 names each, because every reload of any daemon sends that item to all.

`kill -HUP; ordercast wait` can overtake the reload thread. A flag that the thread sets after `sigwait` leaves a window. The thread therefore polls a signalfd, sets the flag, and only then consumes the signal,
and `status` checks the descriptor before the flag. `ordercast reload` uses the same state. It sends SIGHUP rather than a query, so the kernel decides who may reload.

## Missed changes

A reload is checked against the list that the cluster uses, which a stream item carries. Three cases needed more:

| Case | Handling |
| --- | --- |
| The signal is handled before the paused daemon has caught up | The refused configuration is kept, and retried twice a second |
| The daemon's own list is outdated, rather than a pending proposal | The rule against a third list applies only if the own list was loaded after the cluster's last change |
| Most of its list is retired, so the cluster refuses it as foreign | It accepts a list whose digest equals that in the refusal |

The first version sent the list at every admission. That is 3 KB at 400 hosts, and is needed only for a daemon with another list. With that item, one of the 32 fixed cases of
`lossy_ring_member_does_not_blame_its_leaves_or_its_neighbors` suspended a healthy daemon at 80% loss. The item only shifted the schedule, so that test passes by the choice of its seeds.

## Several names

Daemons keep nothing on disk, so a restart makes the file the only truth. Six new hosts with a list of nine cannot tell a running cluster of three behind a partition from a cold start.
No protocol between running daemons helps, so the file must say that a change is under way.

| Option | Result |
| --- | --- |
| The cluster steps through intermediate lists, one name at a time | Not built. A restart reads the final list at once |
| Accept any list, and document that changed hosts must be down meanwhile | Not built. It is safe and needs no code, but nothing checks it, and one change must be smaller than half the cluster |
| Start new hosts as guests first | Not built. It is unsafe while the files differ, and does not help to retire hosts |
| Full joint consensus, with both lists in the digest | Not built. The cluster would depend on the retired hosts until a second reload |
| `previous_hosts`, checked only on the founder's pledges | Not sufficient. A pledge does not bind: its sender can return to the old generation |
| `previous_hosts`, checked in a newly founded generation until it has ordered one record | Chosen |

A running generation adopts a list in one step, once all active daemons have it and are a majority of both lists. A generation that is founded with `previous_hosts` needs both majorities,
and waits a whole lease for every new daemon. Either way a majority of the old list has had the new file, and has left every other generation.

That majority must not revive a generation with the old list. A paused ring of the list {0, 1, 2} resumed after the cluster had grown to five, admitted one restarted daemon, and both ordered.
Two single changes suffice for this, so it was possible before. A daemon that is admitted with another list now counts only once its proposal is ordered, which needs a quorum without it.
The cost: a daemon that returns from a reboot with a changed file cannot restore the quorum of a generation that still has the old list.

## What the simulator found

| Failure | Fix |
| --- | --- |
| The three remaining hosts of nine restarted, and never found the ring on the retired ones | `previous_hosts` has addresses, and searching daemons probe them |
| The same hosts founded one generation without a quorum after another | A founder needs pledges from a majority of `previous_hosts` too |
| 30 of 300 random changes never ended: the daemons of a list of one host refused each other | The rule of two common entries counts `hosts`, not both lists |

After that, 2,000 seeds of `change_hosts_under_faults` passed, and before the last fix 16,000 of the general campaign. Without the previous majority, that test and two scripted ones fail P10.1.

## Limits

- A file that changes several names without `previous_hosts` is refused by a reload, but a start cannot detect it.
- A generation that is founded after the retirement of one host has every host, and waits only 400 ms. By reading, a paused ring that consists of that one host could still hold its lease then.
