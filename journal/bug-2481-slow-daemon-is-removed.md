# 2481: copies of `Prepare` got a daemon with a slow CPU removed

**Found by** the seeds 8400007952 and 8400007072. In both, the clients of a daemon with a slow CPU got a notice, although the checker counts that daemon as having returned within `removal_timeout` (P10.2).

**Cause,** from the datagrams of the first seed. The daemon read 940 datagrams per second, and had just been promoted. A reformation began, and waited 100 ms longer for it to catch up.
Throughout that wait, the coordinator sent it 32 copies of `Prepare` every 3 ms, about 1,600 in all. The daemon read little else for 1.7 s, so it learned of its exclusion only after that seed's `removal_timeout` of 1.2 s. The checker was right, and the seed's stop signal played no part.

**Fix.** The copies keep packet loss from excluding a member, and no member is excluded during the reply delay. They now begin after it. A reformation without that delay is unchanged.

**What remains.** The ordinary wait still sends the copies, and so does its extension after a stall. That is about 550 datagrams on this path. The second seed already passed before the fix, and was not traced.

**Tests.** Both in `prepare_copies` fail without the fix. One is the first seed.
