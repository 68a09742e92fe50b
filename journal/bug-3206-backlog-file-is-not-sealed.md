# 3206: a client could stall its daemon through its backlog file

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** A client extended the file that it had got with `daemon_removed` to 4 GiB, and closed it. Its daemon stalled for 0.5 s, and was suspended. No library does that.

**Cause.** The file had no seals, unlike the queue files. The daemon keeps a descriptor of it, and frees its pages on the event loop.

**Fix.** The daemon adds `F_SEAL_GROW` and `F_SEAL_SEAL` before it passes the file. Its other files in memory already had both.

**Test.** `client_cannot_add_pages_or_seals_to_a_filled_file`, and `tests/open_bugs/fixed_3206_backlog_file_is_not_sealed.py`.
