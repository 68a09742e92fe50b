# 801: a stop confirmed a safe message that other daemons lacked

**Found by** an independent test of the core (a model), on c696bf0, with the script `stop_confirms_unstable_safe_message`.

**Symptom.** The ring crashed when a safe message's release had reached only the sender's daemon, which then got SIGTERM. `flush` succeeded and the daemon exited with 0, but no member got the message.

**Cause.** The fix of [109](bug-109-survivors-differ.md) withholds a confirmation until every active daemon has acknowledged it. A stop did not count withheld requests, and confirmed them all at its end.

**Fix.** A stopping daemon has drained only once it has confirmed every request. Otherwise its clients get `no_quorum`, and it exits with 1.

**Cost.** A stop can take one more round of acknowledgements.

**Test.** `ring_handover::stop_confirms_no_safe_message_that_an_active_daemon_has_not_acknowledged` fails without the fix. Its first version blocked the other daemon's stream, so the message was never released, and it passed without the fix. The script held in 3 of 3 runs.
