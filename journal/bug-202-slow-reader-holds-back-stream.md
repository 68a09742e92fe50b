# 202: one slow reader with a large event held back its daemon's stream

**Found by** an independent test of client connections (a model), on 1f108d6.

**Symptom.** One stalled socket reader with an unread event over 32 KiB got its leaf suspended, and twelve got it removed.

**Cause.** The copy backlog was the size of all shared frames, and was `Full` for each frame to a socket near its limit, even if that socket was full. The leaf then handled one item per wake-up.

**Fix.** A connection is either *blocked*, when only its reader can make space, or not. A frame is *pending* while it has a recipient that has not been blocked since its delivery, and only pending frames form the copy backlog.
The stop of the stream near a client's limit is gone. It protected a fast reader from the daemon's own delay, which an allowance on that reader's limit now does. The node is polled at once when copies end a `Full` backlog.

**Cost.** A stalled reader can exceed its limit by the frames that were pending when its output filled. It is then evicted at the next growth by its limit, or after 5 s.

**Tests.** Without the fix, `frames_for_a_stalled_reader_never_hold_back_the_stream` saw `High`, and `frames_that_wait_for_the_daemon_hold_back_the_stream_and_evict_nobody` saw `Full` after one message.

**Runs.** On cd8798c, each reproducer held in 3 of 3 runs.
