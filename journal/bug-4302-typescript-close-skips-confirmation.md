# 4302: TypeScript's `close` and exit reported no loss after a reconnection

**Found by** the independent test of the changed libraries (a model).

**Symptom.** A send was rejected with `NotConnectedError` in the tick in which a `receive` opened the next connection. A later `close` or exit then waited for no confirmation, and succeeded although a message was lost.

**Cause.** The fix of 2712 marks the end as reported in a microtask. That ran after the new connection had cleared the mark.

**Fix.** The microtask sets the mark only if no connection has opened since the rejection.

**Test.** `reported-end.test.ts` failed without the fix. The other libraries set the mark within the call.
