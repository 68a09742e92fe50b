# 4923: larger messages behind a burst disconnected a fast reader

**Found by** an independent test of the rule for slow readers (a model). No release has it.

**Symptom.** A reader took 1,300 messages per second of any size, and its group had at most 1,100. It got `slow_reader` when messages of 100 kB followed 3 s after a pause of 5 s.

**Cause.** The excuse was the size of the burst. But the later messages wait behind the burst too, and can have any size.

**Fix.** [The allowed lag applies again](allowed-lag-and-excused-bytes.md), besides the excused bytes.

**Test.** `larger_messages_behind_a_burst_evict_no_fast_reader` and the property test `faster_reader_is_never_disconnected_when_its_events_grow` fail without the fix.
