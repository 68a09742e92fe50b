# 2506: one pause caused three reformations in a rack without a spare host

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** With racks of 3, 4 and 5 hosts, each of 6 pauses of a ring member in the smallest rack caused three reformations, against the promised two. Nothing was lost.

**Cause.** The replacement comes from another rack, which leaves 2, 4 and 3 members. That ring still survives any rack, but `improves_complete_ring` evened it out when the paused host returned.

**Fix.** A daemon that has lost a role in its present incarnation joins a complete ring only if some domain has half of the ring, or three members more than its own. Followers already moved at that difference. A new or restarted daemon still evens the ring out.
`failure_count` would not do as the condition: it decays, so the third reformation would follow after two minutes.

**Cost.** The ring can stay uneven by two members, so it may survive a domain's failure with one spare member fewer. If the replacement gives one domain half of the ring, the paused host's return still causes a third reformation.

**Test.** `zone_restart::pause_of_a_member_in_a_rack_without_a_spare_host_causes_two_reformations`.
