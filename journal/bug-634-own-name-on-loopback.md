# 634: a daemon whose name resolved to a loopback address at its start never left it

**Found by** an independent test of the operator's tools (a model), with the script `loopback_record_is_never_left`.

**Symptom.** At the start, only Debian's line `127.0.1.1 NAME` resolved. The daemon stayed `searching` there after the real records had arrived, and after a reload.

**Cause.** The start refuses such an address only if some peer resolves to another kind. Later lookups accept only addresses that the present one can reach.

**Rejected.** A move would change the default `mtu`, which a running daemon cannot do. Failing the start would also stop a cluster on loopback whose other names resolve later. The first expected-failure test demanded that failure, and was replaced for this reason.

**Fix.** A daemon that searches at a loopback address stops with a failure once a lookup gives another kind of address. Its next start then selects the real address, or names the line in `/etc/hosts` as the cause.

**Cost.** Clients that are already connected get a notice. Without a supervisor, the daemon stays down.

**Test.** `network_changes::daemon_on_a_loopback_record_exits_once_another_kind_of_address_resolves`, which fails without the fix. The script was not rerun, because it was lost.
