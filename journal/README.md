# Journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong guesses. It describes the code at the time of that decision, and [Architecture](../docs/internals/architecture.md) describes the present code.
For the main design, read [Replicas](replicas.md), [The quorum lease](quorum-lease.md) and [Where the time goes](where-the-time-goes.md). The [superseded designs](#superseded-designs) and the [bugs](#bugs) are at the end.

## Ring and log

- [`ring_size` and `commit_copies`](ring-size.md)
- [The flat ring, and the two baselines](flat-ring.md)
- [Accelerated and original token passing](accelerated-passing.md)
- [Entries and their repair](ring-repair.md)
- [Direct acknowledgements](direct-acknowledgements.md)
- [Any token holder orders the records that it knows of](record-forwarding.md)
- [Shorter paths to the log, for records and for acknowledgements](shortcuts.md)
- [The waits in the ordering and in the safe round](safe-round.md)
- [The smallest ring](ring-redundancy.md)
- [Replacing a ring member](member-replacement.md)
- [Safe payloads and wide groups: direct, relayed or multicast](safe-payloads.md)
- [A second path for safe payloads](safe-offers.md)

## Replicas and payloads

- [Replicas](replicas.md)
- [The number of followers, and their tree](follower-count.md)
- [What a follower sends, and whether less would help](follower-traffic.md)
- [Who chooses a leaf's upstream](upstream-assignment.md)
- [The extra replica gets each batch together with the backups](extra-replica.md)
- [Columns follow the failure domains](columns-and-zones.md)
- [The loss of a payload](payload-loss.md)
- [The cost of a descriptor](descriptor-cost.md)
- [The index of items](item-index.md)
- [The digest of the sequencer's state](state-digest.md)
- [Non-voters as followers, and at changing addresses](non-voter-followers.md)
- [Roles on the best hosts](host-scores.md)

## Failure detection and recovery

- [The survivors' exchange of their last safe messages](tail-exchange.md)
- [One score for slow replicas](one-detector.md)
- [One budget for demotions, and an early rule for late followers](demotion-budget.md)
- [Late leaves](late-leaves.md)
- [One clock for the failure detectors](detector-clock.md)
- [The cost of a silent replica](failover.md)
- [What a fault costs after it is detected](fault-recovery.md)
- [Failures with followers](follower-failures.md)
- [The daemons of a silent follower move before its suspension](early-moves.md)
- [One stalled host should delay few messages](stalled-hosts.md)
- [A daemon that is restored from a memory snapshot](snapshot-restore.md)
- [The hypervisor's generation counter, and a check of the proofs](vm-generation.md)

## Founding, quorum and changes

- [Founding a generation](cold-start.md)
- [Forming a large ring under heavy loss](lossy-formation.md)
- [Cluster identity and duplicates](cluster-identity.md)
- [The quorum lease](quorum-lease.md)
- [Changes of the host list](host-list-changes.md)
- [Following the network](network-changes.md)
- [Upgrades, and timeouts that change by reload](dynamic-settings.md)
- [Which version a cluster starts with](protocol-version-9.md)
- [One stop procedure](graceful-stop.md)
- [`ordercast stop --cluster`](stop-cluster-command.md)

## Flow control

- [Flow control that is local and continuous](local-flow-control.md)
- [Busy senders and their neighbors](fair-share.md)
- [Bursts and the lower send buffer limit](bursts.md)
- [One client floods safe, wide or large messages](floods.md)
- [Mass joins, bursts to a dense group, and mass disconnects](group-windows.md)
- [Large messages to many local clients](large-fan-out.md)
- [A client in a million groups](large-group-tables.md)
- [One rule for slow readers](slow-reader-rule.md)
- [Excusing the bytes of a burst](excused-bytes.md)
- [The allowed lag beside the excused bytes](allowed-lag-and-excused-bytes.md)

## Transport and event loop

- [The transport for bulk data](transport.md)
- [UDP transport](udp-transport.md)
- [One clock for each link](link-clock.md)
- [A stream's window covers a stall of its leaf](stall-window.md)
- [Less work for the busiest hosts](busiest-hosts.md)
- [Batches on a host without an idle core](cpu-contention.md)
- [Keepalives on idle paths](keepalives.md)
- [Datagram encryption](datagram-encryption.md)
- [The event loop](event-loop.md)
- [One thread or two on a ring member](ring-member-threads.md)
- [Cache and TLB misses](cache-misses.md)
- [The cost of a lightly loaded cluster](idle-cost.md)
- [Memory that a daemon retains](memory-retention.md)

## Resumption

- [The history and its replay](history.md)
- [The handover of the history in a stop](history-handover.md)
- [Moves of the history from full stores](history-moves.md)
- [When a message counts as expired](history-expiry.md)
- [Replays that a stop or a failure abandons](abandoned-replays.md)
- [A replay drains into the client's backlog](replay-drain.md)
- [Who owns the cursor, the members and the denials](stream-state-ownership.md)
- [The client frames of resumption, resending and prefixes](resumption-frames.md)
- [Resumption in the libraries, the checker and the benchmark](resuming-clients.md)
- [From a replay to the live events](replay-and-join.md)
- [The live events behind a replay](replay-handover.md)
- [Prefix subscriptions](prefix-subscriptions.md)
- [The outcome of an ended connection's requests](request-outcomes.md)
- [Leaves that outlast a connection](ordered-leaves.md)

## Clients

- [The shared-memory queues between a client and its daemon](client-queues.md)
- [Memory that clients make a daemon hold](client-memory.md)
- [Giving a slow reader its notice](client-notice.md)
- [A client's backlog at its notice](backlog-at-the-notice.md)
- [The receive window](receive-window.md)
- [`close` waits for the confirmation of the accepted sends](close-waits-for-confirmation.md)
- [When a client reports a silent daemon](silent-daemon.md)
- [Connections across `fork`](forked-clients.md)
- [Access rules](access-rules.md)
- [The Python client](python-client.md)
- [The Go and C client libraries](go-and-c-clients.md)
- [The Java and TypeScript libraries](java-and-typescript-libraries.md)
- [Line framing, escaping and the speed of `send` and `listen`](command-line.md)

## Elections

- [Reconnection and leader election in the libraries](leader-election.md)
- [Fencing tokens from the hosts' median clock](fencing-tokens.md)
- [One longest lease for the cluster](longest-lease.md)

## Operations

- [Diagnosis from any host](diagnosis.md)
- [Monitoring of incidents](incident-monitoring.md)
- [Metrics of the data path](stage-metrics.md)
- [Pages of the group report](group-report-pages.md)
- [Faults that only containers and sandboxes show](container-faults.md)
- [The image and the Helm chart](helm-chart.md)

## Structure and tests

- [Layers of the core](core-layers.md)
- [The core's structure, assertions and transcripts](core-structure.md)
- [The simulator](simulator.md)
- [Random operations in the simulator](random-operations.md)
- [A model of hosts in the simulator](host-model.md)
- [The model check](model-check.md)
- [Fuzzing the datagram handler](fuzzing.md)
- [The history checker](history-checker.md)
- [Simulated faults around replays](history-simulation.md)
- [The faults that explain a disconnect or a lost send](checker-excuses.md)
- [The independent check](independent-check.md)
- [The record check](record-check.md)
- [The mutations that survived](surviving-mutations.md)
- [The load generator](load-generator.md)
- [The test shaper](shaper.md)
- [Testing payloads outside the log](payload-tests.md)
- [Assumptions against their sources](system-assumptions.md)
- [Fault tests that changed after 3ef1fb0](changed-fault-tests.md)
- [Tests whose fault or limit had been relaxed before 1f108d6](restored-tests.md)
- [Fault tests that had lost their followers](tests-with-followers.md)
- [The duration of CI](ci-time.md)
- [The long campaign](campaign.md)

## Measurements

Each is of the build that it names. [Performance](../docs/performance.md) has the current figures.

- [Where the time goes on 400 separate hosts](where-the-time-goes.md)
- [The slowest 1% without a fault](slowest-percent.md)
- [Faults at the full load](faults-at-full-load.md)
- [The new data path on 400 separate hosts](first-run-of-the-new-data-path.md)
- [What a batch and a byte cost on the test hosts](cost-of-a-batch.md)
- [The cost of the fixes in protocol version 8](cost-of-protocol-version-8.md)
- [What the fixes of protocol version 9 cost](cost-of-protocol-version-9.md)
- [The cost of the fixes since 1f108d6](cost-of-protocol-version-7.md)
- [Several hosts](several-hosts.md)
- [One machine, after replicas and the restore checks](one-machine.md)
- [The cost of each feature through each interface](interface-timings.md)
- [The event loop at each limit](limits-benchmark.md)
- [Comparison with Corosync and NATS](peer-comparison.md)

## Superseded designs

| Entry | Superseded part | Replaced by |
| --- | --- | --- |
| [Payloads outside the log](payloads-outside-the-log.md) | All: it is the estimate that preceded the design | [Replicas](replicas.md) |
| [Backpressure and overload](flow-control.md) | What stops the admission of client records, and the lower send buffer limit | [Flow control that is local and continuous](local-flow-control.md), [Bursts and the lower send buffer limit](bursts.md) |
| [Batching on the stream and the submit path](batching.md) | The separate rules for the intervals | [One clock for each link](link-clock.md) |
| [When silence means failure](failure-detection.md) | The rules for lagging leaves, and most allowances | [Late leaves](late-leaves.md) |
| [Leaf shares](leaf-shares.md) | All | [One score for slow replicas](one-detector.md) |
| [Finding a lossy ring member](lossy-members.md) | All | [One score for slow replicas](one-detector.md) |
| [Slow hosts among the followers](slow-hosts.md) | All | [One score for slow replicas](one-detector.md) |
| [Retransmissions on a queueing path](stream-retransmission.md) | The repetition interval and the short probes | The marks of [bug 994](bug-994-slow-uplink-with-small-messages-or-stop.md#one-window-for-all-unanswered-datagrams) |
| [Four hundred hosts](four-hundred-hosts.md) | The figures and the guesses at the limit. Its rules for the founder were reverted | [Where the time goes on 400 separate hosts](where-the-time-goes.md) |
| [A policer on a host's packets](policers.md) | All: it was reverted | Nothing. [Bug 2191](bug-2191-rate-limit-slows-healthy-leaves.md) is open |

## Bugs

Each `bug-NUMBER-*.md` has one defect's trigger, cause, fix and test. [Known issues](../KNOWN-ISSUES.md) lists the open ones. Later designs have replaced several families of fixes:

| Fixes | Replaced by |
| --- | --- |
| The waits and handovers of a stop, such as 404, 910, 1035 and 1630 | [One stop procedure](graceful-stop.md), which lists them |
| The estimates of a reader's catch-up, such as 960, 1011, 1221 and 1511 | [One rule for slow readers](slow-reader-rule.md) |
| The waits for a client's backlog: 204, 715, 1514 and 1601 | [A client's backlog at its notice](backlog-at-the-notice.md) |
| The timed starts of a retiring host: 1612, 1616 and 1631 | [Bug 1523](bug-1523-host-name-selects-a-retired-name.md) |
