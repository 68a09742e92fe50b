# 802: a leaf with a slow uplink removes itself (open)

**Found by** an independent test of the core (a model), with `slow_uplink_removes_leaf`.

**Symptom.** A `leaf_only` host with an uplink of 4 Mbit/s or less sends 1 MiB. The link carries over 5 MB in 10 s, nothing is delivered, and the daemon's clients get `daemon_removed`. Links of 7 Mbit/s and more held in 18 of 18 runs without loss.
1f108d6 did not deliver the message within 40 s either, but its clients stayed connected. The notice came with the fix of 409.

**Cause,** from reading the code. The sender repeats data that is still in the link's queue. The leaf is suspended and moved, and each new upstream starts the message again. `RecordStallDetector` counts only accepted records as progress.

**Fix.** None was tried for it, and the retransmission window of [415](bug-415-large-message-on-slow-links.md) is not enough. On b316056 the script held in 2 of 3 runs, in 0 of 3 with a queue of 64 kB, and in 0 of 3 at 2 Mbit/s. Eight of these runs had one or two cores.

**Test.** `open_bugs::leaf_with_a_slow_uplink_sends_a_large_message`, an expected failure, which 8 of 8 seeds show. With the default timeouts, the simulator's slowest link does not show it, even with 10% loss.
