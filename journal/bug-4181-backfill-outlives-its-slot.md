# 4181: a false `lost` after removed holders return

**Found by** the history seed 1582, as `FalseGap`. Four daemons are cut off and removed, and return with their stores. Replays across that time then end with `lost`, although running daemons store every message. No release had this: it came with the store that outlives its incarnation.

**Cause.** The store kept its backfill, which names the former slot. Another returning daemon got that slot, so the ring members answered with the positions of the new owner's messages, and only with those that they still kept.
The new incarnation happened to hold one of those payloads. It stored a segment of the foreign shard, whose span covered three messages that it lacked. Each round that read this segment was incomplete. The chain of links prevented a silent gap.

**Fix.** The end of an incarnation cancels the backfill. The next one has none of its payloads, so nothing is lost.

**Test.** `seeds::returning_holder_backfills_no_shard_of_its_former_slot` runs the seed, which fails without the fix. No scripted test exists.
