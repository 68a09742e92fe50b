# 2707: `ordercast_close` panicked in a child of `fork`

**Found by** the independent test of the libraries (a model).

**Cause.** If another thread was within a call at the fork, the child inherited the held lock and the flag that marks a panic. It examined both before it had checked the owner.

**Fix.** The owner's token is outside the lock, and every call checks it first, also the getters. A child's `close` leaks a state that was locked, because it can be inconsistent. The fork handler has already replaced its socket.

**Test.** `child_closes_a_connection_that_another_thread_had_locked_at_the_fork` failed without the fix. Python has `test_python_fork.py`, and the other runtimes do not continue after a fork.
