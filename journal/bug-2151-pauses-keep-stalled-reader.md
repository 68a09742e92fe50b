# 2151: long pauses of its daemon kept a stalled reader

**Symptom.** With pauses of 5 s in every 7.2 s, a stalled reader is disconnected after 58 s. Version 0.2.0 needed 14 s.

**Cause.** The [rule](slow-reader-rule.md) counts only the daemon's running time as a wait, and the allowed lag is about 16 s.

**Attempt.** A pause counted as a wait if the reader took nothing from before it until 0.5 s after it. In the property test, that disconnected none of 3,000 faster readers.
But the reader is often paused together with its daemon, as in a virtual machine or under CPU starvation. In that model it disconnected 1 of 3,000, and the present rule none. A false disconnect is worse than a late one, so it was not kept.

**Second attempt.** With [excused bytes](excused-bytes.md), a reader that has read nothing since a burst had 5 s of the daemon's running time, however long the delay was.
That disconnected a reader that takes batches ([4922](bug-4922-batch-reader-evicted-after-pause.md)), so [the allowed lag applies again](allowed-lag-and-excused-bytes.md), and the bug is open.

**Test.** `stalled_reader_is_evicted_within_three_long_pauses_of_its_daemon` is an expected failure.
