//! Decides when the incomplete rounds at a replay's position are final.
//!
//! A survey can omit the leaves, a segment can move or be backfilled during any one, and a silent daemon can return.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::history::directory::Directory;
use crate::transport::context::Context;

/// The circumstances of an incomplete round or search.
#[derive(Clone, Copy)]
pub(super) struct Evidence<'a> {
    pub directory: &'a Directory,
    /// Whether every admitted daemon had answered before it began.
    pub is_conclusive: bool,
    /// Whether this daemon is in contact with a quorum. Otherwise no wait advances.
    pub is_available: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Failure {
    first_at: Time,
    /// The first of the consecutive conclusive failures, if the last one was such.
    conclusive_at: Option<Time>,
    pub last_at: Time,
    pub retry_at: Time,
}

impl Failure {
    pub fn new(context: &Context, previous: Option<Self>, evidence: Evidence) -> Self {
        let (now, continued) = (context.now, previous.filter(|_| evidence.is_available));
        let first_at = continued.map_or(now, |failure| failure.first_at);
        let conclusive_at = (evidence.is_conclusive && evidence.is_available)
            .then(|| continued.and_then(|failure| failure.conclusive_at).unwrap_or(now));
        let [min_delay, max_delay] =
            [Timeouts::HISTORY_SURVEY_INTERVAL, Timeouts::HISTORY_LOSS_WAIT].map(|each| context.get_duration(each));
        let delay = match previous {
            None if !evidence.directory.includes_leaves => Duration::ZERO,
            _ => ((now - conclusive_at.unwrap_or(first_at)) / 2).clamp(min_delay, max_delay),
        };
        Self { first_at, conclusive_at, last_at: now, retry_at: now + delay }
    }

    /// Whether the survey of `directory` began at least `duration` after the first failure.
    pub fn has_lasted(&self, directory: &Directory, duration: Duration) -> bool {
        directory.includes_leaves && directory.started_at >= Some(self.first_at + duration)
    }

    /// Likewise for the first of the consecutive conclusive failures.
    pub fn is_confirmed(&self, directory: &Directory, duration: Duration) -> bool {
        self.conclusive_at.is_some_and(|time| directory.started_at >= Some(time + duration))
    }

    /// Whether the messages of the daemons that do not answer have expired during the wait for them.
    pub fn has_outlasted_history(&self, context: &Context, directory: &Directory) -> bool {
        self.has_lasted(directory, context.config.tuning.history_duration.max(context.get_absence_limit()))
    }
}
