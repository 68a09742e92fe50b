# 2482: a subscriber's join has no effect after a new generation (open)

**Found by** the seed 8400008603. Two of three hosts lose power and restart, and a one-way cut delays the next generation for 3 s. The checker then finds no view for one join of a resuming subscriber on a restarted daemon (P8.4).

**Cause.** Not traced. A cursor of the old generation should refuse that join with `history_unavailable`. Whether the client lacks that event, or the checker overlooks it, is unknown. No fix was tried. The seed is an expected failure in `open_bugs`.
