//! What the event loop does in case its host was paused, or restored from a memory snapshot, without its clock showing it.
//! See `journal/snapshot-restore.md` and `journal/quorum-lease.md`.

use std::time::Duration;

use ordercast_core::status::State;
use ordercast_core::{Node, Time};

use super::vm_clock::VmClock;
use crate::clock::{PauseDetector, draw_unique_value, read_wall_clock_ns};
use crate::network::Network;

/// Peers reject a restored counter as a replay. A daemon therefore starts a new encryption session when it enters a state
/// other than `Active`, and again at this interval while it stays there.
const SESSION_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RestoreGuard {
    pause_detector: PauseDetector,
    /// When the daemon was last active, or started a session.
    session_confirmed_at: Time,
    previous_state: State,
    vm_clock: Option<VmClock>,
}

impl RestoreGuard {
    pub fn new(now: Time, vm_clock: Option<VmClock>) -> Self {
        Self {
            pause_detector: PauseDetector::new(now, read_wall_clock_ns()),
            session_confirmed_at: now,
            previous_state: State::Searching,
            vm_clock,
        }
    }

    /// Whether the hypervisor has reported a restore. The process must then handle no further input, and exit.
    #[inline]
    pub fn is_restored(&self) -> bool {
        self.vm_clock.as_ref().is_some_and(VmClock::is_restored)
    }

    /// Runs again after the requests have been read, so that it also covers a pause since `now` was read.
    #[inline]
    pub fn check_clocks(&mut self, now: Time, node: &mut Node) {
        node.record_omitted_time(self.pause_detector.measure_omitted_time(now, read_wall_clock_ns()));
    }

    /// Runs after [`Node::poll_output`].
    #[inline]
    pub fn renew_random_state(&mut self, now: Time, node: &mut Node, network: &mut Network) {
        let state = node.get_state();
        let has_changed = std::mem::replace(&mut self.previous_state, state) != state;
        if state == State::Searching {
            node.set_seed(draw_unique_value());
        }
        if state == State::Active {
            self.session_confirmed_at = now;
        } else if has_changed || now - self.session_confirmed_at >= SESSION_RENEWAL_INTERVAL {
            self.session_confirmed_at = now;
            network.sender.update_senders(|sender| sender.sealer.start_new_session());
        }
    }
}
