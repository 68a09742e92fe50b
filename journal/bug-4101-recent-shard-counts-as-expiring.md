# 4101 (also 4181), 4102: an inventory hid stored messages

**Found by** the simulator's random generator for the history, in 4 of 400 seeds (4101), and by reading their inventories (4102).

**Symptom.** After graceful stops had filled a store with copies, a replay from the oldest position silently omitted seconds of stored messages.

**Cause.** A nearly full store announced the oldest eighth of *each shard* as expiring, and a replay starts after the latest of those. For a shard that had just become busy, that was nearly the present (4101).
Those inventories also showed that a handover to full stores scatters a shard. An inventory listed only 32 spans of each, so the older copies could never be read (4102). No run has shown that loss.

**Fix.** The eighth is that of all segments by age, which is the order of their eviction. An inventory lists up to 1,024 spans of a shard.

**Wrong guess.** That the search stopped refining too early. Correcting that changed which seeds failed, but not their number.

**Cost.** The inventory of a scattered shard can take about ten datagrams.

**Tests.** `recent_shard_of_a_full_store_is_not_about_to_expire` and `inventory_lists_every_span_of_a_scattered_shard`.
