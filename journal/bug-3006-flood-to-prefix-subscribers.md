# 3006: the flood control does not count prefix subscribers (open)

**Found by** an independent test at the system's limits (a model), with real daemons.

**Symptom.** One daemon had 500 prefix subscribers and one member of a group, which a client flooded for 10 s. That host's other clients waited for up to 60 s. With 2,000 subscribers the daemon was removed for `retention_limit`, and on a ring member all safe messages waited for 15 s.

**Cause.** A group's size is the number of its members, so the sender's windows and the pacing treat the message as one delivery. The daemon's eviction charges a message to the prefixes only if it has no local member.

**Proposed fix,** not attempted. Announce a prefix with many subscribers on one daemon like a large group, and divide a message's work between its members and its subscribers.

**Test.** `tests/open_bugs/bug_3006_flood_to_prefix_subscribers.py` is an expected failure.
