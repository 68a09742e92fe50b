# 4320, 4324, 4323, 4343: a failure during an upgrade raised the version, or left no cluster

**Found by** an independent test of the upgrade from 0.3.0 (a model). [The founder's choice of the version](protocol-version-9.md) had caused the first two.

**Symptoms.**

- 4320: an upgraded majority crashed, and founded a generation at version 9 within a second. The hosts of 0.3.0 were still in the lost generation, and so had not probed. They were refused from then on.
- 4324: a founder that had restarted raised the version, so no host could roll back.
- 4323: two of five hosts had reloaded `protocol_version = 9`, and two had not. After a crash of all, those four founded nothing.
- 4343: after a loss of the ring, daemons with equal files logged that their versions differed.

**Cause.** Only the founder's own process remembered the last version. Founding votes also needed equal versions in the files.

**Fix.** Each daemon keeps its last version in a state file, and states it in its probes. Daemons that support each other's version can found together.

**Wrong guess.** That every running host of 0.3.0 would be heard before a founding. It is only while it searches.

**Tests.** `restart_of_all_daemons_keeps_the_version`, `founder_keeps_the_last_version_of_its_voters` and `cold_start_in_the_middle_of_a_raise_founds_a_cluster`.
