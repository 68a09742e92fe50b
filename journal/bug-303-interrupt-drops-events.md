# 303: an exception from a signal handler dropped events, or broke the lock

**Found by** an independent test of the clients (a model), on 1f108d6, with the scripts `interrupted_receive_gap` and `interrupted_wait_lock`.

**Symptom.** About 6% of the interrupts in a Python receive lost up to 269 messages, and the connection continued. In a wait, 2 to 8% made another thread fail with `EBADF` or `release unlocked lock`.

**Cause.** A handler could run between the removal of the events and their return, and during the `acquire` after a wait.

**Fix** (e5aaabc). Only `with` takes the lock. Before it takes events or writes, a call registers a recovery, which ends the connection if the call ends with a foreign exception. Every later step first completes an interrupted recovery.

**Cost.** An interrupt of a busy receive usually ends the connection: 272 of 368 in one run. An event that has been returned is beyond the protection.

**Test.** The four `test_interrupt*` tests raise at each point of the library where Python can run a handler, and fail without the fix. Each script holds in 3 of 3 runs.

**Other variants.** The tests of receives and sends run with asyncio too. Rust has no such exception.
