# 1380: the packaging check compiled another commit's sources

**Found by** CI on 5809159, which passed in a checkout at another path.

**Symptom.** `cargo package` could not verify the client library: `ordercast-wire` seemed to lack a constant that it has.

**Cause.** Cargo serves unpublished dependencies from a registry in the target directory. It unpacks them into `CARGO_HOME`, keyed by that path and their version, and never again. So a new clone at an earlier clone's path got the earlier sources.

**Fix.** The check has a new target directory in each run. It costs one more build of the library's dependencies if the checkout is not clean.

**Test.** `.ci/run check_packaging` on 1d8108a and then on 5809159, in one directory, fails without the fix and passes with it. That sequence is not part of CI.
