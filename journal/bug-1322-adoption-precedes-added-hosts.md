# 1322: one failure before the start of an added host disconnected every client (partly open)

**Found by** an independent test of the operator's tools (a model), as a lead. Another showed it with the script `crash_before_added_hosts_start`. It was a regression of 80f9cb0.

**Symptom.** Three hosts reload a list of four or five. One crashes, and the added hosts start a second later. Every client got `no_quorum`, although a majority of both lists ran. Without a failure, nobody is disconnected.

**Cause.** The cluster adopted the list at once, with a bare majority of it. After the crash, no majority could [witness the admissions](bug-101-replaced-generation-revives.md).

**Fix.** A daemon marks its proposal as deferred while an added host is not active, and the quorum tolerates fewer failures under the new list. The sequencer adopts no list while an active daemon's proposal is deferred.
The mark ends at most 10 s after every active daemon has the list. It cannot let two parts order, because it only delays the adoption.

| Rejected option | Reason |
| --- | --- |
| Wait for the added hosts without a limit | 1f108d6 documents the adoption without them. A script that starts them only after `ordercast wait` would fail, as would `maintenance::hosts_are_retired_and_added_by_reload` |
| Wait only if the new list would tolerate no failure | That was the first version. The script still failed with the loss of a rack of 4, during the replacement of 7 of 21 hosts |
| Hold the proposal back instead of marking it | `wait` would succeed on a host that has missed its reload |
| Let a majority of the old list witness the added hosts | The crashed host and the added ones can be a majority of the new list, and may have ordered in a generation of their own |

**What remains.** A failure more than 10 s after the last reload, and before the start, still ends the generation. That is the limit of [740](bug-740-restart-ends-generation.md).

**Cost.** `wait` takes 10 s longer if it precedes the start of such a host. One byte in the proposal, in protocol version 7.

**Tests.** `host_changes::crash_between_a_reload_and_the_start_of_the_added_hosts_disconnects_nobody` fails without the fix. `crash_before_a_late_start_of_the_added_host_disconnects_nobody` is the expected failure.

**Script runs.** Each of its three cases held in 3 of 3. The fix caused [1412](bug-1412-deferral-counts-crashed-hosts.md) and [1413](bug-1413-starts-postpone-adoption.md).
