# 405: one host with an old file, or without DNS, blocked a cold start

**Found by** an independent test of the operator's tools and a design review (models), with the scripts `outdated_host_blocks_cold_start` and `host_without_dns_blocks_cold_start`.

**Symptom.** All hosts stayed `searching` for as long as that host ran.

**Cause.** Every refusal was a veto, also that of a host without a generation. An unresolved name counted as a differing address.

**Fix** (689d8fd). A refusal states in a suffix that its sender is searching, and is then no veto. A daemon whose verdict depends on unresolved names refuses nobody who has the same names.

**A wrong guess.** Not every searching host is outside a running cluster: see [680](bug-680-veto-between-generations.md). [726](bug-726-old-build-blocks-cold-start.md) is what remains.

**Cost.** Such a host can still delay the founding by up to 2 s.

**Tests.** `founding::searching_hosts_with_an_outdated_file_do_not_block_a_cold_start` and `host_without_resolved_names_refuses_nobody`.
