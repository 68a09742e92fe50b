# 983: retired hosts founded a second cluster beside a host whose move was pending

**Found by** an independent test of the fix of [845](bug-845-renumbered-hosts.md) (a model), with the script `retired_hosts_miss_pending_host`.

**Symptom.** The only running host in two retired hosts' list had a new address. It refused both, and they still founded a cluster, without a notice.

**Cause.** It received at the new address and answered from the old one. A veto counted only from the address in `hosts`. Before the fix of 845 it did not answer at all.

**Fix.** A refusal is authentic and names its sender, so it vetoes from any address. The reply to a wrong key is not authentic, and now leaves from the socket that received the probe.

**Test.** `identity::host_with_a_pending_move_vetoes_retired_hosts`, which fails without the fix.
