//! Selects the thread that seals and sends each batch of datagrams. See `journal/ring-member-threads.md`.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use super::Sender;
use super::fan_out::{FanOutThread, lock_sender};
use crate::admin::NetworkCounters;

/// A smaller stream batch costs the event loop less to send than to hand over.
pub(super) const MIN_FAN_OUT_BYTES: usize = 32 << 10;

pub struct Outbound {
    /// Sends on the event loop's thread.
    direct: Sender,
    /// It has its own encryption session, so that the threads share no counter.
    fan_out_sender: Arc<Mutex<Sender>>,
    is_fan_out_enabled: bool,
    /// Started by the first large batch.
    fan_out_thread: Option<FanOutThread>,
    /// The destination of the open batch, if the thread is to send it.
    fan_out_destination: Option<SocketAddr>,
    destination_count: usize,
    /// See [`ordercast_core::Output::get_pushed_bytes`].
    pub pushed_bytes: u64,
}

impl Outbound {
    pub fn new(create_sender: impl Fn() -> Sender) -> Self {
        Self {
            direct: create_sender(),
            fan_out_sender: Arc::new(Mutex::new(create_sender())),
            is_fan_out_enabled: false,
            fan_out_thread: None,
            fan_out_destination: None,
            destination_count: 0,
            pushed_bytes: 0,
        }
    }

    /// The thread inherits the caller's priority, so the caller enables it after it has raised that.
    pub fn set_fan_out_enabled(&mut self, is_enabled: bool) {
        (self.is_fan_out_enabled, self.fan_out_thread) = (is_enabled, None);
    }

    pub fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        (self.fan_out_destination, self.destination_count) = (None, destinations.len());
        self.direct.begin_datagrams(destinations);
    }

    pub fn begin_offload_probe(&mut self, destination: SocketAddr) {
        self.begin_datagrams(&[destination]);
        self.direct.mark_offload_probe();
    }

    /// Like [`Self::begin_datagrams`], for `byte_count` bytes of a stream. A small batch follows the large ones that
    /// still wait, because its receiver would take the gap for a loss.
    pub fn begin_stream_batch(&mut self, destination: SocketAddr, byte_count: usize) {
        self.destination_count = 1;
        let is_large = byte_count >= MIN_FAN_OUT_BYTES;
        if is_large && self.is_fan_out_enabled && self.fan_out_thread.is_none() {
            self.fan_out_thread = FanOutThread::spawn_thread(Arc::clone(&self.fan_out_sender))
                .inspect_err(|error| tracing::warn!(%error, "cannot start the fan-out thread"))
                .ok();
            self.is_fan_out_enabled = self.fan_out_thread.is_some();
        }
        if self.fan_out_thread.as_mut().is_some_and(|thread| is_large || thread.is_busy()) {
            self.fan_out_destination = Some(destination);
        } else {
            self.begin_datagrams(&[destination]);
        }
    }

    pub fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        self.pushed_bytes += ((header.len() + body.len()) * self.destination_count) as u64;
        match (self.fan_out_destination, &mut self.fan_out_thread) {
            (Some(destination), Some(thread)) => thread.push_datagram(destination, header, body),
            _ => self.direct.push_datagram(header, body),
        }
    }

    pub fn flush_datagrams(&mut self) {
        self.direct.flush_datagrams();
        self.fan_out_thread.iter_mut().for_each(FanOutThread::submit_job);
    }

    pub fn is_offload_allowed(&self) -> bool {
        self.direct.is_offload_allowed
    }

    pub fn set_offload_allowed(&mut self, is_allowed: bool) {
        self.update_senders(|sender| sender.is_offload_allowed = is_allowed);
    }

    pub fn update_senders(&mut self, mut update: impl FnMut(&mut Sender)) {
        update(&mut self.direct);
        update(&mut lock_sender(&self.fan_out_sender));
    }

    /// Returns the counters of both threads. It can wait for one job of the fan-out thread.
    pub fn get_counters(&self) -> [NetworkCounters; 2] {
        [self.direct.counters.clone(), lock_sender(&self.fan_out_sender).counters.clone()]
    }

    #[cfg(test)]
    pub fn is_using_gso(&self) -> bool {
        self.direct.is_using_gso()
    }

    #[cfg(test)]
    pub fn count_fan_out_datagrams(&self) -> u64 {
        lock_sender(&self.fan_out_sender).counters.sent_datagram_count
    }
}
