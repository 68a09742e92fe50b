# 2481: a suspended daemon with a slow CPU is removed (open)

**Found by** the seeds 8400007952 and 8400007072. In both, the clients of a daemon with a slow CPU get a notice, although the checker counts that daemon as having returned within `removal_timeout` (P10.2).

In the first, the daemon is excluded from the ring, gets a stop signal, and is removed after that seed's 1.2 s. Its clients get `no_quorum`.

**Cause.** Not traced, so the checker could also be wrong about the return. No fix was tried. The first seed is an expected failure in `open_bugs`.
