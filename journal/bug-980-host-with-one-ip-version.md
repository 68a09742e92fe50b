# 980: a host with one IP version could not restart after a change to another host

**Found by** an independent test of the fix of [513](bug-513-ip-version-from-dns.md) (a model), with the script `single_stack_host_fails_to_start`. It was a regression of dd3df3f.

**Symptom.** A cluster used IPv6, and one host had only that. Another host lost its IPv6 record, and the first one then failed at every start.

**Cause.** The counts of the two versions were equal, which selects IPv4. A start failed for lack of that version before it asked any peer.

**Fix.** A host that lacks the selected version uses its own, if over half as many hosts have it. Below that, the clear error remains.

**Test.** `config::hosts::tests::host_starts_with_its_only_ip_version_if_most_hosts_have_that`, which fails without the fix.
