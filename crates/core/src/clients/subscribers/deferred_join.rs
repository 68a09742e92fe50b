//! Decides when the SUBSCRIBE of a replay is ordered. See `journal/replay-and-join.md`.
//!
//! One with a prefix waits until the replay is nearly current, because a prefix can select more than its host can
//! receive. A later request ends that wait. For `history_ms` after such an overload, sends pass it instead, or else an
//! evicted worker would repeat the overload with its first send.
//!
//! One from the oldest position waits for its first page, which gives the client a cursor. Its next connection would
//! otherwise start from a later oldest position, and silently lack messages from after its join.

use std::time::Duration;

use crate::clients::submission::ClientTable;
use crate::transport::context::Context;
use crate::{ClientKey, Time};

/// After a pass that has taken no longer, few events are held, whatever the reader's limit.
const SHORT_PASS_DURATION: Duration = Duration::from_millis(250);

/// The state of a SUBSCRIBE that is not yet submitted.
pub(super) struct DeferredJoin {
    has_prefix: bool,
    /// The start of the last *pass*, which reads up to the daemon's position at that time, its size so far, and that
    /// of the one before. A size is `usize::MAX` if there is no such pass.
    pass_started_at: Option<Time>,
    pass_bytes: usize,
    previous_pass_bytes: usize,
    /// Whether a page has arrived since the last poll.
    has_advanced: bool,
}

/// What a replay contributes to the decision.
pub(super) struct ReplayState {
    pub has_gap: bool,
    pub has_cursor: bool,
    pub is_between_passes: bool,
    pub limit_bytes: usize,
    pub overload_time: Option<Time>,
}

impl DeferredJoin {
    pub fn new(has_prefix: bool) -> Self {
        let (pass_bytes, previous_pass_bytes) = (usize::MAX, usize::MAX);
        Self { has_prefix, pass_started_at: None, pass_bytes, previous_pass_bytes, has_advanced: false }
    }

    pub fn begin_pass(&mut self, now: Time) {
        self.pass_started_at = Some(now);
        self.previous_pass_bytes = std::mem::take(&mut self.pass_bytes);
    }

    pub fn record_page(&mut self, page_bytes: usize, has_advanced: bool) {
        self.pass_bytes += page_bytes;
        self.has_advanced |= has_advanced;
    }

    /// Whether the replay has just completed a small pass, or a short one after which the passes no longer shrink. The rest
    /// is what has been ordered during that pass, which is less if the reader is faster than its groups.
    fn is_nearly_current(&self, now: Time, state: &ReplayState) -> bool {
        let Some(started_at) = self.pass_started_at.filter(|_| state.is_between_passes) else { return false };
        self.pass_bytes <= state.limit_bytes / 2
            || (self.pass_bytes >= self.previous_pass_bytes && now - started_at <= SHORT_PASS_DURATION)
    }

    /// Returns whether it has submitted the SUBSCRIBE.
    pub fn poll_submission(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        client: ClientKey,
        state: ReplayState,
    ) -> bool {
        let tuning = &context.config.tuning;
        let is_buffer_scarce = clients.get_fair_share(tuning.send_buffer_bytes, 0).is_some();
        let has_requests = clients.has_requests_behind_join(client);
        // Requests behind the join would keep the send buffer from the other clients.
        if !(state.has_cursor || state.has_gap || (is_buffer_scarce && has_requests)) {
            return false;
        }
        let is_awaited = has_requests || context.output.is_awaiting_confirmation(client) || is_buffer_scarce;
        let follows_overload = state.overload_time.is_some_and(|time| context.now - time < tuning.history_duration);
        let is_due = !self.has_prefix
            || state.has_gap
            || self.is_nearly_current(context.now, &state)
            || (is_awaited && !(follows_overload && clients.pass_deferred_join(client)));
        if is_due {
            clients.submit_deferred_join(client);
        } else if std::mem::take(&mut self.has_advanced) && !clients.has_submitted_records(client) {
            // Without other clients, no item would advance the end of the next pass.
            clients.query_position(client);
        }
        is_due
    }
}
