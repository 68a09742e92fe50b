//! Standard output, and the formats that several subcommands share.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
pub use ordercast_daemon::admin::VariantName;
use serde::Serialize;
use tabwriter::TabWriter;

const DIAGNOSTIC_TIMEOUT: Duration = Duration::from_secs(2);

/// The reader of standard output has exited, as `head` does. The process then ends without a message.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Writes `bytes` to standard output and flushes it.
pub fn write_output(bytes: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let mut output = io::stdout().lock();
    match output.write_all(bytes.as_ref()).and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Writes one line to standard error. It gives up after `DIAGNOSTIC_TIMEOUT` or an error, so that a closed, full or
/// stalled standard error changes neither what the command does nor its exit code.
pub fn write_diagnostic(line: String) {
    let (sender, receiver) = mpsc::sync_channel(1);
    _ = thread::Builder::new().spawn(move || sender.send(writeln!(io::stderr(), "{line}").is_ok()));
    _ = receiver.recv_timeout(DIAGNOSTIC_TIMEOUT);
}

/// Detects a closed pipe without writing to it.
pub fn check_output_open() -> Result<(), OutputClosed> {
    // With no requested event, poll reports only POLLERR, POLLHUP and POLLNVAL.
    match poll(&mut [PollFd::new(io::stdout().as_fd(), PollFlags::empty())], PollTimeout::ZERO) {
        Ok(1..) => Err(OutputClosed),
        _ => Ok(()),
    }
}

/// Writes `value` as one line of JSON.
pub fn write_json(value: &impl Serialize) -> anyhow::Result<()> {
    write_output(serde_json::to_string(value)? + "\n")
}

/// Writes `lines` with their tab-separated columns aligned.
pub fn write_table(lines: impl IntoIterator<Item = String>) -> anyhow::Result<()> {
    let mut table = TabWriter::new(Vec::new());
    for line in lines {
        writeln!(table, "{line}")?;
    }
    write_output(table.into_inner()?)
}

/// Formats a duration in whole seconds, such as `3m 20s`.
pub fn format_age(age_ms: u64) -> impl Display {
    humantime::format_duration(Duration::from_secs(age_ms / 1000))
}
