//! Defers the terminating signals until the current write has ended. Their default action would truncate a line.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use nix::sys::signal::{SigSet, Signal, raise};

use crate::init_process::TERMINATING_SIGNALS;

/// After this time a signal interrupts the write, so that it also ends a process whose output has stalled.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// Call it before any other thread starts, so that all of them inherit the signal mask.
pub fn defer_signals_during_writes() -> io::Result<()> {
    let signals = SigSet::from_iter(TERMINATING_SIGNALS);
    signals.thread_block()?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        // An iteration ends only if its signal is ignored, as under `nohup`.
        while let Ok(signal) = signals.wait() {
            raise_between_writes(signals, signal);
        }
    })?;
    Ok(())
}

fn raise_between_writes(signals: SigSet, signal: Signal) {
    let raise_signal = move || _ = signals.thread_unblock().and_then(|()| raise(signal));
    let (sender, receiver) = mpsc::sync_channel(1);
    _ = thread::Builder::new().spawn(move || {
        // `write_output` holds this lock for a whole batch of lines.
        let _output = io::stdout().lock();
        raise_signal();
        sender.send(())
    });
    if receiver.recv_timeout(WRITE_TIMEOUT).is_err() {
        raise_signal();
        _ = receiver.recv();
        _ = signals.thread_block();
    }
}
