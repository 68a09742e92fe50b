# 4321: a reload let a truncated file widen the socket's mode

**Found by** an independent test of the fix of [1025](bug-1025-file-cut-off-in-comments.md) (a model).

**Symptom.** A file that was cut off before `socket_mode = "0600"` was reloaded, and the next start accepted it.

**Cause.** A reload does not check that key, because it needs a restart, but recorded it as accepted.

**Fix.** A reload keeps the recorded mode. The same test noticed that a cut inside a comment such as `# endpoints` gave the line `# end`, which now needs its line break.

**Tests.** `reload_of_a_truncated_file_keeps_the_socket_mode_protected`, and `no_accepted_prefix_grants_more_access` for the comment.
