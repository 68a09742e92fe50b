//! Valid settings that give up fault tolerance.

use std::collections::BTreeMap;

use super::Config;

/// A leaf can need half of this many suspicion timeouts to leave a faulty upstream.
const MIN_REMOVAL_TIMEOUT_FACTOR: u64 = 20;

impl Config {
    /// An address has one daemon. Returns a description if `hosts` and `previous_hosts` thus cannot both have a majority.
    pub(super) fn describe_renamed_hosts(&self) -> Option<String> {
        let (hosts, previous_hosts) = (&self.node.hosts, &self.node.previous_hosts);
        let names: BTreeMap<_, _> = hosts.iter().filter_map(|host| Some((host.address?, &host.name))).collect();
        let pairs = previous_hosts.iter().filter_map(|host| Some((&host.name, *names.get(&host.address?)?)));
        let spare_count = [hosts, previous_hosts].map(|list| list.len().saturating_sub(1) / 2).iter().sum();
        let (previous_name, name) = pairs.filter(|(previous_name, name)| previous_name != name).nth(spare_count)?;
        Some(format!(
            "hosts and previous_hosts cannot both have a majority, because too many addresses have two names, such as \
             {name:?} and {previous_name:?}; keep each host's name, as in {{ name = {previous_name:?}, address = ... }}, \
             or change fewer hosts at a time"
        ))
    }

    /// Returns one sentence for each risk.
    pub fn list_risks(&self) -> Vec<String> {
        let (file, host_count) = (&self.file, self.file.hosts.len());
        let mut risks = Vec::new();
        if file.removal_timeout_ms < MIN_REMOVAL_TIMEOUT_FACTOR * file.suspicion_timeout_ms {
            risks.push(format!(
                "removal_timeout_ms = {} is below {MIN_REMOVAL_TIMEOUT_FACTOR} x suspicion_timeout_ms, so another \
                 daemon's failure can disconnect this daemon's clients",
                file.removal_timeout_ms
            ));
        }
        if host_count > 1 && self.node.settings.ring_size < 3 {
            risks.push(format!("ring_size = {}: one crash can disconnect every client", file.ring_size));
        } else if host_count > 1 && self.node.settings.commit_copies == 1 {
            risks.push("commit_copies = 1: the crash of any ring member disconnects every client".to_owned());
        }
        risks.extend(self.describe_renamed_hosts());
        if host_count == 2 {
            risks.push("hosts has 2 entries, so the failure of either stops the cluster".to_owned());
        }
        if file.shaper.is_some() {
            risks.push("[shaper] is for tests, and delays or drops datagrams between daemons".to_owned());
        }
        let mut host_counts = BTreeMap::<&str, usize>::new();
        for label in file.hosts.iter().filter_map(|host| host.failure_domain.as_ref().or(file.failure_domain.as_ref()))
        {
            *host_counts.entry(label.trim()).or_default() += 1;
        }
        // A top-level label alone describes only this host.
        let has_labels = file.hosts.iter().any(|host| host.failure_domain.is_some());
        let member_count = self.node.settings.ring_size.min(host_count);
        // The ring is spread as evenly as the sizes of the domains allow.
        let count_members = |limit: usize| host_counts.values().map(|&count| count.min(limit)).sum::<usize>();
        let max_share = (1..=member_count).find(|&limit| count_members(limit) >= member_count).unwrap_or(0);
        let is_each_minority = host_counts.values().all(|&count| 2 * count < host_count);
        if has_labels && is_each_minority && member_count >= 3 && 2 * max_share >= member_count {
            risks.push(format!(
                "ring_size = {}: one failure domain gets {max_share} ring members, so its failure disconnects every client",
                file.ring_size
            ));
        }
        for (label, count) in
            host_counts.into_iter().filter(|&(_, count)| has_labels && host_count > 2 && 2 * count >= host_count)
        {
            risks.push(format!(
                "failure_domain = {label:?} has {count} of the {host_count} hosts, so its failure stops the cluster"
            ));
        }
        risks
    }
}
