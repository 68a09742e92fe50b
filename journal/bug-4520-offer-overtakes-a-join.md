# 4520: after an offer, a tail omitted a member and reached a client that had left

**Found by** an independent test of the core (a model), with real daemons. The [offers of safe payloads](safe-offers.md) had caused it.

**Symptom.** A leaf's stream was lost for 60 ms, while one of its clients joined a group and another left it. A third client got both views, and then sent a safe message, which an offer released. After a partition or the crash of all replicas, the client that had left got that message in its tail, and the one that had joined did not.

**Cause.** A tail selects its recipients by the groups at the end of the stream. A payload in the stream had implied every earlier view, and an offered one did not.

**Fix.** The daemon knows which of its clients' changes are unconfirmed. It stores an offer only up to the first message to such a group, and nothing of it while a subscription is unconfirmed.

**Not built.** A refusal during any unconfirmed change is simpler. But a daemon of `torvane.toml` has 7.5 changes per second, so by calculation that would refuse most offers to a stream that is 0.1 s late.

**Open rest,** by reading as in 0.3.0. A join or leave can be ordered between a payload and its release, or before a payload that a survivor has to fetch. If the stream ends before that view, the tail follows the client's own last view, and not the other members'. `tail_reaches_a_member_whose_daemon_lacks_its_join_view` is the expected failure.

**Attempt at the rest: a release waits for the joiner's daemon.** The sequencer released no message while a join or leave of one of its groups was unacknowledged by that client's daemon. Each change restarts that wait, and releases are in one order, so a group with frequent changes stops all safe messages.
In the host model, with 100 hosts, 40,000 sends/s, `--few-groups` and 3,000 changes per second, the safe median and p99 rose from 69 and 103 ms to 1,384 and 1,711 ms, and the agreed p99 from 60 to 1,451 ms. The ordered rate fell below the offered one. It was undone.

**Why no other fix is left.** The daemon has the same inputs whether the change was ordered before the release or after it, if only crashed daemons knew that. So either the release waits for the change's acknowledgement, as above, or the change waits for the release.
The latter would make a join, and the agreed messages behind it, wait for any silent leaf, which the guarantees exclude. Counting every pending join as ordered would deliver messages from before a join.
The affected client has no view of its own change, so its events are consistent with its own views.

**Test.** `payload_overtakes_no_join_of_its_own_group` fails without the fix.
