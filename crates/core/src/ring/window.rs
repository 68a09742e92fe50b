//! Flow control on the ring: how many bytes of client records a token holder may add. See `journal/flow-control.md`.

use crate::Time;
use crate::format::messages::token::Token;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// Entry bytes in one rotation are limited to this, plus [`WINDOW_BYTES_PER_MEMBER`] for each member.
pub(super) const BASE_WINDOW_BYTES: usize = 1 << 20;
const WINDOW_BYTES_PER_MEMBER: usize = 16 << 10;
/// The window also grows with the ring's path delay, or that delay alone would limit the rate of a distant ring.
const WINDOW_BYTES_PER_PATH_DELAY_US: usize = 80;
/// Up to this path delay the base window suffices, and larger bursts would only overflow shallow queues.
const LOCAL_PATH_DELAY_US: u32 = 2500;
/// A full window grows by up to this while its rotations are short, because the hops' delays then limit the rate.
const MAX_GROWTH_BYTES: usize = 2 * BASE_WINDOW_BYTES;

/// One member's view of the window, and its terms in the token's sums from its previous visit.
#[derive(Default)]
pub(super) struct Window {
    visit_bytes: usize,
    backlog_bytes: usize,
    visited_at: Time,
    /// What this member adds to the window.
    growth_bytes: usize,
}

impl Window {
    /// Returns the budget of this visit. `backlog_bytes` is the size of the member's waiting records.
    pub fn compute_budget(
        &mut self,
        context: &mut Context,
        token: &mut Token,
        member_count: usize,
        backlog_bytes: usize,
    ) -> usize {
        token.backlog_bytes = token.backlog_bytes.saturating_sub(self.backlog_bytes).saturating_add(backlog_bytes);
        self.backlog_bytes = backlog_bytes;
        let window_bytes = compute_window_bytes(context, token, member_count, self.growth_bytes);
        self.adapt_growth(context, token, window_bytes);
        // All members of one rotation see the same summary, so backpressure affects them equally.
        if token.summary.is_some_and(|summary| !summary.load.has_intake && summary.load.is_overloaded()) {
            context.counters.throttled_visit_count += 1;
            return 0;
        }
        let free_bytes = window_bytes.saturating_sub(token.rotation_bytes.saturating_sub(self.visit_bytes));
        let fair_bytes = window_bytes.saturating_mul(backlog_bytes) / token.backlog_bytes.max(1);
        free_bytes.min(fair_bytes).min(window_bytes / 2).max(window_bytes / member_count / 2).max(1)
    }

    fn adapt_growth(&mut self, context: &Context, token: &Token, window_bytes: usize) {
        let rotation = context.now - std::mem::replace(&mut self.visited_at, context.now);
        if rotation > context.get_duration(Timeouts::MAX_GROWING_ROTATION) {
            self.growth_bytes -= self.growth_bytes.div_ceil(8);
        } else if token.rotation_bytes >= window_bytes / 4 * 3 {
            self.growth_bytes = (self.growth_bytes + BASE_WINDOW_BYTES / 8).min(MAX_GROWTH_BYTES);
        }
    }

    pub fn record_visit(&mut self, token: &mut Token, visit_bytes: usize) {
        token.rotation_bytes = token.rotation_bytes.saturating_sub(self.visit_bytes).saturating_add(visit_bytes);
        self.visit_bytes = visit_bytes;
    }
}

fn compute_window_bytes(context: &Context, token: &Token, member_count: usize, growth_bytes: usize) -> usize {
    let own_buffer_bytes = context.config.tuning.receive_buffer_bytes;
    let buffer_bytes =
        token.summary.or(token.partial_summary).map_or(own_buffer_bytes, |summary| summary.min_receive_buffer_bytes);
    let path_delay_us = token.summary.map_or(0, |summary| summary.path_delay_us);
    // A member leaves its socket unread for one rotation at most, or for that part of a long one.
    let read_count =
        (path_delay_us as usize / context.get_duration(Timeouts::MAX_INPUT_DEFERRAL).as_micros() as usize).max(1);
    let path_bytes =
        WINDOW_BYTES_PER_PATH_DELAY_US.saturating_mul(path_delay_us.saturating_sub(LOCAL_PATH_DELAY_US) as usize);
    (BASE_WINDOW_BYTES + growth_bytes + member_count * WINDOW_BYTES_PER_MEMBER)
        .saturating_add(path_bytes)
        .min((buffer_bytes / 4 * 3).saturating_mul(read_count))
}
