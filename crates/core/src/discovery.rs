//! How a daemon without a generation finds one, or founds one.
//!
//! Searching daemons pledge themselves to the first host by name that answers them, and a host with a majority of
//! pledges founds a generation. This only has to succeed eventually: if two generations are founded, at most one gets
//! a quorum, because an incarnation acknowledges items in one generation only. The other ends by a timeout.

use std::net::SocketAddr;
use std::time::Duration;

use crate::context::Context;
use crate::datagram::Control;
use crate::host_list::HostList;
use crate::status::Event;
use crate::{Settings, Time};

/// Hosts before the candidate that are probed in each round.
const SWEEP_HOST_COUNT: usize = 3;

/// Times are `None` until the first event. Indexes refer to the configured hosts, sorted by name.
pub(crate) struct Discovery {
    /// When each host last answered that it is searching too.
    answered_at: Vec<Option<Time>>,
    pledged_at: Vec<Option<Time>>,
    /// When a daemon last referred to a running generation. None is founded while that is recent.
    redirected_at: Option<Time>,
    sweep_index: usize,
    probe_at: Time,
}

fn get_probe_interval(context: &Context) -> Duration {
    context.get_suspicion_timeout() / 4
}

fn is_recent(context: &Context, time: Option<Time>) -> bool {
    time.is_some_and(|time| context.now - time < 12 * get_probe_interval(context))
}

fn find_host(context: &Context, name: &str) -> Option<usize> {
    context.config.hosts.binary_search_by(|host| host.name.as_str().cmp(name)).ok()
}

pub(crate) fn send_probe(context: &mut Context, hosts_digest: u64, destinations: &[SocketAddr], is_pledge: bool) {
    let (name, settings) = (context.config.name.clone(), context.config.settings.clone());
    context.broadcast_control(destinations, &Control::Probe { name, settings, hosts_digest, is_pledge });
}

/// Reports the first field in which `settings` differ from the local ones, and returns whether there is one.
pub(crate) fn report_mismatch(context: &mut Context, peer: SocketAddr, settings: &Settings) -> bool {
    let describe_fields = |settings: &Settings| {
        let ring_size =
            if settings.ring_size == Settings::FLAT_RING { "all".into() } else { settings.ring_size.to_string() };
        [
            ("ring_size", ring_size),
            ("commit_copies", settings.commit_copies.to_string()),
            ("suspicion_timeout_ms", settings.suspicion_timeout.as_millis().to_string()),
            ("removal_timeout_ms", settings.removal_timeout.as_millis().to_string()),
            ("mtu", format!("{} usable bytes", settings.max_datagram_bytes)),
        ]
    };
    let mut fields = describe_fields(&context.config.settings).into_iter().zip(describe_fields(settings));
    let Some(((field, local_value), (_, peer_value))) = fields.find(|(local, peer)| local != peer) else {
        return false;
    };
    context.output.report_event(Event::ConfigMismatch { peer, field: field.into(), local_value, peer_value });
    true
}

impl Discovery {
    pub fn new(now: Time, host_count: usize) -> Self {
        Self {
            answered_at: vec![None; host_count],
            pledged_at: vec![None; host_count],
            redirected_at: None,
            sweep_index: 0,
            probe_at: now,
        }
    }

    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        name: &str,
        is_pledge: bool,
    ) {
        if let Some(index) = find_host(context, name).filter(|_| is_pledge) {
            self.pledged_at[index] = Some(context.now);
        }
        context.send_control(
            source,
            &Control::Searching { name: context.config.name.clone(), hosts_digest: hosts.digest },
        );
    }

    pub fn handle_searching(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        source: SocketAddr,
        name: &str,
        hosts_digest: u64,
    ) {
        if hosts_digest != hosts.digest {
            let [local_value, peer_value] =
                [hosts.digest, hosts_digest].map(|digest| format!("names with digest {digest:016x}"));
            context.output.report_event(Event::ConfigMismatch {
                peer: source,
                field: "hosts".into(),
                local_value,
                peer_value,
            });
        } else if let Some(index) = find_host(context, name) {
            self.answered_at[index] = Some(context.now);
        }
    }

    pub fn handle_redirect(&mut self, context: &mut Context, hosts: &HostList, member: SocketAddr) {
        self.redirected_at = Some(context.now);
        send_probe(context, hosts.digest, &[member], false);
    }

    /// Sends the probes that are due. Returns whether this daemon is to found a generation.
    pub fn poll_founding(&mut self, context: &mut Context, hosts: &HostList) -> bool {
        let interval = get_probe_interval(context);
        if !context.check_interval(&mut self.probe_at, interval) {
            return false;
        }
        let config = context.config;
        let own_index = find_host(context, &config.name);
        let is_candidate = |index: &usize| Some(*index) == own_index || is_recent(context, self.answered_at[*index]);
        let candidate = (0..config.hosts.len()).find(is_candidate);
        if own_index.is_some() && candidate == own_index && !is_recent(context, self.redirected_at) {
            let pledge_count = self.pledged_at.iter().filter(|&&pledged_at| is_recent(context, pledged_at)).count();
            if hosts.is_majority(pledge_count + 1) {
                return true;
            }
        }
        let sweep_end = candidate.unwrap_or(config.hosts.len());
        let mut indexes: Vec<_> =
            (0..SWEEP_HOST_COUNT.min(sweep_end)).map(|offset| (self.sweep_index + offset) % sweep_end).collect();
        self.sweep_index += SWEEP_HOST_COUNT;
        // Any host can belong to a running generation.
        let random_index = context.random.usize(..config.hosts.len());
        if !indexes.contains(&random_index) {
            indexes.push(random_index);
        }
        let others: Vec<_> = indexes
            .into_iter()
            .filter(|&index| Some(index) != own_index)
            .map(|index| config.hosts[index].address)
            .collect();
        send_probe(context, hosts.digest, &others, false);
        if let Some(candidate) = candidate.filter(|_| candidate != own_index) {
            send_probe(context, hosts.digest, &[config.hosts[candidate].address], true);
        }
        false
    }
}
