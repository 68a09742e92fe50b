# 1103: a burst through a shaper that passes whole batches got a leaf removed

It was the rest of [993](bug-993-slow-downlink-removes-leaf.md). 1f108d6 has it too.

**Found by** an independent test of the core (a model), with real processes and `slow_downlink_removes_leaf`.

**Symptom.** A leaf is behind a `tc htb` class of 4 to 10 Mbit/s, and is sent a burst of 2 MB or more. It changes its upstream up to 22 times, and is removed after 11 to 30 s. That happened in 14 of 15 runs, and in none of 6 with `segmentation_offload = false`.

**Cause.** Such a shaper passes up to 64 KiB at once, and then nothing for 50 to 130 ms. The detector of slow links looked only at consecutive datagrams, so no rule of 993 applied.

**Fix.** A *burst* is 16 KiB or more of one batch, without a gap or a delay.

| Rule | Why |
| --- | --- |
| During a suspension, a link also counts as slow if a batch continues after a burst at less than 16 Mbit/s | The sender then shrinks its window, and repeats nothing that is only queued |
| For 2.5 s after a burst during a suspension, a leaf's request for another upstream states a transfer, unless the upstream has been silent for 0.2 s, or 0.8 s on a known slow link | A window that fits one burst shows no spacing, and each move would queue another |

**Attempts,** before the two restrictions below, with 3 MB through 2, 4 and 10 Mbit/s in the simulator: 9 runs each.

| Version | Removed or unfinished |
| --- | --- |
| Only the first rule | 2 |
| Only the second | 1, and 3 with the usual silence of 0.2 s |
| A backoff of all moves | 7 |
| That, and the position in the header of every suspended daemon counts as acknowledged | 2, and the others took 1.9 to 5.1 times the link's minimum |
| Both rules | None. They took 1.2 to 1.6 times that minimum |

Both rules held in 22 of 24 further runs, in each direction at 1, 4 and 12 Mbit/s with queues of 64 and 512 kB. Without them, 10 of those failed.

The other two had messages of 1 MB and a downlink of 1 Mbit/s. See [below](#large-messages-at-1-mbits).

A first version also counted a burst from before the suspension, and held in all 24. But it kept a leaf whose full datagrams were then lost at its second upstream, and `changes_of_upstream_do_not_postpone_the_removal_of_a_leaf_that_none_can_serve` failed.

The silence of 0.8 s first applied to any link. A leaf with 25% loss and recurring outages then advanced slowly, where `leaf_that_receives_the_same_bytes_from_each_upstream_is_removed` requires its removal. The 24 runs were not repeated after that restriction.

**Cost.** A suspended leaf that gets a burst from an upstream which cannot hear it needs up to 2.5 s to leave that one, unless it is its first. If such a later upstream fails, a leaf on a slow link needs 0.8 s instead of 0.2 s.

**Test.** `slow_links::burst_through_a_shaper_that_passes_whole_batches_causes_few_moves`, with the simulator's new `Impairment::BatchRateLimit`.

**Script runs.** It held in 3 of 3 runs at 4 Mbit/s, with 7.3 to 7.6 MB on the link for 6 MB of messages, and in its one run at 10 Mbit/s.

## Large messages at 1 Mbit/s

Their datagrams showed two more causes.

| Cause | Fix |
| --- | --- |
| The leaf moved every 0.2 s, and each upstream queued 64 KiB, which take 0.5 s | A new upstream waits for the leaf's answer. See [1304](bug-1304-burst-keeps-leaf-at-faulty-upstream.md) |
| Once the window fitted one burst, the link stopped counting as slow, and the next move restarted the message | During a suspension, each burst renews a known slow link |

Nine runs with queues of 64 to 512 kB then held, in 22 to 28 s. The two tests `large_messages_pass_a_shaper_of_1_mbit_s_…` were an expected failure, and fail without either fix. The script held in its one run at 1 Mbit/s, with small messages.

That was incomplete for the queue of 64 kB. Its test failed after an unrelated change of timing, and so did 6 of 12 seeds. Such a queue drops whole batches, so no batch continued after a burst, and the link was never detected.
Any new data now shows the spacing, if data was outstanding after a burst of 32 KiB. All 12 seeds then held, and the test runs three that had failed.
With 16 KiB they held too, but `leaf_that_receives_the_same_bytes_from_each_upstream_is_removed` failed again.

**Rejected.** Letting duplicates renew the state held too, but an upstream that cannot hear the leaf sends duplicates indefinitely. Counting only requested duplicates had no effect.

**Cost.** If such a link becomes fast during a catch-up, it counts as slow until 5 s after the resumption. So can a suspended leaf's link with loss and a long round trip, or with an outage just after a burst.
