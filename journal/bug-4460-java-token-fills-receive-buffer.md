# 4460: in Java, repeated calls of `getFencingToken` behind a burst made a request fail

**Found by** a second independent test of the fixes (a model). It does not occur at 19671fec.

**Symptom.** 10 MB of messages waited for a leader, which checked its token 300 times without receiving. Its next `send` and `flush` failed with `ReceiveBufferFullException`. No message was lost. With one check, both succeeded.

**Cause.** Since the [fix of 4022](bug-4022-token-outlasts-daemon.md), `Channel.hasHangup` writes a FLUSH and polls the socket while the I/O thread does not read, so each check reads up to 96 KiB into the half of the limit that waiting calls need.

**Fix.** None of its own. The test had a library from before the [receive window](receive-window.md), which bounds what those polls can read. With that, its script held in 3 of 3 runs.

**Test.** None in the repository.
