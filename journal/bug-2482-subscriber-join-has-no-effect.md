# 2482: a subscriber's join seemed to have no effect after a new generation

**Found by** the seed 8400008603. The checker found no view for one join of a resuming subscriber on a restarted daemon (P8.4).

**Cause.** A defect of the checker. The SUBSCRIBE of `subscriber3` lists `g0` twice, and its daemon is at the seed's `max_membership_count` of 368. The daemon removes repeated targets, and refuses the group once. The checker recorded two joins, of which the refusal removed one.

**Wrong guess.** The cursor of the old generation was suspected. It only ends the replay, and the trace shows the live events after that.

**Fix.** The checker records each group of a SUBSCRIBE once. The product has not changed.

**Tests.** The checker's `one_refusal_answers_a_repeated_group`, which also requires that an unanswered join is still rejected, and the seed in `seeds.rs`.
