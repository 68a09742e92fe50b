# 1522: a follower with a slow downlink was removed after its demotion

**Found by** an independent test of the operator's tools (a model), with the script `demoted_follower_is_removed`.

**Symptom.** A follower's downlink dropped to 1 or 2 Mbit/s during a burst of 2.5 MB for its client. It was demoted, got almost no message, and was removed after 10 s. A leaf on the same link caught up. 1f108d6 has the bug too.

**Cause.** The payload links stay open after a demotion, so that a former holder can answer fetches. They also kept filling its downlink, which left no room for its stream:

- Every replica kept sending and retransmitting its queued backups and pushes, up to 4 MiB each.
- The follower learned of its demotion up to a second late. Meanwhile it fetched the payloads that it lacked, and the replicas queued those too.

**Fix** (`payload/links.rs`).

- A replica that has unacknowledged data for a demoted peer replaces that link by an empty one with a higher number. It answers a datagram of the previous link with a heartbeat, at most twice a second, so that the peer replaces it too.
- A replica ignores the fetches of a peer whose term has ended.

A replaced link cannot cause a false acknowledgement of a backup: a batch and its request are queued together, and each acknowledgement names one batch.

**Wrong guess.** The queued data was taken for the whole cause. With the first change alone, 10 of 24 simulated seeds still failed, and with both none did.

**Cost.** The replacement also discards what the demoted peer had queued on that link, and any fetch in flight. Those payloads are fetched again after a timeout.

**Test.** `slow_links::follower_with_a_slow_downlink_receives_a_burst_as_a_leaf`.

**Script runs.** With 8 hosts at 1 Mbit/s it held in 3 of 3 runs, and was broken in one on eb12b56. With 22 hosts at 2 Mbit/s it held in one run.
