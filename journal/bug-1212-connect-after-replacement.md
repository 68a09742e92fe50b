# 1212: the guarantees omitted the limit of a `connect` on a replaced daemon

**Found by** an independent test of the core's fixes (a model), with the script `connect_after_replacement`.

**Symptom.** With one host down and a `removal_timeout` of 20 s, a new client got `no_quorum` after 9 s. A sentence of 91c0d2c said that it waits for the new generation.

**Cause.** The daemon waits for the silent host, which may still have messages for it, and holds a hello for at most 9 s.

**Fix.** Only that sentence changed. The behaviour is the open part of [417](bug-417-replaced-generation.md).
