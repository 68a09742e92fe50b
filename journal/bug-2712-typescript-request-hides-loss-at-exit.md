# 2712: an unawaited TypeScript call hid a lost send at the exit

**Found by** the independent test of the libraries (a model).

**Symptom.** After its daemon's crash, a program called `leave` and `process.exit(0)`. It printed nothing, and exited with 0.

**Cause.** The rejection of `leave` counted as the report of the loss, although no handler could run. `flush` and `receive` did the same.

**Fix.** The end counts as reported one microtask later, just before the handlers run. An exit also reports a flush's denial, an unknown outcome and a `connection_lost` with unknown sends that no handler can have seen.

**Test.** Five of the six cases of `exit.test.ts` with an unawaited call failed without the fix. A reconnecting `leave` never rejects for the end.
