//! Selects the thread that sends each batch.

use std::sync::{Arc, Mutex};

use ordercast_core::Batch;

use super::Sender;
use super::fan_out::{FanOutThread, lock_sender};

pub struct Outbound {
    /// Sends on the event loop's thread.
    pub direct: Sender,
    /// It has its own encryption session, so that the threads share no counter.
    fan_out_sender: Arc<Mutex<Sender>>,
    /// Started by the first large batch.
    fan_out_thread: Option<FanOutThread>,
}

impl Outbound {
    pub fn new(create_sender: impl Fn() -> Sender) -> Self {
        Self { direct: create_sender(), fan_out_sender: Arc::new(Mutex::new(create_sender())), fan_out_thread: None }
    }

    /// A small batch follows the large ones that are still waiting, because its receiver would take a gap for a loss.
    pub fn send_batch(&mut self, batch: Batch<'_>) {
        let is_large = batch.get_size() as u64 >= ordercast_core::knob!("X_MIN", 8192);
        if is_large && self.fan_out_thread.is_none() {
            self.fan_out_thread = FanOutThread::spawn_thread(Arc::clone(&self.fan_out_sender))
                .inspect_err(|error| tracing::warn!(%error, "cannot start the fan-out thread"))
                .ok();
        }
        if let Some(thread) = &mut self.fan_out_thread
            && (is_large || thread.is_busy())
        {
            thread.push_batch(batch);
        } else {
            self.direct.push_batch(&batch);
        }
    }

    pub fn flush_datagrams(&mut self) {
        self.direct.flush_datagrams();
        self.fan_out_thread.iter_mut().for_each(FanOutThread::submit_job);
    }

    pub fn update_senders(&mut self, mut update: impl FnMut(&mut Sender)) {
        update(&mut self.direct);
        update(&mut lock_sender(&self.fan_out_sender));
    }

    pub fn sum_counter(&self, get_counter: impl Fn(&Sender) -> u64) -> u64 {
        get_counter(&self.direct) + get_counter(&lock_sender(&self.fan_out_sender))
    }
}
