# 4362: concurrent stops under packet loss abandoned their history

**Found by** the independent test of the history (a model). At 5 to 7% loss, six followers stopped at once. Up to five exited after 1.5 s of their 20 s without a copy, and a replay ended with `lost`.

**Cause.** All preferred the leaf that had just restarted. Its downloads share one window, which the loss keeps small, and it serves the first ones first. It still answered each offer, so no sender tried another target, and a pass ends after 1 s without progress.

**Fix.** A sender withdraws the offers of its last copies if nothing has been read for `HISTORY_OFFER_TIMEOUT`, and their target lists other senders. From then on it prefers the targets with the fewest senders. The withdrawal counts as progress, so a sender with only one target waits for its turn.

A read of the target that has timed out also goes last ([bug 4364](bug-4364-lossy-holder-slows-every-replay.md)). One sender can still take 12 of its 16 downloads, and all share one window.

**Cost.** Such a stop can take its whole limit, twice `removal_timeout`, and can copy to a daemon that a rolling restart has yet to pass. A stop without a stall is unchanged.

**Test.** `history_copies::concurrent_stops_keep_the_history_under_loss`.
