# Fuzzing the datagram handler

[Client queues](client-queues.md#fuzzing) has the targets for client input.

## Problem

The first `datagrams` target found nothing in 708,000 inputs. Speed was the suspect, but reach was the limit. A quorum takes thousands of
datagrams to form, so most inputs ended before it. A change applied only if a datagram happened to be queued, and no step restarted or isolated a node.

## Options

Each row is one core, without the sanitizer and without comparison tracing.

| Option | Result |
| --- | --- |
| The first target | 1,160 inputs/s. 4,899 edges after 59,000 inputs |
| Start formed, wait for a chosen kind of datagram, and add faults of nodes | 46 inputs/s. A formation took 44 ms, because the token circulates throughout the wait for the quorum lease |
| The same, with a `suspicion_timeout` of 20 ms and 200 µs per datagram | Chosen. A formation takes 1 ms. 720 inputs/s, and 7,821 edges after 59,000 inputs |
| Copy a formed cluster for each input | Not built. `Node` would need `Clone` only for this |
| A corpus of recorded datagrams | Not built. They name another run's generation and incarnations, so they fail the first comparison |

## Findings

Four runs of 15 to 21 minutes on 3 or 4 cores shared one corpus: 3.7 million inputs in all. Each finding needs a forged datagram from a holder of the cluster key.

| Input | Effect | Fix |
| --- | --- | --- |
| A `hop` near 2^64 | An overflow, which panics only in a debug build | The addition saturates |
| An attachment number that a later promotion reuses | A member paired its own stream with a remote uplink, and the offsets crossed | Only a local uplink is paired |
| A snapshot whose two sequence numbers differ | The learner panicked | The snapshot states the number once |
| A snapshot whose offset is beyond its entry | An endless loop | Any such offset ends the entry |

The last run, on the fixed code, found nothing in 1,080,000 inputs. It reached 9,407 edges, and that number was still growing.
The target checks only for panics, hangs and large allocations, since a key holder can forge any order. It has no guests, multicast or changes of `hosts`.
