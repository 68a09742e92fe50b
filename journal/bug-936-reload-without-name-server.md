# 936: without a name server, a reload failed and then took effect

**Found by** an independent test of the operator's tools (a model), on 246f59e, with the script `reload_without_name_server`.

**Symptom.** Three name servers were silent, and the file had `previous_hosts`. `ordercast reload` failed after 60 s, and the daemon applied the file after 113 s.

**Cause.** Each list had its own timeout of 60 s, and a reload waited for the daemon's own name, which only a start needs. A non-voter's own lookup had no timeout at all.

**Fix.** All names of a file share one pass, with one lookup for each address as written. A reload gives it 15 s.

**Cost.** If each lookup takes over 15 s, a host that a reload adds has no address until a background round resolves it.

**Test.** `network_changes::reload_succeeds_although_no_lookup_ends`, which fails without the fix. The script held in its one run.
