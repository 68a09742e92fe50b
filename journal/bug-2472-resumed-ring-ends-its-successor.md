# 2472: a resumed ring ended the generation that had replaced it

**Found by** the seed 5100013075 of `campaign --operations`.

**Symptom.** The ring pauses, and the other hosts found a new generation. When the ring resumes, the new generation can end, and all of its clients get `no_quorum`. No message is lost without that notice.

**Cause.** A leader probes its absent hosts for a [rival generation](bug-117-overlapping-lists-and-clones.md#after-the-partition). It took its quorum from the sequencer's table, which a pause does not change.
With equal lists the random generation ids decide, so the outdated one won half of the time. That needs a host that is absent from the old generation, and a probe before the old one learns of its replacement.

**Fix.** A leader probes only while its quorum lease is unexpired.

**Rejected on paper.** Ignoring a rival with an equal list would leave the same case for an outdated generation with a longer one.

**Test.** `rival_generations::ring_that_resumes_without_a_lease_does_not_end_the_generation_that_has_replaced_it` fails without the fix, with its 16th seed.
