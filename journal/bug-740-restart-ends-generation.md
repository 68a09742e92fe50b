# 740: a restart that the quorum needed ended the generation (open after a reboot)

**Found by** an independent test of the operator's tools (a model), whose script was lost. It was a regression of 80f9cb0, the fix of [101](bug-101-replaced-generation-revives.md).

**Symptom.** With one of three hosts down, a restart of another one disconnected the clients of the third after 13 s. A restart of a majority disconnected all clients too. 1f108d6 had kept them.

**Cause.** A new process counted only with the proof of other hosts that it had been in no other generation, and too few were left to give it.

**Fix.** The daemon gives that proof itself. It keeps its generation and its first position there in `SOCKET_PATH.generation` (`event_loop/presence_file.rs`), and the next process states them in its join, as a rejoining process already did.
Each process removes the file at its start, and again in the iteration in which it asks another generation for admission or founds one. That precedes any acknowledgement there, so a crash leaves no stale value. The file is bound to the daemon's name and the kernel's boot id.

A new script with real daemons gave these times from SIGTERM until every running daemon served, in one run each:

| Restart | 1f108d6 | c696bf0 | With the fix |
| --- | --- | --- | --- |
| 1 of 3, with another down for 12 s | 3.3 s | 15.7 s, `no_quorum` | 3.4 s |
| The same, down for 1 s | 3.3 s | 24.7 s, `no_quorum` | 12.5 s, of which the stop waits 11.2 s for the suspended host |
| 2 of 3 | 2.5 s | 2.9 s, `no_quorum` | 2.7 s |
| 3 of 5 | 2.5 s | 2.9 s, `no_quorum` | 2.8 s |

**Why a reboot still ends the generation.** Take hosts A, B and C, where A has the ring. In one run C is down, and B reboots. In the other, C is only cut off from A, and B orders in a generation with C before it reboots.
A and the new process of B have the same state and inputs in both, and A's clients have missed messages in the second. They must therefore get a notice in both.

**Why it does not end at once.** C can return within `removal_timeout` with its process or its file, and prove the first run. A removed daemon can do so too. The outcome is certain only once the hosts without a proof leave too few witnesses, and the generation then ends at once.

**Rejected.** A gap shorter than one lease also proves that no other generation has counted the host, and needs no file. It covers only restarts within about a second.

**Cost.** One small file, which is written at each admission to another generation. The file is stale if the same name has meanwhile run on another machine or `socket_path`, or with 1f108d6, and then returns.
If it ordered in another generation there, it can revive a replaced one that still waits. A paused process and its replacement could already do that.

**Tests.** In `generation_continuity`: `restart_while_one_of_three_hosts_is_down_keeps_the_generation`, `restart_of_a_majority_keeps_the_generation`, and the expected failure `reboot_while_one_of_three_hosts_is_down_keeps_the_generation`, which is the first test without the file.
The simulator keeps the value across a crash or a stop, and drops it at a power loss. The tests of the witnesses' proof therefore use power losses now. The process test is `identity::restart_of_a_majority_keeps_the_clients_of_the_other_daemon`.
