//! The refusals that this daemon has recently sent or received.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use crate::Time;
use crate::format::status::{Event, Refusal};
use crate::transport::context::Context;

/// A refused daemon retries many times per second. A refusal that persists is reported once per interval.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

struct Timers {
    report_at: Time,
    expires_at: Time,
}

#[derive(Default)]
pub(super) struct Refusals {
    entries: BTreeMap<Refusal, Timers>,
    expiry_at: Time,
}

impl Refusals {
    pub fn record_refusal(&mut self, context: &mut Context, refusal: Refusal) {
        context.counters.admission_refusal_count += 1;
        if self.entries.len() >= MAX_DAEMON_COUNT && !self.entries.contains_key(&refusal) {
            self.entries.pop_last();
        }
        let (now, expires_at) = (context.now, context.now + context.config.settings.removal_timeout);
        let timers = self.entries.entry(refusal.clone()).or_insert(Timers { report_at: now, expires_at });
        timers.expires_at = expires_at;
        if timers.report_at <= now {
            timers.report_at = now + REPORT_INTERVAL;
            context.output.report_event(Event::Refusal(refusal));
        }
    }

    pub fn remove_received(&mut self) {
        self.entries.retain(|refusal, _| !refusal.is_received);
    }

    pub fn poll_expiry(&mut self, context: &mut Context) {
        if !self.entries.is_empty() && context.check_interval(&mut self.expiry_at, EXPIRY_INTERVAL) {
            self.entries.retain(|_, timers| timers.expires_at > context.now);
        }
    }

    pub fn list_refusals(&self) -> Vec<Refusal> {
        self.entries.keys().cloned().collect()
    }
}
