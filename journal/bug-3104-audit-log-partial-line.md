# 3104: after a full disk, the audit log never started again

**Found by** an independent test of the manual's programs (a model), on a full tmpfs.

| Symptom | Cause | Fix in the recipe |
| --- | --- | --- |
| Every start exited with 2, or the file kept an invalid line | `tac` joins an unterminated last line to the previous one, so the search found two cursors. Nothing removed that line | Truncate the partial line, whose message the replay then repeats |
| A start after a rotation skipped messages without a report | An empty file counted as the first start | Also read `audit.jsonl.1`, and fail if there are rotated files but no cursor |
| After `history_unavailable`, every start exited with 1 | The last cursor stayed the same | That line records the gap, so the next start uses `--oldest` |

The truncation would damage a line that a previous process is still writing, so the script first takes a lock, which `listen` inherits.

**Rejected.** Taking the first of the two cursors skips the truncated message. Searching every rotated file would truncate a compressed one. `--oldest` for a log without a cursor repeats the messages of a file that was moved away.

**Limit.** A log that is deleted, or moved to a name that does not start with `audit.jsonl`, cannot be told from a first start.

**Tests.** The `test_audit_log_` cases of `test_recipes.py`. Those for a partial line, a rotation, the lock and a gap fail with the earlier page.
