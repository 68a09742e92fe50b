//! Notifications to the service manager.

use std::ffi::OsStr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, io, thread};

use sd_notify::NotifyState;

const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Does nothing unless systemd has started the process.
pub fn notify_systemd(states: &[NotifyState<'_>]) {
    if let Some(Err(error)) = env::var_os("NOTIFY_SOCKET").map(|path| send_states(&path, states)) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}

/// `sd_notify::notify` does not accept an abstract address, which starts with `@`.
fn send_states(path: &OsStr, states: &[NotifyState<'_>]) -> io::Result<usize> {
    let address = match path.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(path)?,
    };
    let text = String::from_iter(states.iter().map(|state| format!("{state}\n")));
    UnixDatagram::unbound()?.send_to_addr(text.as_bytes(), &address)
}

/// A notification blocks while systemd's socket is full, which must not prevent the stop.
pub fn notify_stopping() {
    let (sender, receiver) = mpsc::sync_channel(1);
    _ = thread::Builder::new().name("notify".to_owned()).spawn(move || {
        notify_systemd(&[NotifyState::Stopping]);
        _ = sender.send(());
    });
    _ = receiver.recv_timeout(NOTIFICATION_TIMEOUT);
}
