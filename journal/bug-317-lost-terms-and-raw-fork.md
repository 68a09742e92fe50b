# 317: a ring member's failure can end every term, and a raw `fork` hides an exit (open)

**Found by** a review of the journal and the measurements of 1f108d6 (a model).

**Symptom.** With 1,000 elections and a paused ring member, 3 of 5 runs lost terms. After a `fork` that runs no handler, views list a killed parent until its child exits.

**Cause.** The default lease tolerates a delay of 220 ms, and a member's failure under load delays messages by 260 to 420 ms. The child's copy keeps the socket open, and Linux has no close-on-fork flag.

**Fix.** None was built. A leader cannot tell a stalled ring from its own isolation, so only a longer lease helps. One that covers 420 ms delays a failover by over 0.5 s, and would differ from the default of 1f108d6's candidates (bug 308).
For the `fork`, the daemon could check at each heartbeat that the connecting process exists. That needs a capability, since other clients may pass their socket on.

**Test.** `test_default_lease_outlasts_a_member_failure_under_load` and `test_exit_disconnects_while_child_of_a_raw_fork_lives` are expected to fail.
