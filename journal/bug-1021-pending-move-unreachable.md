# 1021: `hosts` reported a host with a pending move as unreachable

**Found by** an independent test of the operator's tools (a model), with the script `pending_move_reported_unreachable`.

**Symptom.** Hosts got new addresses and kept the old ones. `hosts` showed 20 of 21 as `unreachable`, and `clients --cluster` omitted them.

**Cause.** A survey goes to the configured address. The socket that the fix of [845](bug-845-renumbered-hosts.md) binds there discarded surveys, and the requester would have dropped an answer from the old address.

**Fix.** That socket passes surveys on. An answer is authentic and repeats the request's id and addressee, so it counts from any source.

**Cost.** None.

**Test.** `reloads::hosts_reaches_daemons_that_have_not_yet_moved_to_their_new_addresses`, which fails without the fix.
