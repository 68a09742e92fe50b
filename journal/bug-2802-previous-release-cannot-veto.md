# 2802, 2803: daemons of 0.2.0 and 0.3.0 could not veto or refuse each other

**Found by** an independent test of the operator's tools (a model), with the executable of 0.2.0.

**Symptom.** Two retired hosts of one release founded a second cluster beside a running one of the other, and confirmed safe messages there (2802). A host that had missed the upgrade searched for ever, and neither side logged why (2803).

**Cause.** Version 8 inserted `ended_process_id` into the middle of `Probe`, against rule 4 of the protocol's versions, and the fixture was rewritten with it. Neither release decodes the other's probe.

**Fix.** This build decodes both layouts. It sends the earlier one too, to hosts that stay silent in a founder's or a voter's survey, and to one random host per round once its search has lasted 12 rounds. A receiver of this build ignores that copy.

| Rejected | Problem |
| --- | --- |
| Restore the layout of version 7, as the find proposed | 0.3.0 is released too, and would then be the one without a veto |
| One datagram that both decode | After `process_id`, one expects the tag of an `Option` and the other a digest's varint |
| Always send both | Each rolling upgrade would raise `malformed_datagrams_total` on the hosts of 0.3.0 |

**Cost.** A survey sends twice as many probes to silent hosts. A host of 0.3.0 that answers late counts the copies as malformed. 0.2.0 and 0.3.0 themselves still cannot veto each other.

**Tests.** `fixtures::released_handshakes` has the bytes that each release's own build wrote, and no command rewrites them. Without the fix, its three tests fail.
