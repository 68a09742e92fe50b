# 514: the documents contradicted each other

**Found by** an independent reading of the documents against each other (a model), which listed 15 contradictions.

**Cause.** Summaries in the README and the changelog had dropped the conditions of the guarantees, or kept statements that later changes had outdated. The log printed causes with Rust's `Debug`, as `GracefulStop`, while the manual and `status` say `graceful_stop`.

**Fix.** The log uses the names of `status` (3911ad6). The texts now say what the product does about denials, the retention limit, the order of members, the time until a silent daemon is reported, reconnection, slow members, the limit of a rotation, the plaintext reply, upgrades, the stall of a reformation, and clocks (6183c70). Where a weaker text described a bug, such as a restored or diverged daemon, that bug has its own entry.

**Cost.** Filters on the log's causes need the new spelling. The changelog says so.

**Test.** `standard_error::log_spells_causes_as_status_does`. The texts have none.
