# 306: a later leader got a lower fencing token

**Found by** independent tests of the known bugs and of earlier leads (models), on 1f108d6, with the scripts `falling_fencing_token` and `rejoined_election_lowers_token`.

**Symptom.** After a leader whose clock was 5 s ahead, a new candidate's token was lower by 4.5 million.

**Cause.** A new candidate had only its wall clock, and `leave_election` forgot the tokens received.

**Fix.** The libraries keep their highest token across leaves (e5aaabc). A claim is a safe message, whose token the sequencer passes to every daemon. Each daemon states its tokens at its next admission, so they outlast a generation.
The candidate's daemon raises the token in a claim above those that it knows, but only on a connection with the capability `claims`. So no plain payload changes, and the lease message keeps its encoding.

**Rejected.** A generation's base plus the position would fall behind the tokens of 1f108d6. A first version kept one token for all elections, so one wrong clock raised the tokens of every election, which a full stop then lowered. The eight highest are now separate.

**Cost.** A claim waits for every active daemon (see bug 714), and adds one item for each. A request for admission grows by up to about 110 bytes.

**Second fix.** The argument for the rest assumed that no state can outlast a daemon's process. Only a disk is excluded, so a daemon whose socket is on a tmpfs keeps its tokens in `SOCKET_PATH.tokens` (`event_loop/token_file.rs`).
It writes the file in each iteration that raises a token.

**Third fix.** On another file system that file would persist state on a disk, and could stall the event loop at each claim. There `SOCKET_PATH.tokens` is now a symbolic link to a file with a random name in `/dev/shm`.
A name derived from the socket's path was rejected: another user could create it first, and a new cluster in a recreated directory would inherit old leases. The daemon uses only a target that has its prefix and belongs to its user.
The cost is one page in `/dev/shm` for each deleted socket directory whose cluster had an election, until a reboot.

**Damaged file.** A review (a model) found that the file's values had no bound. A token near 2<sup>63</sup> would have spread to every daemon, and made each later claim invalid. A file with a token, a lease or a size that no claims can produce is now ignored with a warning.

**Fourth fix.** The write followed the node's poll, but the sender flushes 128 KiB at once. So a leaf with a large upload acknowledged a claim first, and a crash could lose the token of a started term.
With a delay of 1 s injected into that leaf's `rename`, 8 of 11 claims were delivered before its file had them. Ring members and an idle leaf did not show it.
The node now reports each change, and the daemon writes the file before its next datagram. No claim then preceded the file of an active leaf. The cost is one branch for each datagram.

**Remaining.** Every founder has missed the claim or lost its file, as in a reboot. Those daemons are in the same state as if the term had never existed, and a candidate that has received no token has only its clock. So no fix is possible without a disk.

**Test.** `test_daemons_remember_the_token_of_a_candidate_whose_clock_is_ahead`, `test_received_token_outlasts_a_leave_and_a_restart_of_the_cluster` and `full_table_covers_every_claim_and_keeps_an_outlier_separate`. The first two fail without the fix.
`test_token_rises_although_every_founder_has_restarted` covers the second and third fixes, and is an expected failure without the files. `file_with_a_value_beyond_its_limit_is_ignored` covers a damaged file.
That test fails without the check of the limits, and `link_to_another_file_is_replaced_without_a_write_to_that_file` without the check of the name. `fencing_tokens_are_stored_before_the_next_datagram` fails without the fourth fix.

**Runs.** With the fix of bug 822, `rejoined_election_lowers_token` held in 3 of 3 runs with each example. `falling_fencing_token` held in 4 runs. In a fifth, its first candidate exited with status 1 under `faketime`, before any token was compared. The script discards that error's text, so the cause is unknown.

**Compatibility.** The 265 conformance tests of 1f108d6 pass with its libraries and the new daemon. With the new libraries and the daemon of 1f108d6, 357 of the new tests pass.
Of the 13 that fail, 11 test the daemon's part of bugs 306, 317 and 822. The other two crash one of two remaining ring members, after which that daemon orders nothing for 60 s.

**Side effect.** The two bytes in a request for admission changed the simulator's timing, and both tests of 120 partitions failed until 9448b62 fixed bug 418. Before that fix, five of six seeds failed with and without this change.

**Final fix.** Tokens no longer depend on a candidate's clock, so a reboot loses nothing that matters: see [`fencing-tokens.md`](fencing-tokens.md).

**Open.** Tokens still fall if most clocks were ahead before a majority's reboot. `tests/open_bugs/bug_306_token_falls_after_reboot.py` is the expected failure.

**The proof** was [checked again](vm-generation.md#the-other-proofs).
