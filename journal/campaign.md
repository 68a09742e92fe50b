# The long campaign

## Problem

`.ci/campaign` had never run whole. For each mutation it compiled the workspace again, and ran modules of tests until one failed. The simulator's tests take about two core-hours, and so did each survivor.

## Mutations

| Option | Result |
| --- | --- |
| `tests.txt` lists the tests of each patch, and each job keeps its sources between patches | Chosen. All 147 take about 210 core-minutes. It also shows a directed test that passes without its rule |
| Search all tests after the listed ones have passed | Only with `--all-tests`, for its cost |

The first lists came from the tests' names, and detected 120 of 146 patches. Wider lists, one new test and the quick seeds raised that to 135 of 147. `skipped-payload` had applied at a wrong line, and no longer compiled.

The other 12 survived their listed tests and the quick seeds. Each [now has a test that fails](surviving-mutations.md).

**Mistakes.** The new test seemed to detect its patch, but also failed without it: it had expected 40 payloads, and the intake's window takes 27. The script does not run the unchanged sources, so `./run-tests` must pass first.
And ending a job during its build left an incremental cache that no longer linked.

## Seeds

11,920 seeds on earlier commits had five failures: two of [2470](bug-2470-replay-on-long-paths.md), [2471](bug-2471-history-reads-under-loss.md), [2472](bug-2472-resumed-ring-ends-its-successor.md), and [a wrong check](changed-fault-tests.md#a-power-loss-at-a-rings-decision).

## Result on e6d4c50c

The seeds start at 7,300,000,000. None showed a loss, a gap, a duplicate or a wrong order.

| Part | Result | Core-minutes |
| --- | --- | --- |
| 20,000 general seeds | 2 failed: [2473](bug-2473-slow-upstream-evicts-a-subscriber.md), and the remainder of 2470 | 210 |
| 5,000 with `--operations`, and 2,000 each with `--ring-loss` and `--non-voters` | Passed | About 100 |
| The larger models and the slow simulations | Passed | 45 |
| The fuzz targets, for 120 s each | Passed: 7.4 million inputs of `frames`, 195,000 of `queue`, and only 6,500 of `datagrams` | 15 |
| Mutations | 135 of 147 detected | 210 |

After the fix of [2363](bug-2363-oldest-omits-silent-holders.md), about 11,500 further general seeds from 8,400,000,000 had seven failures: two of [2481](bug-2481-slow-daemon-is-removed.md), one of [2482](bug-2482-subscriber-join-has-no-effect.md) and four of [2483](bug-2483-slow-recovery-after-a-slow-token.md). The first six also fail without that fix, and the last was not tried.
