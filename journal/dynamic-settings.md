# Upgrades, and timeouts that change by reload

## Problem

Each new datagram version, and each change of a timeout, needed a stop of all daemons. The version had gone from 1 to 6.

Both are values that all daemons must share, so they have one mechanism. Each daemon proposes the values of its file, and the sequencer adopts them once all daemons agree.

## When the version is raised

| Option | Result |
| --- | --- |
| As soon as all daemons support it | Not built. The upgrade of the last host would end the chance of a rollback, just when the new build first runs everywhere |
| Some time after that | Not built. It surprises later, and a cold start would forget the time |
| A command that orders the raise | Not built. Daemons keep nothing on disk, so a cold start would need the command again |
| The key `protocol_version`, by default the build's lowest | Chosen. The file survives a cold start, and an old build refuses a file that names a later version |

Suspended daemons must agree too, because their streams continue. Hosts that are down need not, or one dead host would block the raise for ever.
The first process test assumed otherwise. It rolled one daemon back, set the key on the others, and restarted that daemon: its stop made the others unanimous.

## The second build in the tests

| Option | Result |
| --- | --- |
| A patch to a copy of the source | Not built. It needs a second build of four crates in each run, and breaks with each nearby edit. The simulator could not mix the builds |
| A new version number with the same encoding | Not built. It would pass with a raise at the wrong time |
| A Cargo feature with another encoding, and the range as a run-time value | Chosen. It adds one link step. CI repeats the process test with the release binary, which has none of that code |

## A timeout and the lease

A ring counts a daemon's answer for one lease, and another generation waits as long before it counts that daemon. Both derive from `suspicion_timeout`.
Suppose that the ring is paused or cut off with a lease of 6 s, and a majority restarts with a file for 1.2 s. It knows nothing else, so it orders after 1.2 s, and the ring does too when it resumes.

| Option | Result |
| --- | --- |
| A lease that does not depend on the timeout | Not built. Existing files raise the timeout to make a slow ring renew its lease |
| Always wait for the longest possible lease | Not built. That is 6 hours |
| The cluster decreases the value first, by a command, and the files follow | Not built. It is the same extra step, and `check-config` could not see it |
| `previous_suspicion_timeout_ms` for every change | Not built. An increase is safe without it |
| `previous_suspicion_timeout_ms` for a decrease | Chosen |

Each daemon has a limit: the larger of the two values in its file. No generation with a longer timeout admits it, and every generation waits by that limit before it counts the daemon.
Two quorums share a host, so the wait for that host outlasts the lease on it. A daemon lowers its limit only when no longer lease can remain:

| Gap, each found by reading | Rule |
| --- | --- |
| The leader keeps a lease of the earlier timeout | The lease names its timeout, as it names its host list |
| A member that has not applied the change still orders on the long lease | The decrease is complete only when every active daemon has acknowledged it |
| A generation that is founded during the decrease has the short timeout at once, while an older one has the long lease | The decrease is complete only once a record has been ordered, which needs the long wait |
| An increase is reverted while its last proposal is in flight | The revert counts as a decrease. A daemon has one proposal in flight at most |

The waits were first kept in the order of the admissions, by extending each to the end of the previous one. With a mistyped timeout of 10 s on one host of five, two more restarts would stop the ordering for two minutes. Reading found this, and a test then showed the stop. Each wait now has its own end.

An increase during a new voter's wait also increases the reduction for a generation with every host. That is safe: the increase needs that daemon's ordered proposal, so other leases have ended.

## Steps

The first version adopted a lower timeout at once. Under load that worked. In an idle cluster, a change from 4 s to 50 ms suspended all 9 leaves: their last heartbeats were up to 3 s old.

| Option | Result |
| --- | --- |
| Restart every timer at a change | Not built. Each timer that is added later would have to remember it |
| Each daemon lowers its own value gradually | Not built. The lease would be short while the token and the heartbeats are still slow |
| The sequencer takes a quarter off, each time that a daemon reports that the value has been in use for its own duration | Chosen. No suspension in the same runs |

A decrease thus takes about 4 times the difference. An increase is one step.

## Restarts that follow each other at once

The first timed upgrade of 5 daemons took 0.9 s, and delayed another client's safe messages by 100 ms at nearly every step. The first guess was the stop of a ring member, but the simulator showed under 7 ms for that.
`ordercast wait` returned before the restarted daemon counted for quorum, so after the next stop the quorum depended on it. `wait` now includes that time: 2.9 s in all, and at most 15 ms of delay.
It never fails for that reason, because existing scripts have short timeouts.

## Limits

- A start cannot detect a lower timeout without `previous_suspicion_timeout_ms`, unless it reaches the cluster, which refuses it.
- A proposal is ordered under the lease. A ring that cannot renew its lease gets a longer timeout by [a control record](bug-417-slow-rings-and-blocked-restarts.md).
- A client gets its silence timeout in the handshake, and keeps it. The daemon therefore keeps the shortest heartbeat interval that it has had.
- The sequencer still assigns upstreams, feeders and holders, so a change of those rules needs a version.
