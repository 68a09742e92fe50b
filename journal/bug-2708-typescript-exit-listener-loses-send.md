# 2708: TypeScript exited with 0 after it had rejected the send of an exit listener

**Found by** the independent test of the libraries (a model).

**Cause.** The library's exit listener had already closed the connection and reported the failures. Node runs no promise handler after that.

**Fix.** From then on, each failed send is reported at once. It cannot be delivered, because Node copies the list of listeners before it calls them, so the library's cannot become the last.
The report now writes to descriptor 2, because `process.stderr.fd` is undefined in a worker thread.

**Tests.** The cases of `exit.test.ts` for a later exit listener and for a worker thread failed without the fix.

**Limit.** When the main thread exits, Node runs no code of a worker thread. The README states that.
