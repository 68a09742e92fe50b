# Random operations in the simulator

**Problem.** Stops caused 54 bugs and changes of the host list 40, and scripts found nearly all of them. The general campaign draws a stop with a weight of 2 in 23 or more, and never sets `previous_hosts`.
Its checker also counts a stopping daemon as failed, so a majority's stop excuses any notice and any new generation.

**Design.** `campaign --operations` runs one to three procedures on 1 to 24 daemons: a rolling restart, a stop of a minority, a majority or all, `stop --cluster`, a change of the host list, or a reload of timeouts and labels.
Each step is an episode with at most one fault, and with one probe client on each daemon. One stop in eight has a client that takes its backlog for up to three times `removal_timeout`. The procedure states what must hold:

| Fault | Required |
| --- | --- |
| Any | Each stop ends. A probe with `daemon_stopped` has its own sends, and whatever any probe had before its signal. No view removes it with another cause |
| None, one that loses no state and lasts a fifth of `removal_timeout`, or one crash that leaves a quorum and a ring | Each stop gives `daemon_stopped`, and the running daemons deliver its accepted sends. They keep their clients if they are a quorum, or if a listed one remains and the others return in time |
| None | The stop ends within `removal_timeout`. With gaps under `suspicion_timeout`, the stopping daemons also deliver each other's sends. With `stop --cluster` that holds under the faults of the previous row too |

| Option | Why it was rejected on paper |
| --- | --- |
| More stops in the general schedule | With overlapping faults no rule says whether the generation must survive, so the checks would stay as weak |
| The new checks in `crates/checker` | They need the operator's intent, such as the gaps and the time of the restart, which a benchmark's history lacks |

**The earlier stop** failed 22 of the seeds 0 to 999 of the first version, which had no `stop --cluster`, backlogs, slow links or tolerated crashes. In each, a probe got `daemon_stopped` and was removed as `daemon_failed`. The six that were traced had an outage of over `removal_timeout`, which is [bug 1324](bug-1324-removed-daemon-reports-a-stop.md).
A run reports only its first violation. A seed has about 12 s of virtual time.

**Wrong guess.** More kinds of failure were expected, and false alarms from the expectations. There were neither. So the earlier stop's other open bugs are rarer than one in 1,000 seeds, or need the daemon's client server, which the simulator lacks.

**The [stop with a barrier](graceful-stop.md)** failed none of the seeds 0 to 1,699 and 2,000 to 5,999, on successive versions of both. Seven seeds failed through errors of the simulator:

- Two restarted the only host that lacked a raised timeout. The cluster adopted the raise meanwhile and refused that host, as documented.
- One restarted a host with a list of six before any of the three earlier hosts had reloaded. They refused it as `other_cluster`. The documented steps reload first.
- Two required that an `active` daemon takes `stop --cluster` directly after a severe fault.
- In two, the check of a refused send used the timeout of the edited file instead of the one in use.

**What the checks detect.** Each row removes one rule from that stop.

| Removed rule | Failed seeds | Check |
| --- | --- | --- |
| A majority's stop keeps the generation | 15 of 100 | A running daemon's probe got `no_quorum` |
| The barrier removes the connections | 1 of 100 | `daemon_failed` after `daemon_stopped` |
| A majority waits for suspended daemons | 1 of 100 | An accepted send is missing |
| The barrier waits for draining daemons | 0 of 100, and 1 of 500 after slow links were added | An accepted send is missing |

Most daemons drain long before the wait for further signals ends, so the last rule needs its scripted tests.
