//! Compares the histories of an episode's probes with what its procedure promises. The checker has already shown that
//! each probe has a gap-free prefix of each other's messages, so their counts suffice.

use std::collections::BTreeMap;

use ordercast_checker::{Analysis, End, Sample};
use ordercast_core::Time;
use ordercast_wire::event::{NoticeReason, ViewCause};

use crate::{ConnectionIndex, HostIndex};

const STOP_NOTICE: End = End::Notice(NoticeReason::DaemonStopped);

/// A member of the episode's group. It joins before any probe sends, and sends only to that group.
pub struct Probe {
    pub connection: ConnectionIndex,
    pub accepted_count: usize,
    /// When its daemon was told to stop.
    pub signaled_at: Option<Time>,
}

impl Probe {
    pub fn new(connection: ConnectionIndex) -> Self {
        Self { connection, accepted_count: 0, signaled_at: None }
    }
}

pub struct Expectation {
    /// Whether each stop gives `daemon_stopped`, and the daemons that keep running deliver its accepted sends.
    pub is_clean: bool,
    /// Whether those daemons keep their clients.
    pub keeps_generation: bool,
    /// Whether the stopping daemons also deliver each other's accepted sends.
    pub is_simultaneous: bool,
}

pub struct EpisodeRecord {
    /// By host.
    pub probes: Vec<Probe>,
    /// The expectation does not apply to this host.
    pub crashing_host: Option<HostIndex>,
    pub expectation: Expectation,
}

/// By sender and recipient, the time of each delivery.
struct Deliveries(BTreeMap<[ConnectionIndex; 2], Vec<Time>>);

impl Deliveries {
    fn new(analysis: &Analysis) -> Self {
        let collect_sample = |samples: &mut Vec<Sample>, sample| samples.push(sample);
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for sample in analysis.visit_samples(Vec::new, collect_sample).expect("the log is in memory").concat() {
            times
                .entry([sample.sender_index, sample.recipient_index])
                .or_default()
                .extend(sample.delivery_ns.map(Time));
        }
        Self(times)
    }

    fn count_before(&self, sender: &Probe, recipient: &Probe, end: Time) -> usize {
        let times = self.0.get(&[sender.connection, recipient.connection]);
        times.map_or(0, |times| times.iter().filter(|&&time| time < end).count())
    }
}

pub fn check_episodes(records: &[EpisodeRecord], analysis: &Analysis) {
    let deliveries = Deliveries::new(analysis);
    for (index, record) in records.iter().enumerate() {
        for host in 0..record.probes.len() {
            let result =
                record.check_end(host, analysis).and_then(|()| record.check_stream(host, analysis, &deliveries));
            result.unwrap_or_else(|problem| panic!("episode{index}: the probe of d{host} {problem}"));
        }
    }
}

impl EpisodeRecord {
    fn check_end(&self, host: HostIndex, analysis: &Analysis) -> Result<(), String> {
        let probe = &self.probes[host];
        let end = analysis.get_connections()[probe.connection].end;
        let cause = analysis.find_removal_cause(probe.connection);
        match probe.signaled_at {
            Some(_) if end == STOP_NOTICE && cause.is_some_and(|cause| cause != ViewCause::DaemonStopped) => {
                Err(format!("got daemon_stopped, but was removed from its group with {cause:?}"))
            }
            _ if self.crashing_host == Some(host) => Ok(()),
            Some(_) if self.expectation.is_clean && end != STOP_NOTICE => {
                Err(format!("ended with {end:?}, although its daemon could stop"))
            }
            None if self.expectation.keeps_generation && end != End::Closed => {
                Err(format!("ended with {end:?}, although the generation had to continue"))
            }
            _ => Ok(()),
        }
    }

    fn check_stream(&self, host: HostIndex, analysis: &Analysis, deliveries: &Deliveries) -> Result<(), String> {
        let get_end = |probe: &Probe| analysis.get_connections()[probe.connection].end;
        let recipient = &self.probes[host];
        let stopped_at = recipient.signaled_at.filter(|_| get_end(recipient) == STOP_NOTICE);
        let has_stopped_daemons_sends = match recipient.signaled_at {
            _ if self.crashing_host == Some(host) => false,
            Some(_) => self.expectation.is_simultaneous,
            None => self.expectation.is_clean || get_end(recipient) == End::Closed,
        };
        for (origin, sender) in self.probes.iter().enumerate() {
            let count = deliveries.count_before(sender, recipient, Time::NEVER);
            let count_earlier =
                |time| self.probes.iter().map(|other| deliveries.count_before(sender, other, time)).max();
            if let Some(expected_count) = stopped_at.and_then(count_earlier).filter(|&expected| count < expected) {
                return Err(format!(
                    "got daemon_stopped after {count} messages of d{origin}, but another had {expected_count} before the signal"
                ));
            }
            let needs_all = get_end(sender) == STOP_NOTICE && (origin == host || has_stopped_daemons_sends);
            if needs_all && count < sender.accepted_count {
                return Err(format!("has {count} of the {} accepted sends of d{origin} (P4.6)", sender.accepted_count));
            }
        }
        Ok(())
    }
}
