# 5032: a replay from the oldest position omits a message in a loss of the ring (open)

**Found by** the history seed 9300089, as `OmittedHistory`. It was the only failure among 400 new seeds.

**Symptom.** The replay has no page for 2.3 s, and the generation is abandoned meanwhile. It then starts after position 861, whose message a running daemon still stores. That message is 6 s old, with `history_ms` of 10 s. The trace does not show whether it belongs to the reader's group.

**Cause.** Not traced, and no fix has been tried. The stores are small, so it may be [4900](bug-4900-one-eviction-hides-a-paused-holder.md).

**Test.** `replay_of_the_oldest_omits_nothing_in_a_loss_of_the_ring` is the expected failure.
