# 4484: restarts within one replay fill a resuming worker's buffer (partly fixed)

**Found by** an independent test of the [receive window](receive-window.md) (a model).

**Symptom.** A resuming worker flushed after each job of a replay of 45 MB. After the second restart of its daemon, it got `ReceiveBufferFull`.

**Cause.** Each flush reads what precedes its credit, so the worker had a whole window of 9.5 MiB from each connection. The library keeps those events, up to 21 MiB.

**Fix.** During a replay, the window is 1.5 MiB. The daemon paces those events, so the larger window protected no reader there.

**What remains.** No message is lost in either case.

- Each crash still adds that much, so about 14 of them reach the bound if the worker takes nearly nothing meanwhile.
- A graceful stop that ends the quorum [drains](replay-drain.md) the replay, and a request must read all of that before the next connection. With over 21 MiB left, that gives the error.

**Rejected.** A window that starts at minus the kept bytes would add nothing for each crash, but needs a signed WINDOW and bookkeeping in five libraries. Discarding the kept events could turn a harmless error into an expired cursor.

**Test.** `window_of_a_replay_excludes_the_receive_limit`. With real daemons and five crashes, the worker completed. Before, it failed after the third.
`tests/open_bugs/bug_4484_drained_replay_fills_read_ahead.py` is the expected failure for the stop, and `tests/open_bugs/bug_4484_crashes_in_replay_fill_read_ahead.py` for the crashes.
