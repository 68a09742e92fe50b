# The duration of CI

## Problem

`.ci/run` took 26 minutes on 32 cores. Three builds with fat LTO had to end before any test began, and 485 seeds ran on three threads.

## Options

| Option | Result |
| --- | --- |
| One optimized build for the benchmarks, the package and the wheel, for which no test waits | Chosen. The tests begin after 118 s. The checks of `cargo run --release` and `cargo install --git` build without optimization |
| The seeds on all cores, and the slow ones beside the other tests | Chosen. The simulator's 789 tests take 264 s. Before, the three functions with seeds ran alone for the last minutes |
| The Python tests build with the features of `cargo test`, on 12 processes | Chosen. Their own selection of packages had compiled everything again, for 113 s on a busy machine. 796 tests now take 160 s |
| The `simulation` profile for the simulator's tests | Rejected. A sample took 12.9 instead of 14.5 s of CPU time, and the build 1,000 s more |
| Optimize the simulator | Not tried. Its profile is flat: no function of this project has over 6% |
| The simulator and the models with the idle scheduling policy, beside all other tests, from 16 cores | Chosen. The other tests mostly wait, and a waking daemon preempts such a thread at once. A smaller machine has no idle cores, and is more likely to have a CPU quota, which idle threads would use up |
| All test executables and pytest at once | Not tried. Unlike the simulator, their daemons would compete with the tests of processes for cores |

**Wrong guess.** The `dev` profile was taken for the cause of the simulator's 6,600 s of CPU time. It has `opt-level = 2` already.

## Result

Without the idle policy, a run with installed tools took 977 s: the builds and linters 118 s, the tests 681 s, the benchmarks 145 s and the installations 33 s. More tests then raised that to between 1,030 and 1,100 s.
With it, the builds and linters took 133 s and the tests 449 s, of which the simulator's ran for 326 s beside the others. Three simulations failed in that run, so it has no time for the later steps.
