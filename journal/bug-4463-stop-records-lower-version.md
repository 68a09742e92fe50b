# 4463: a graceful stop recorded version 8 in a cluster of version 9

**Found by** a second independent test of the fixes (a model). The [fix of 4320](bug-4320-restart-raises-version.md) had caused it.

**Symptom.** The hosts of a new cluster without `protocol_version` stopped in turn, and restarted. The cluster then ran version 8, without the fixes of version 9.

**Cause.** The node took its version while it counted as available. In the poll that ends a stop that flag is still set, but the effective settings are already the proposed ones.

**Fix.** It takes the version only while it is in a generation with a quorum.

**Test.** `graceful_stops_of_all_daemons_keep_the_highest_version` fails without the fix.
