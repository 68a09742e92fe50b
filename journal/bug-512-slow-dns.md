# 512: a slow name server prevented the start

**Found by** a design review with a test on real processes (a model), with the script `slow_dns_prevents_start`.

**Symptom.** With 400 names and one of two name servers down, the start took 125 s, beyond systemd's 90 s, and `reload` failed after 60 s.

**Cause.** 16 threads resolved all names, at 5 s each, without a deadline.

**Fix** (3911ad6). While names wait, the number of threads doubles every 250 ms, up to 256. After 15 s the remaining names count as unresolved, and the background resolver takes them. The daemon's own name goes first, because a start needs it.

A deadline alone would have left 350 of 400 names unresolved, and so no majority to found a cluster with. A lookup can outlast the deadline, so those threads block all signals: one of them could otherwise receive SIGTERM and end the process without a graceful stop.

**Cost.** A burst of up to 256 concurrent lookups while the name server is slow.

**Tests.** `config::addresses::tests::lookups_that_never_end_fail_at_the_timeout_and_spare_literal_addresses` and `slow_lookups_do_not_wait_for_each_other`.
