# 511: a stalled or full standard error hung or aborted a command

**Found by** an independent test of the operator's tools (a model), with the script `failed_stop_hangs_on_log_pipe`.

**Symptom.** A daemon whose stop had discarded requests never exited while the log's reader had stalled. `send` aborted, and sent nothing, if its warning could not be written.

**Cause.** The final error was written without a timeout, and `eprintln!` panics at an error.

**Fix** (3911ad6). The command's errors and warnings go through `write_diagnostic`, which writes from a thread, ignores errors, and waits for at most 2 s.

**Cost.** A reader that stalls for over 2 s can miss the message. The exit code still reports the failure.

**Tests.** `standard_error::failed_command_exits_although_nobody_reads_standard_error` and `send_succeeds_although_its_warning_cannot_be_written`.
