# 4003: a non-voter kept a paused daemon in a replaced generation

**Found by** an independent test of the core (a model), with real daemons.

**Symptom.** One daemon paused while all others restarted and formed a new generation. Its client got `no_quorum` 8.7 s after the pause, against 0.1 s with every daemon in `hosts`.

**Cause.** The daemon waits for an answer from every daemon of its old generation, but `replacement_survey.rs` neither asked a non-voter nor recorded its reply. A leaf also knows few of their addresses, or none.

**Fix.** Once the replacement is proven, the daemon asks a replica of the other generation for the addresses of its non-voters, and queries those. A non-voter's reply ends the wait for that daemon, and does not count towards the majority.
The list has only non-voters that have already left, so those that wait together after a restart of the voters send each other no queries. The request is new in protocol version 9.

**What remains.** The daemon takes one list. A non-voter that is admitted later counts as silent, as every one does at version 8. So do all of them if no listed host is a replica.

**Tests.** `replaced_daemon_gives_its_notice_once_every_non_voter_has_replied` takes 7.8 s without the request. `replaced_daemon_waits_for_a_silent_non_voter` checks that it does not leave too early. With real daemons, `fixed_4003_non_voters_delay_new_generation.py` measures 0.6 s.
That script's set-up once saw no new generation of four daemons within 60 s, before the paused daemon continued. Its logs were lost, and 230 further set-ups succeeded.
