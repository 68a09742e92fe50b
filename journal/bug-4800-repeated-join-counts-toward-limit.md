# 4800: a repeated join counted toward `max_membership_count`

**Found by** an independent review of the code (a model), by reading.

**Symptom.** While one client's repeated joins of its own group were unordered, as during an outage, other clients got `membership_limit` below the limit.

**Cause.** The daemon counted every unordered join as a future membership.

**Fix.** A JOIN or a target of a SUBSCRIBE counts only if the connection would otherwise not be a member.

**Test.** `repeated_joins_refuse_no_other_join`.
