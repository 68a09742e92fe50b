# 1211: a daemon of a replaced generation did not restore the next one's quorum (partly open)

**Found by** an independent test of the fix of [417](bug-417-replaced-generation.md) (a model), with the script `replaced_daemon_misses_quorum`. It also fails on 1d8108a.

**Symptom.** One of three hosts pauses, while the others crash and found a new generation. One of those stops before the pause ends. The third host's clients got `no_quorum`, although two hosts ran.

**Cause.** No majority answered the resumed daemon, so it stayed in its generation for `removal_timeout`.
An earlier exit alone does not help: a new daemon counts only once a majority has [witnessed its admission](bug-101-replaced-generation-revives.md), and none is left.

**Fix.** Two daemons can now order their generations. Once every active daemon has consumed an item after the first quorum and the last admission, the sequencer sends them the set of their hosts, if those are a quorum.
These *witnessed hosts* were all in the generation at one time. Let A be in generation G, and let B reply from H to a query that follows A's last item:

1. B is in A's set, so it was in G after G's first quorum and after A's admission. Its present incarnation began later.
2. B is in its own set, so a majority was in H at one time after that. G can never order again, and H's proof of continuity covers that time.
3. A has been only in G since then, so it cannot have helped a third generation to order.

A therefore treats B's witnessed hosts as departed, and leaves by the rules of 417. It joins H like a restarted daemon with its file, and counts after the usual wait of one lease. The steps use no clock.

| The reply proves nothing if | Reason |
| --- | --- |
| The two generations have different host lists | Their majorities need not overlap |
| B's `hosts` has mostly other addresses | It belongs to another cluster with equal names |
| B's incarnation is the older one by the clocks, or B has witnessed A's host | B was restored from a memory snapshot, or two processes have its name |

A restore that passes the last check can make A give the earlier generation a quorum. That is the limit of [862](bug-862-restored-leaf-revives-generation.md).

**What remains.** A has no proof if it has witnessed none of H's remaining hosts. With hosts A, B and C, let C found G with A and H with B, and reboot in between. A and B have the same state for both orders, so only clocks could tell, and a pause that they omit would revive the earlier generation.
A also has none if it has restarted, or has left G by its own timeout, before a reply. It is then a host without a file, as in [740](bug-740-restart-ends-generation.md).
If a host of G is silent and was not witnessed in H, A [waits for it](bug-1210-replaced-daemon-abandons-catch-up.md) for at least 2 s, in which H's timeout can expire.

**Cost.** One item for every daemon after each series of admissions, with at most one bit for each host. A reply from another generation has up to about 400 more bytes with 400 hosts. Both change protocol version 7.

**Tests.** In `generation_continuity`:

- `daemon_of_a_replaced_generation_restores_the_quorum_of_the_next` was the expected failure. It now also has a partition, and requires a confirmation.
- `members_or_leaves_of_a_replaced_generation_restore_the_quorum_of_the_next` has two such daemons.
- `daemon_of_a_later_generation_restores_no_quorum_of_the_replaced_one` has a working ring in both generations.
- `replies_from_a_replaced_generation_end_no_later_one`, `reply_of_a_restored_daemon_ends_no_later_generation` and `cluster_identity::daemon_that_reaches_only_a_younger_cluster_with_equal_names_keeps_its_generation` check the opposite error. Each fails without the checks that concern it.
- `daemon_of_a_replaced_generation_restores_the_quorum_beside_a_host_that_it_has_not_witnessed` is the expected failure.

**A replaced check.** The new item shifts the simulated schedules. The expected failure `senders_to_a_dense_group_get_regular_confirmations` then measured 67 ms, and bounded the stall of its [open bug](bug-1131-costs-exceed-earlier-test-limits.md) by 60 ms.
Of 8 other seeds, one had about 70 ms both with and without the item, so that bound depended on the seed. It now applies to the median of three seeds, and 80 ms to each. The required 40 ms apply to all three.

**Script runs.** It held in 3 of 3.
