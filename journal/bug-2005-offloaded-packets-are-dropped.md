# 2005: a path dropped offloaded packets, and nothing was delivered

**Found by** a script that reproduces a reported fault of a container network. A veth device passes a GSO batch as one packet, and a filter drops it without an error for `sendmmsg`.

**Symptom.** Every message of two or more datagrams stalled, and `status` blamed `mtu`.

**Fix.** The measurement of [1056](bug-1056-path-loses-full-datagrams.md) tries each size as a batch with offload, and then as a single datagram. Offload ends after 0.4 s if only the second arrives.
The batch always exceeds `mtu`, because a filter on the packet's size would otherwise pass the probe of a small size and drop the real batches.

**Rejected.** A switch for each destination would keep offload on the other paths. But each of 400 daemons would then stall once for each peer under a fault of the whole network, which is the usual case.

**Cost.** One such path ends offload in the whole cluster, until 5 s after its repair.

**Test.** `daemons_whose_offloaded_packets_are_dropped_send_without_offload`, with real daemons. The simulator has no model of offload.
