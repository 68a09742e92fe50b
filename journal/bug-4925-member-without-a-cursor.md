# 4925: a reader from the oldest position was a member before it had a cursor

**Found by** an independent check of the record (a model), and then reproduced with real daemons. 0.3.0 has it too, for a reader that also sends.

**Symptom.** Paused holders kept a replay from the oldest position without a page. A peer saw the reader's join, and sent. The reader's daemon crashed, and its next connection got neither that message nor `history_unavailable`, after a new generation, a later loss or an expiry.

**Cause.** The join was ordered at once, but the first cursor came with the first page. Without a cursor, a library asks for the oldest position again, for which nothing is a gap.

**Fix.** The daemon orders such a join only after the first page or gap, which also protects the libraries of 0.3.0. [4941](bug-4941-oldest-start-omits-own-message.md) is the case of the reader's own sends.

**Rejected.** A library continues after position 0 of that generation: it would report `expired`, and replay nothing, whenever the history has ever been trimmed.

**Cost.** That connection's requests wait for the search of the oldest position. If the ring is lost meanwhile, the reader gets `slow_reader`, as in [2906](bug-2906-ring-loss-abandons-replay.md). A loss of history during that wait ends the replay ([5030](bug-5030-loss-before-the-first-page.md)).

**Open.** A stop of its daemon still orders the join without a page, and so do a subscription with repeated leaves, and requests behind it while the daemon's send buffer is nearly full.

**Tests.** `reader_from_the_oldest_position_joins_only_with_its_first_page` fails without the fix. The tester's script can no longer prepare its state. `drain_outlasts_the_cut_in_the_next_generation` needs a reader that has joined without a page, and now starts that from a cursor.
