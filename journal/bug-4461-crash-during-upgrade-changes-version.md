# 4461, 4462: a crash beside hosts of 0.3.0 can change the protocol version (open)

**Found by** a second independent test of the fixes (a model). They remain of [4320](bug-4320-restart-raises-version.md).

**Symptoms.**

- 4461: 5 of 9 hosts had the new binary installed, but still ran 0.3.0. They crashed, and restarted after 1 s. The 4 running hosts of 0.3.0 were refused with `unsupported_version` from then on. That did not occur with delays of 0.5 s and 2 s, or with 3, 5, 7, 11 and 21 hosts.
- 4461: 3 of 5 hosts were upgraded, and one already had `protocol_version = 9`. After their crash, the other two were refused as well.
- 4462: 4 of 5 hosts ran a new cluster at version 9 without that key, and refused the fifth, of 0.3.0. After a crash of the four, the version was 8. It stayed 8 once all had the new build.

**Causes, by reading.** A process of 0.3.0 writes no state file with its version, and the hosts that are still in the lost generation have not probed. A founder's own `protocol_version` takes precedence over its last version. The state file is only an upper limit, so a refused host can lower the version.

**Untried fixes.** The generation file of 0.3.0 could imply version 8. A founder's key could raise the version only as far as its voters allow.

**Also seen.** In 200 random losses of the ring with mixed builds, 7 had differing tails, all at version 8: five without a majority, one with a paused non-voter, and one with stopping daemons. They resemble the limits of that version, but were neither traced nor run on 19671fec.

**Test.** None in the repository, because the reproductions need the binary of 0.3.0.
