# 1621: a follower with a slow uplink was removed after its suspension

**Found by** an independent test of the core (a model), with the script `demoted_follower_with_slow_uplink`. It is [1522](bug-1522-demoted-follower-is-removed.md) in the other direction.

**Symptom.** A follower's uplink dropped to 1 Mbit/s while its client sent 2 MB. It was suspended, and removed after 10 s with its accepted sends. A leaf on that link delivered them. 1f108d6 has the bug too.

**Cause,** from the link's bytes by destination and from reading. A leaf's first upstream detects a slow link, and each later stream inherits that. A follower's stream is local, so it had measured nothing, and its backups had already filled the queue.
It then changed its upstream before any answer could report the slow link, and sent each one a full first window.

**Fix** (`participant.rs`). A replica that gets a remote upstream while it is suspended and has 64 KiB of unordered requests treats its uplink as slow, as after such a report.

**Cost.** After a mere pause, such a replica's upload starts with a window of 8 instead of 64 KiB. If its next upstreams fail too, it can wait up to 2.5 s longer for another.

**Test.** `slow_links::follower_with_a_slow_uplink_sends_a_burst_as_a_leaf`. Three of its eight seeds fail without the fix.

**Script runs.** It held in 3 of 3 runs with 8 hosts.
