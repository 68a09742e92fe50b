//! What the event loop does in case its host was paused, or restored from a memory snapshot, without its clock showing it.
//! See `journal/snapshot-restore.md` and `journal/quorum-lease.md`.

use std::time::Duration;

use ordercast_core::status::State;
use ordercast_core::{Node, Time};

use crate::clock::{PauseDetector, draw_unique_value, read_wall_clock_ns};
use crate::network::Network;

/// How long a daemon that is not active keeps one encryption session. Its peers reject a restored counter as a replay.
const INACTIVE_SESSION_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct RestoreGuard {
    pause_detector: PauseDetector,
    /// When the daemon was last active, or started a session.
    session_confirmed_at: Time,
    was_searching: bool,
}

impl RestoreGuard {
    pub fn new(now: Time) -> Self {
        Self {
            pause_detector: PauseDetector::new(now, read_wall_clock_ns()),
            session_confirmed_at: now,
            was_searching: true,
        }
    }

    /// Runs after the requests have been read, so that it also covers a pause since `now` was read.
    #[inline]
    pub fn check_clocks(&mut self, now: Time, node: &mut Node) {
        node.record_omitted_time(self.pause_detector.measure_omitted_time(now, read_wall_clock_ns()));
    }

    /// Runs after [`Node::poll_output`].
    #[inline]
    pub fn renew_random_state(&mut self, now: Time, node: &mut Node, network: &mut Network) {
        let state = node.get_state();
        let is_searching = state == State::Searching;
        let has_left_generation = !std::mem::replace(&mut self.was_searching, is_searching) && is_searching;
        if is_searching {
            node.set_seed(draw_unique_value());
        }
        if state == State::Active {
            self.session_confirmed_at = now;
        } else if has_left_generation || now - self.session_confirmed_at >= INACTIVE_SESSION_LIFETIME {
            self.session_confirmed_at = now;
            network.sender.update_senders(|sender| sender.sealer.start_new_session());
        }
    }
}
