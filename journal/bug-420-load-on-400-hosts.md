# 420: 400 separate hosts accept only 90% of the load

**Open.** No fix was tried after 1f108d6.

**Found by** `ordercast bench workloads/torvane.toml` on 400 hosts of 2 cores, at 4a8bb5d (`four-hundred-hosts.md`).

**Symptom.** The cluster accepted 135,000 of 150,000 sends per second, at a median latency of 250 ms. The order and completeness of those runs were not checked.

**Cause.** Unknown. An untested guess is that one stalled host's backlog stops every intake.

**Earlier attempts.** Neither 130 replicas nor fewer leaves for the relays raised the rate.

**Test.** None. A test with real daemons would need 400 hosts, and would assert a rate in wall-clock time.
No simulation was tried. While the cause is unknown, one would have to assume the hosts' stalls and CPU costs, so its failure would show those assumptions instead of this bug.
