# 4461, 4462: a crash beside hosts of 0.3.0 can change the protocol version

**Found by** a second independent test of the fixes (a model). They remain of [4320](bug-4320-restart-raises-version.md).

**Symptoms.**

- 4461: 5 of 9 hosts had the new binary installed, but still ran 0.3.0. They crashed, and restarted after 1 s. The 4 running hosts of 0.3.0 were refused with `unsupported_version` from then on. That did not occur with delays of 0.5 s and 2 s, or with 3, 5, 7, 11 and 21 hosts.
- 4461: 3 of 5 hosts were upgraded, and one already had `protocol_version = 9`. After their crash, the other two were refused as well.
- 4462: 4 of 5 hosts ran a new cluster at version 9 without that key, and refused the fifth, of 0.3.0. After a crash of the four, the version was 8. It stayed 8 once all had the new build.

**Causes.** A process of 0.3.0 writes no state file with its version, and the hosts that are still in the lost generation have not probed. A founder's own `protocol_version` took precedence over its voters' last version. The state file is only an upper limit, so a refused host can lower the version.

**Fix of 4461.** Every process writes the state file at its start. A generation file without it thus comes from 0.3.0, and implies version 8. A `protocol_version` raises only what its own daemon allows, and the founder takes the lowest version that it has heard.

**Tests.** `first_restart_with_this_build_keeps_the_version` and `key_of_the_founder_alone_does_not_raise_the_version` fail without the fix. Both reproductions with the binary of 0.3.0 hold in 3 of 3 runs. The test of 4463 required an absent state file, and now requires version 9 in it.

**Fix of 4462.** See [4702](bug-4702-minority-lowers-version.md).

**Also seen.** In 200 random losses of the ring with mixed builds, 7 had differing tails, all at version 8: five without a majority, one with a paused non-voter, and one with stopping daemons. They resemble the limits of that version, but were neither traced nor run on 19671fec.
