# 2364: suspended holders left a gap in the history

**Symptom.** After a pause or a partition of 0.6 s that included a whole holder group, every replay across that moment ended with `lost`, whatever its groups, until those positions expired. No live delivery was affected.

**Cause.** A holder appends a payload to its shard when it applies the message's item, which gives the position. A suspended holder becomes a leaf without applying the last entries. It kept those payloads for fetches, but never learned their positions.
So each suspension or demotion cost one copy of the messages in flight, and that of all their holders together cost every copy.

| Fix | Verdict |
| --- | --- |
| The replacements of a former holder append what they copy | Not built. They copy only what some daemon still needs |
| The extra replicas append their copies | Not built. They are in no list of holders, so two of them would both add the message's link. It also takes 40% more memory |
| The ring members index every message for `removal_timeout`, and a former holder reads its part | Not built. It is about 9 MB/s on each member |
| **The same, but a message leaves the index once all of its holders have reported a later checkpoint** | Chosen. The digests' reports are in the log anyway, every 50 ms, and prove what a replica has applied. So the index has about 0.2 s of messages, and those of the former holders |

The former holder cannot tell when the last descriptor that lists it is ordered, because it has no sequencer. So it asks until its payloads are freed: 100 small requests for each demotion.
It stores only spans that end at a message. Empty spans would add it to the sources of every round.

**Wrong guess.** The index was first swept at each checkpoint. The reports follow their checkpoint, so a quiet cluster kept its last messages.

**Tests.** `history_survives_a_pause_of_a_whole_holder_group`, and `history_survives_repeated_suspensions_of_all_holders_and_a_rolling_restart`.
