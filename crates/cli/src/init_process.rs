//! Running as process 1 of a PID namespace, for which the kernel omits each signal's default action.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use nix::sys::signal::Signal;

pub const TERMINATING_SIGNALS: [Signal; 4] = [Signal::SIGHUP, Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTERM];

/// Makes the terminating signals end process 1, with the status that a shell would report. A blocked one stays pending.
pub fn restore_default_signal_actions() -> io::Result<()> {
    if std::process::id() == 1 {
        for signal in TERMINATING_SIGNALS.map(|signal| signal as i32) {
            signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, Arc::new(AtomicBool::new(true)))?;
        }
    }
    Ok(())
}
