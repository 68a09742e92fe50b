# 1160: recurring catch-ups kept a slow reader connected (partly open)

**Found by** reading (a model), during the fix of [1080](bug-1080-reported-delay-keeps-slow-reader.md). That entry has the symptom, the cause, the fix and its tests.

**Still open.** Since the fix of 1221, growth during a fault of the reader's own daemon does not count. If that daemon pauses or is suspended at least every 30 s, a slow reader stays until `receive_budget_bytes` is reached.
That follows from reading, and has no test.
