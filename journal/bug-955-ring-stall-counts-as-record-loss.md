# 955: a daemon took the ring's stalls for the loss of its records

**Found by** the simulator, with the seeds 91002199 and 91018907 of [902](bug-902-failing-seeds.md).

**Symptom.** A daemon was suspended briefly, and returned. Repeated faults then kept the ring from ordering for `removal_timeout`. The daemon gave its clients `daemon_removed`, and discarded the accepted sends of a connection that had closed.

**Cause.** The rule of [409](bug-409-large-datagrams-lost.md) counted all time without an accepted record, as long as the upstream was heard now and then. The upstream had the records, and was waiting for the ring or for its lease.

**Fix.** The timer restarts once the upstream has acknowledged every record that existed at some earlier time, or as many as its window takes (`Origin::check_receipt`). A path that drops full datagrams never gets that far.
An empty queue alone would not do, because a daemon with steady sends and a long round trip never has one.

**Cost.** None is known. No format changes.

**Test.** `stalled_recovery::suspended_daemon_keeps_its_clients_while_the_ring_orders_no_record` fails without the fix, and has the default settings. Both seeds pass. It was not run on real processes.
