# 1055: a late leaf throttles every sender until its suspension

**Found by** the simulator test `late_leaves::leaf_with_a_full_link_is_suspended_once`, when [confirmation rounds](bug-113-omitted-pause.md) changed its timing.

**Symptom.** With followers, a leaf with a full uplink was suspended after 0.7 s. The other daemons' send buffers then held up to 7.5 MB. With seeds 5 to 13, that backlog lasted over 200 ms in 7 runs of 9, and in 6 without the rounds.

**Cause.** The leaf lagged by over 100 ms and still advanced, so it caused backpressure throughout its late period of 600 ms. That did not help it.

**Fix.** A leaf causes no backpressure once it has been late for a third of that period, while its suspension would help safe messages. A daemon that is busy with its clients or stopping, or one of many that lag, still does.

**Test.** The same test, unchanged. With the 9 seeds, no message that was sent over 3 ms after the suspension waited over 30 ms.

**Cost.** Such a leaf can fall further behind for 400 ms, so one that backpressure would have saved is suspended. This was not measured.
