# 4724: an abort reason made TypeScript's `close` skip an unconfirmed send

**Found by** an independent test of the clients (a model), with real daemons.

**Symptom.** A resuming program cancelled a `flush` with the cause of `connection_lost` as the signal's reason. `close` then resolved at once, and an accepted send was never resent.

**Cause.** The channel classified a request's failure by the type of its error, so it took the reason for a report of the connection's end. `close` does not repeat such a report, and honored that rule even with `resume`.

**Fix.** A failure states whether it is a cancellation, which never counts as an end. The call rejects with the signal's reason, and a cancelled join no longer succeeds. With `resume`, `close` ignores the flag.

**Other libraries.** By reading, none has the mistake. Go returns `ctx.Err()` and never a context's cause. A Java interrupt and a Rust timeout carry no error of the application. Python sets the flag where it raises the connection's own error.

**Test.** `clients/typescript/test/cancellation.test.ts`, with and without `resume`. Only this runtime has an abort reason.
