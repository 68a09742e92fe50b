# 4891: Rust's last cursor lags after a gap (open)

**Found by** the [record check](record-check.md), twice in one run with `--many-group-clients 2`.

**Symptom.** A subscription with over 1,024 targets got `HistoryUnavailable`, and then views before its `Progress`. `get_last_cursor` still returned the cursor from before the gap, instead of the last view's. By reading, a client that resumes from it gets the report again, so no loss is silent.

**Cause.** By reading, `awaits_replay` in `connection/receive.rs` holds the cursor until the first `Progress`, also after a gap.

**State.** No fix was attempted, and it has no test. One attempt with the Python library did not show it.

4926 is the same find by another test, with real daemons.
