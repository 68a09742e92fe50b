# 2700: TypeScript altered every message after a buffer's transfer

**Found by** the independent test of the libraries (a model).

**Symptom.** After `postMessage(payload, [payload.buffer])`, each later message had the sender, service and groups of that one, and its own envelope at the start of its payload.

**Cause.** The decoder cached the last envelope as a view of the payload's buffer. The transfer detached the buffer, and an envelope of 0 bytes is a prefix of every message.

**Fix.** The envelope is copied when it changes. A buffer that holds several events is marked as untransferable, so Node 20 copies it and later versions refuse the transfer. A large payload stays transferable.

**Test.** Both cases of `transfer.test.ts` failed without the fix. No other runtime can detach a buffer.
