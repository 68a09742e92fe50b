# 3206: a client can stall its daemon through its backlog file (open)

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** A client extended the file that it had got with `daemon_removed` to 4 GiB, and closed it. Its daemon stalled for 0.5 s, and was suspended. No library does that.

**Cause.** The file has no seals, unlike the queue files. The daemon keeps a descriptor of it, and frees its pages on the event loop.

**Proposed fix,** not attempted. Add `F_SEAL_GROW` and `F_SEAL_SEAL` before the file is passed.

**Test.** `tests/open_bugs/bug_3206_backlog_file_is_not_sealed.py` is an expected failure. It checks that the file cannot grow, which needs no timing.
