# 4584: a stalled drain delays a client's notice

**Found by** the simulator's default campaign, in seeds 4046400032, 4046400044, 8000046412059 and 8000046416046. The first two pass at f3dab886, which has no [drain](replay-drain.md).

**Symptom.** A replaying client gets `slow_reader` 3.2 to 4.7 s after its daemon has left a lost generation. These runs have a `removal_timeout` of 1 to 1.4 s, so that is later than twice that timeout after the fault, and the checker reports P6.4.

**Cause.** A drain that delivers nothing ends after `TAIL_WAIT`, however short `removal_timeout` is. Why these drains stall was not traced. [Bug 4583](bug-4583-cursor-beyond-a-lost-stream.md) was one such stall, and these seeds fail with and without its fix.

**Fix.** The timeout is at most `removal_timeout`, like that of a tail.

**Cost.** With a `removal_timeout` below 3 s, a drain outlasts only a correspondingly shorter silence of its sources.

**Test.** `late_exits::stalled_drain_delays_no_notice_beyond_twice_removal_timeout`.
