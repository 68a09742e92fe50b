# 4301: an interrupt in one Python thread duplicated another thread's send

**Found by** the independent test of the changed libraries (a model).

**Symptom.** A signal handler raised exceptions in `receive` while another thread sent messages of 1 MB with `resume`. About 1 in 70 exceptions duplicated a send.

**Cause.** Any call can write the rest of another call's frame. Since the fix of 2703, a send enters the send log at its last byte. An exception between that write and the bookkeeping
hid a complete frame, so the sender started again. Without `resume`, its `send` failed although the message was delivered, or raised `IndexError`. The released build had that too.
A resent message had the same window: it stayed among the unsent ones, and was resent a second time.

**Fix.** `list.extend(map(socket.send, ...))` makes the write and the store of its result one call of C code, in which no handler runs. The recovery therefore knows whether the frame is complete,
and then repeats the bookkeeping, which is idempotent. Only the later writes of a partly written frame take this path.
A resend enters the log before its write, so the OUTCOME decides after an exception.

**Rejected.** Leaving every interrupted frame to the OUTCOME, as the finder proposed, works only with `resume`.

**The interrupted call's own send.** In the same test, 77 of 830 sends that an exception had ended were delivered once. That breaks no promise: the request is sent completely or not at all,
and no error of the library has reported a failure. It cannot be prevented either, because a handler can run after the last byte, even after the return. The manual now says so.
An incomplete frame is in no log, and the daemon discards it, so those frames were complete.

**Tests.** `test_python_interrupted_writes.py` raises an exception at each function entry and after each C call of a `receive` that completes a frame, with and without `resume`, and after a resend. All three cases failed without the fix.
