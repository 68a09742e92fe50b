# 1211: a daemon of a replaced generation does not restore the next one's quorum (open)

**Found by** an independent test of the fix of [417](bug-417-replaced-generation.md) (a model), with the script `replaced_daemon_misses_quorum`. It also fails on 1d8108a.

**Symptom.** One of three hosts pauses, while the others crash and found a new generation. One of those stops before the pause ends. The third host's clients get `no_quorum`, although two hosts run.

**Cause.** No majority answers the resumed daemon, so it stays in its generation for `removal_timeout`.

**Why an earlier exit would not help.** A new daemon counts only once a majority has [witnessed its admission](bug-101-replaced-generation-revives.md), and none is left. This is the limit of [740](bug-740-restart-ends-generation.md).
In seed 97000784 on 1d8108a, the late daemon was admitted 6.5 s before the notices, and restored no quorum.
A fix needs a proof that the daemon's previous generation is the earlier one. None was tried.

**Test.** The expected failure `generation_continuity::daemon_of_a_replaced_generation_restores_the_quorum_of_the_next`.
