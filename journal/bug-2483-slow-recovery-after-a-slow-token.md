# 2483: requests stay unordered after a slow link and a slow token (no longer seen)

**Found by** the seeds 8400001462, 8400003862 and 8400009878. Each gives one host a link of 6 to 10 MB/s and delays its tokens for seconds, beside other faults. Some request is still unordered 18 to 26 s after the faults end. The seed 8400011542 has the same symptom after 28 s, and its faults were not examined.

**Cause.** Not traced. It is the symptom of [2470](bug-2470-replay-on-long-paths.md), so sends that wait behind a long replay are the first guess. The runs end before the checker, so they do not show whether every message would arrive. No fix was tried. The first seed passes since the changes to the history's memory, verdicts and copies, and is in `seeds.rs`. Which of them has changed its course was not traced. Since [no request waits for a replay](replay-handover.md), 8400003862 and 8400011542 pass too.

**What remains.** In 8400009878 every request is now ordered in time, which supports the guess. That run still failed: eleven readers each replay about 20,000 messages of up to 24 kB, and three were still advancing after the recovery timeout of 23 s. That was the history's rate. Since the replays have become faster, that seed passes as well, so no known seed shows this bug. It has no test, because that run takes about a minute.
