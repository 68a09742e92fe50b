//! The account of the memory for unread events, and its limit `receive_budget_bytes`. See `journal/client-memory.md`.

use ordercast_wire::event::NoticeReason;

use super::ClientServer;
use super::connection::ConnectionState;

/// How far below the receive budget its enforcement goes. A smaller margin would scan the connections for every frame,
/// and a larger one would free too many pages in one iteration.
const MAX_BUDGET_MARGIN_BYTES: usize = 8 << 20;

/// What one connection counts against `receive_budget_bytes` besides the shared frames, or all together.
#[derive(Clone, Copy, Default)]
pub struct ReceiveCharge {
    /// Queue pages and socket buffers. Only the client can free them, so they are limited before they grow.
    pub kernel_bytes: usize,
    /// Socket backlogs, replies and references to shared frames. An eviction frees them.
    pub heap_bytes: usize,
}

impl ClientServer {
    #[inline]
    pub(super) fn get_receive_memory_bytes(&self) -> usize {
        self.receive_charge.kernel_bytes + self.receive_charge.heap_bytes + self.shared_frames.get_memory_bytes()
    }

    #[inline]
    pub(super) fn check_receive_budget(&mut self) {
        if self.get_receive_memory_bytes() > self.options.limits.receive_budget_bytes {
            self.enforce_receive_budget();
        }
    }

    /// Frees the memory of events that were read, until at most `target_bytes` are in use. Returns whether that is so.
    fn release_read_events(&mut self, target_bytes: usize) -> bool {
        let shared_bytes = self.shared_frames.get_memory_bytes();
        let total = &mut self.receive_charge;
        self.connections.iter_mut().any(|(_, connection)| {
            connection.output.release_unused_memory();
            connection.release_socket_buffer();
            connection.update_charge(total);
            total.kernel_bytes + total.heap_bytes + shared_bytes <= target_bytes
        })
    }

    /// Frees the frames of closed connections, until at most `target_bytes` are in use. Returns whether that is so.
    pub(super) fn free_discarded_frames(&mut self, target_bytes: usize) -> bool {
        while self.get_receive_memory_bytes() > target_bytes && self.shared_frames.free_discarded_block() {}
        self.get_receive_memory_bytes() <= target_bytes
    }

    /// Frees the memory of events that were read, then evicts the clients with the most events in the daemon.
    ///
    /// `kernel_bytes` stays below the target, so the excess is always memory that evictions free. The backlogs of a stop
    /// are exempt: they get no further event, so only the sockets' buffers can still grow.
    #[cold]
    fn enforce_receive_budget(&mut self) {
        let budget_bytes = self.options.limits.receive_budget_bytes;
        let target_bytes = budget_bytes - (budget_bytes / 16).min(MAX_BUDGET_MARGIN_BYTES);
        if self.free_discarded_frames(target_bytes) || self.release_read_events(target_bytes) {
            return;
        }
        let mut candidates = Vec::new();
        for (key, connection) in &self.connections {
            let (heap_bytes, deferred) = (connection.receive_charge.heap_bytes, &connection.receive_queue.deferred);
            if heap_bytes > 0 && connection.notice != Some(NoticeReason::DaemonStopped) {
                // A reader that keeps up has one event in the daemon too, of any size.
                let waiting_bytes = deferred.get_byte_count().saturating_sub(deferred.get_first_frame_bytes());
                candidates.push((connection.output.is_closed(), heap_bytes + waiting_bytes, key));
            }
        }
        candidates.sort_unstable();
        while !self.free_discarded_frames(target_bytes)
            && let Some((is_closed, _, key)) = candidates.pop()
        {
            if self.connections[key].phase == ConnectionState::Session && !is_closed {
                self.evict_slow_reader(key, "receive_budget_bytes");
            } else if !is_closed {
                self.close_last_output(key, "receive_budget_bytes");
            }
            self.collect_closed_output(key);
        }
    }
}
