//! The elections of one connection: their groups, clocks and events.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use ordercast_wire::lease::GROUP_SUFFIX;
use rustix::time::{ClockId, clock_gettime};

use super::ReconnectingEvent;
use super::election::{Election, Transition};
use crate::{Connection, Error, Event, Result, Service};

/// A scan visits every election, so deadlines that are this close share one.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(2);

/// Reads a monotonic clock that includes the time of a system suspension, during which a lease also expires.
pub fn read_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since the boot is positive")
}

#[derive(Debug, Default)]
pub struct Elections {
    by_group: HashMap<String, Election>,
    /// No election's deadline is earlier.
    deadline: Option<Duration>,
    scanned_at: Duration,
    /// Whether a claim waits for the end of the queued events.
    pub has_deferred_claim: bool,
    /// The events that the application has not received: at most two per term.
    pub events: VecDeque<ReconnectingEvent>,
}

impl Elections {
    pub fn add_election(&mut self, group: String, lease: Duration) -> Result<()> {
        match self.by_group.entry(group).or_insert_with(|| Election::new(lease)).lease {
            current_lease if current_lease == lease => Ok(()),
            current_lease => Err(Error::InvalidArgument(format!(
                "lease is {lease:?}, but the candidacy has {current_lease:?}; leave the election first"
            ))),
        }
    }

    pub fn remove_election(&mut self, group: &str) {
        if let Some(mut election) = self.by_group.remove(group) {
            self.events.extend(create_event(group, election.withdraw_candidacy(read_clock())));
        }
    }

    pub fn withdraw_candidacies(&mut self) {
        for (group, election) in &mut self.by_group {
            self.events.extend(create_event(group, election.withdraw_candidacy(read_clock())));
        }
        self.deadline = None;
    }

    /// For a connection that can renew no lease. `Deposed` then precedes its remaining events.
    pub fn end_terms(&mut self) {
        if self.deadline.is_some() {
            self.withdraw_candidacies();
        }
    }

    pub fn get_token(&self, group: &str) -> Option<u64> {
        self.by_group.get(group)?.get_token(read_clock())
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.max(self.scanned_at + MIN_SCAN_INTERVAL))
    }

    pub fn scan_if_due(&mut self, connection: &mut Connection) {
        if self.get_deadline().is_some_and(|deadline| read_clock() >= deadline) {
            self.scan_elections(connection, false);
        }
    }

    /// Ends the expired terms, and sends the claims and renewals that are due. `is_drained` means that `connection`
    /// has just had no event.
    pub fn scan_elections(&mut self, connection: &mut Connection, is_drained: bool) {
        self.has_deferred_claim = false;
        let now = read_clock();
        for (group, election) in &mut self.by_group {
            self.events.extend(create_event(group, election.expire_term(now)));
            if !is_drained && election.defer_claim(now) {
                self.has_deferred_claim = true;
                continue;
            }
            let service = election.get_service();
            // The next receive reports the end of the connection.
            let send_message = |payload: &[u8]| connection.send(service, &[group], payload).is_ok();
            election.send_if_due(now, send_message);
        }
        (self.deadline, self.scanned_at) = (self.by_group.values().filter_map(Election::get_deadline).min(), now);
    }

    /// Handles a denied send to `group`, which need not be an election's group.
    pub fn handle_denial(&mut self, group: &str) {
        if let Some(election) = self.by_group.get_mut(group) {
            election.handle_denial(read_clock());
            self.deadline = self.deadline.into_iter().chain(election.get_deadline()).min();
        }
    }

    /// Returns whether `event` belongs to an election, and so not to the application.
    ///
    /// A candidacy does not start at a superseded join view. Its claim would be ordered in a later membership, whose
    /// candidacy could take that message for its own claim.
    pub fn handle_event(&mut self, event: &Event, own_id: u64, is_superseded_view: bool) -> bool {
        let group = match event {
            Event::Message(message) if message.groups.len() == 1 => &message.groups[0],
            Event::View(view) => &view.group,
            _ => return false,
        };
        if !group.ends_with(GROUP_SUFFIX) {
            return false;
        }
        let is_replayed = matches!(event, Event::Message(message) if message.is_replayed);
        let Some(election) = self.by_group.get_mut(group).filter(|_| !is_superseded_view && !is_replayed) else {
            return true;
        };
        if let Event::Message(message) = event {
            if message.service == Service::Safe {
                election.record_reservation(&message.payload);
            }
            let transition =
                election.handle_message(&message.payload, message.sender.connection_id, own_id, read_clock());
            self.events.extend(create_event(group, transition));
        } else if let Event::View(view) = event {
            election.handle_view(view, own_id, read_clock());
        }
        self.deadline = self.deadline.into_iter().chain(election.get_deadline()).min();
        true
    }
}

fn create_event(group: &str, transition: Option<Transition>) -> Option<ReconnectingEvent> {
    let transition = transition?;
    let election = group.strip_suffix(GROUP_SUFFIX)?.to_owned();
    Some(match transition {
        Transition::Elected(token) => ReconnectingEvent::Elected { election, token },
        Transition::Deposed(token) => ReconnectingEvent::Deposed { election, token },
    })
}
