# 2364: suspended holders leave a gap in the history

**Open.** `history_survives_a_pause_of_a_whole_holder_group` is its expected failure.

**Symptom.** After a pause or a partition of 0.6 s that includes a whole holder group, every replay across that moment ends with `lost`, whatever its groups, until those positions expire. No live delivery is affected.

**Cause, by reading.** A holder appends a payload to its shard when it applies the message's item, which gives the position. A suspended holder becomes a leaf without applying the last entries. It keeps those payloads for fetches, but never learns their positions.
So each suspension or demotion costs one copy of the messages in flight, and that of all their holders together costs every copy.

| Fix, not built | Problem |
| --- | --- |
| The replacements of a former holder append what they copy | They copy only what some daemon still needs |
| The extra replicas append their copies | They are in no list of holders, so two of them would both add the message's link. It also takes 40% more memory |
| The ring members keep each recent message's position, id and holders, and a former holder reads those for its slot | It seems complete. It needs a further kind of read, and an index of about 9 MB/s on each member |
