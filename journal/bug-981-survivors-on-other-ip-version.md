# 981: daemons that had once been admitted never found the cluster on the other IP version

**Found by** an independent test of the fix of [513](bug-513-ip-version-from-dns.md) (a model), with the script `survivors_keep_other_ip_version`.

**Symptom.** The records had come to select IPv4, while the cluster ran on IPv6. A majority crashed and returned on IPv4. The survivors stayed `searching`, and if too few hosts returned, so did all.

**Cause.** The check ended at the first admission, used the records of the start, and ignored peers that were searching.

**Fix.** A daemon checks whenever it searches, with the current file and records. It also yields to searching peers, if the records select their version.

**Rejected.** Exiting whenever the records select the other version would stop a daemon that is merely cut off from a running cluster.

**Cost.** A searching daemon looks up its own name every 5 to 40 s. If it has both versions, it looks up all names too.

**Test.** `network_changes::survivor_exits_once_the_restarted_hosts_use_the_other_ip_version`, which fails without the fix.
