# The new data path on 400 separate hosts

**Question.** In the [host model](host-model.md), the new flow control, placement, batching and paths together carry 150,000 sends/s on 400 hosts. The model's tails are too short, and it has never predicted a change.
Does the load hold on real hosts, how does its p99 compare with the probe's, which number of replicas is best, and which stage is now the longest? One machine cannot tell: its limit is the wake-ups of 400 processes. Fewer hosts cannot either, because the batches of a follower depend on the number of its peers.
