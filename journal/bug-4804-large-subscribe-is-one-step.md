# 4804: a daemon accepts a SUBSCRIBE in one iteration (open)

**Found by** the [benchmark of the limits](limits-benchmark.md).

**Symptom.** A SUBSCRIBE of 1 MiB can have 209,000 groups of 3 bytes. On a busy machine it took 186 ms of one iteration, which can get its daemon suspended. With a replay of 70,000 groups of 12 bytes, the development build took 72 ms.

**Cause.** Only the records of a SUBSCRIBE are ordered in steps. Its daemon first puts every name into two tables, and for a replay into two more. Cache misses take most of the time.

**Attempt.** The tables now get their capacity at once, and one more table is gone. That halved the time without a replay, and was kept. With a replay, the development build still took 170 ms.

**Proposed fix,** not attempted. Accept the targets in steps, while the connection's later requests wait. A disconnect or a stop between two steps must then complete the request. Start the replay in steps too.

**Test.** `tests/open_bugs/bug_4804_large_subscribe_is_one_step.py` is an expected failure.
