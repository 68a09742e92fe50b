# 634: a daemon whose name resolved to a loopback address at its start never leaves it

**Open.** No fix was built.

**Found by** an independent test of the operator's tools (a model), with the script `loopback_record_is_never_left`.

**Symptom.** At the start, only Debian's line `127.0.1.1 NAME` resolved. The daemon stayed `searching` there after the real records had arrived, and after a reload.

**Cause.** The start refuses such an address only if some peer resolves to another kind. Later lookups accept only addresses that the present one can reach.

**Options, from reading.** A move would change the default `mtu`, which a running daemon cannot do. Failing the start is simple, but would also stop a cluster on loopback whose other names resolve later, which works today.

**Test.** `config::hosts::tests::start_fails_if_the_only_record_is_the_own_name_on_loopback`, which is expected to fail.
