# 4520: after an offer, a tail omitted a member and reached a client that had left

**Found by** an independent test of the core (a model), with real daemons. The [offers of safe payloads](safe-offers.md) had caused it.

**Symptom.** A leaf's stream was lost for 60 ms, while one of its clients joined a group and another left it. A third client got both views, and then sent a safe message, which an offer released. After a partition or the crash of all replicas, the client that had left got that message in its tail, and the one that had joined did not.

**Cause.** A tail selects its recipients by the groups at the end of the stream. A payload in the stream had implied every earlier view, and an offered one did not.

**Fix.** The daemon knows which of its clients' changes are unconfirmed. It stores an offer only up to the first message to such a group, and nothing of it while a subscription is unconfirmed.

**Not built.** A refusal during any unconfirmed change is simpler. But a daemon of `torvane.toml` has 7.5 changes per second, so by calculation that would refuse most offers to a stream that is 0.1 s late.

**Open rest,** by reading as in 0.3.0. A join or leave can be ordered between a payload and its release, or before a payload that a survivor has to fetch. If the stream ends before that view, the tail follows the client's own last view, and not the other members'. `tail_reaches_a_member_whose_daemon_lacks_its_join_view` is the expected failure.

**Test.** `payload_overtakes_no_join_of_its_own_group` fails without the fix.
