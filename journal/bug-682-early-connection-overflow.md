# 682: one overflow ended all early connections of a generation (open for non-voters)

**Found by** an independent test of the fix of [102](bug-102-direct-message-before-admission.md) (a model).

**Symptom.** After direct messages to 16,384 absent daemon names, each connection that preceded its daemon's admission got `daemon_removed`, for the rest of the generation.

**Cause.** The table had dropped a recipient, and one flag then stood for every name.

**Fix.** Names in `hosts` are recorded beyond the limit, so the flag applies only to other names.

**What remains.** Early clients of a non-voter still get the notice. Clearing the flag needs a bound on the age of connections in positions, and the sequencer has no clock. An ordered record for that was not built. A later WELCOME removes early connections altogether, but was [not kept](bug-681-direct-message-across-generations.md).

**Cost.** Up to one more entry for each listed host.

**Tests.** `early_connections::tests::full_table_still_names_every_recipient`, and the expected failure `overflow_does_not_affect_an_unaddressed_non_voter`.
