# The record check in the project

**Problem.** Independent testers (models) wrote a check that records every call and event of real clients during faults, and found bugs 2900 to 2907 with it. It lived outside the project, one extension of it was lost, and every run ended with reports.

**Decision.** It is in `tests/record`. Each kind of report was traced, and is now a violation, a printed known bug, or a corrected rule. Each corrected rule has a corruption in the self-test that must still be detected.

| Report | Cause | Now |
| --- | --- | --- |
| `notices`: `slow_reader` for a fast client | All 25 of four records were replays at their daemon's notice or stop. The guarantees allow that notice at the loss of the ring, and [Daemon details](../docs/internals/daemon.md#stops) at a stop | Accepted only for a connection that is not live, beside another client's notice, and after a stop, a fault of its daemon or that of `commit_copies` others. Printed as [2906](bug-2906-ring-loss-abandons-replay.md) if the subscription has no position, and as [2801](bug-2801-cluster-stop-ends-replay.md) if every daemon has a signal |
| `accepted_delivered` | The checker took that notice, and a request of the daemon's next incarnation, as proof of a quorum | No proof spans a removal |
| `daemon_exit` with 1 | SIGTERM came before the last notice of a lost generation, whose requests were unconfirmed | Accepted if such a connection outlasts the signal |
| `stop_command` with 1 | A slow reader was evicted during the stop | Accepted if each named daemon has one. The other clients must still have every message, which was not checked after a failure |
| `stop_command`, a lost send | The checker counted a resuming `send` that had blocked until the next generation, and a sender of the previous one | The call must end before the command, in its generation |
| `session_targets` | The checker took a reconnection's join view for the answer to a later `join` | That view answers no call |
| `safe_all_or_none`, `flushed_safe` | A survivor was suspended, or the only one | Printed as [2902](bug-2902-suspended-survivors.md). As in the guarantees, a minority owes only what a client of its own has, and a subscriber that lacks that is printed as 4340 |
| `slow_reader` | The product: [2903](bug-2903-stalled-reader-exceeds-receive-limit.md), [2151](bug-2151-pauses-keep-stalled-reader.md) and [4890](bug-4890-removal-excuses-undelayed-events.md) | The limit is unchanged. Printed as 2151 if delayed events cover the excess, as 4890 if those of the 5 s after a removal do, and as 2903 if the stall began within 5 s after a change of state |
| `notice_time` at 13.4 s | The wait for a tail | See the [review](changed-fault-tests.md#the-record-check) |
| `fault_wait`, `fault_views`, `progress_time` | Every holder of a payload was absent. In one run, that blocked all 11 healthy daemons for the 9.7 s of a partition | Accepted for a daemon that a log shows as `payload_unavailable` during that fault |
| `no_disconnect_under_timeout` | `holder_fault_during_replay` assumed a ring of 9, and crashed 4 of 5 members | It allows the notice after more crashes than the ring tolerates |
| `history_loss`, `history_retention` | `commit_copies` followers were cut off until their removal, which discards their history | Printed as 4040 after that many removals. The record does not show which daemons held the message |
| `cursor` | The Rust library: [4891](bug-4891-rust-cursor-lags-after-gap.md) | Printed with that number, between a gap and its `Progress` |
| `election_time` | They matched [4700](bug-4700-short-lease-blocks-election.md), but the record has no leases | Unchanged. None has recurred since that fix |
| `fault_views`, once 1.41 s against 1.38 s | **Not established.** The leaf could send but not receive, nine others were suspended, and it had stalled 3 s earlier. By reading, such a leaf has 8 times its silence limit, which a stall raises | Still a violation. 62 further suspensions of that workload took at most 1.15 s |

**Three checks could not fail.** `payload_loss` and `divergence` searched the logs for `PayloadLost` and `Diverged`, which the daemon spells `payload_lost` and `diverged`, and their corruptions had the checker's spelling. `election_time` ignored an election that never had a leader.

**`crates/audit` stays whole.** Both check order, gaps, views, notices, safe delivery and one component after pauses, crashes, stops and partitions, so its scenarios `small`, `majority`, `overlapping` and `replicas` repeat faults of the record check.
But each of its runs also applies `SuspensionViews`, `HealthyIsActive` and `NoDiskState`, which the record check lacks, and the shared checks are what it runs on separate hosts and at the full load.
Only it has CPU quotas, delay and reordering for one daemon, a check of resources over time, and a test without root.

**CI.** The short run prints its exceeded time bounds, but does not fail for them, like every test of a commit. That includes the limit `slow_reader`, which a stall of the machine raises. The campaign fails for them. A stored record would make the self-test deterministic, but by estimate has 1 MB, so the corruptions use the run's own record.
