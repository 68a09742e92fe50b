//! Draws the fault of an episode.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::status::Event;
use ordercast_core::{DATAGRAM_KINDS, Settings};

use crate::random::{draw_duration, draw_element, draw_log_duration, draw_subset, draw_weighted};
use crate::{Cluster, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Trigger};

const EVENT_TRIGGERS: [fn(&Event) -> bool; 3] = [
    |event| matches!(event, Event::Reformation { .. }),
    |event| matches!(event, Event::Removal { .. }),
    |event| matches!(event, Event::QuorumChange { .. } | Event::HostListChange { .. }),
];
/// The first includes the reports of a stopping daemon.
const HANDOVER_DATAGRAM_KINDS: [&str; 6] = ["Removed", "Prepare", "Promised", "Accept", "Accepted", "Decided"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    NoFault,
    /// It loses no state, and lasts for at most a fifth of `removal_timeout`. It must change no outcome.
    Transient,
    /// A crash, or an outage that can reach `removal_timeout`.
    Severe,
}

#[derive(Clone, Debug)]
pub struct Disturbance {
    pub fault: Fault,
    /// The fault starts this long after the episode, or earlier at `trigger`.
    pub delay: Duration,
    pub trigger: Option<Trigger>,
    pub duration: Duration,
}

/// `severity` must not be [`Severity::NoFault`]. `stopping_hosts` can be empty.
pub fn draw_disturbance(
    rng: &mut Rng,
    cluster: &Cluster,
    severity: Severity,
    stopping_hosts: &[HostIndex],
) -> Disturbance {
    let Settings { suspicion_timeout, removal_timeout, .. } = cluster.parameters.settings;
    let hosts = draw_hosts(rng, cluster, stopping_hosts);
    let is_crash = severity == Severity::Severe && rng.bool();
    let fault = match rng.bool() {
        true if is_crash => Fault::Crash(hosts),
        false if is_crash => Fault::PowerLoss(hosts),
        _ => draw_outage(rng, hosts, suspicion_timeout),
    };
    let duration = match severity {
        Severity::Severe if is_crash => draw_log_duration(rng, suspicion_timeout, 2 * removal_timeout),
        Severity::Severe => draw_duration(rng, removal_timeout * 3 / 4, 3 * removal_timeout),
        _ => draw_log_duration(rng, suspicion_timeout / 2, removal_timeout / 5),
    };
    let event_trigger = Trigger::Event(draw_element(rng, &EVENT_TRIGGERS));
    let datagram_trigger = Trigger::Datagram(draw_element(rng, &HANDOVER_DATAGRAM_KINDS));
    let trigger = draw_element(rng, &[None, None, Some(event_trigger), Some(datagram_trigger)]);
    // The first signal comes within 4 suspicion timeouts. A minority leaves 3 after that, and a majority 22.
    let max_delay = suspicion_timeout * draw_element(rng, &[2, 8, 28]);
    let delay = if trigger.is_some() { removal_timeout } else { draw_duration(rng, Duration::ZERO, max_delay) };
    Disturbance { fault, delay, trigger, duration }
}

fn draw_hosts(rng: &mut Rng, cluster: &Cluster, stopping_hosts: &[HostIndex]) -> Vec<HostIndex> {
    let all_hosts = cluster.list_running_hosts();
    let remaining_hosts = Vec::from_iter(all_hosts.iter().copied().filter(|host| !stopping_hosts.contains(host)));
    let ring = cluster.list_ring_members();
    let candidates = draw_element(rng, &[&all_hosts[..], stopping_hosts, &remaining_hosts, &ring]);
    let count = draw_weighted(rng, &[(6, 1), (2, 2), (1, all_hosts.len().div_ceil(2))]);
    draw_subset(rng, if candidates.is_empty() { &all_hosts } else { candidates }, count)
}

fn draw_outage(rng: &mut Rng, hosts: Vec<HostIndex>, suspicion_timeout: Duration) -> Fault {
    let delay = draw_duration(rng, suspicion_timeout / 10, 2 * suspicion_timeout);
    let impairments =
        [Impairment::Loss(1.0), Impairment::Loss(0.3), Impairment::Delay { probability: 1.0, min: delay, max: delay }];
    let filter = if rng.bool() { Filter::All } else { Filter::Kind(draw_element(rng, DATAGRAM_KINDS)) };
    let rule = LinkRule::impair_inbound(&hosts, filter, draw_element(rng, &impairments));
    match rng.u8(..13) {
        0..3 => Fault::Pause(hosts),
        3..6 => Fault::Partition(hosts),
        6..8 => Fault::Links(vec![rule]),
        8..10 => Fault::Links(vec![rule.reverse_direction()]),
        // A daemon on this link keeps answering while it drains for seconds.
        10..12 => Fault::SlowLink(hosts, LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 32 << 10 }),
        _ => Fault::SlowCpu(hosts, suspicion_timeout / 10),
    }
}
