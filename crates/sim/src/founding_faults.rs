//! A random schedule in which a minority has one-way and partial links while the cluster is founded, and while its
//! daemons are admitted again. The other hosts must work meanwhile.

use fastrand::Rng;
use ordercast_core::status::State;

use crate::random::{draw_duration, draw_element, draw_subset};
use crate::{Fault, Filter, HostIndex, HostSet, Impairment, LinkRule, Simulation};

/// Blocks one or both directions between each of `faulty_hosts` and some other hosts.
fn block_random_links(rng: &mut Rng, simulation: &mut Simulation, faulty_hosts: &[HostIndex]) {
    let all_hosts = Vec::from_iter(0..simulation.cluster.hosts.len());
    for &host in faulty_hosts {
        let peer_count = rng.usize(1..all_hosts.len());
        let destinations = HostSet::Only(draw_subset(rng, &all_hosts, peer_count));
        let rule = LinkRule { destinations, ..LinkRule::impair_outbound(&[host], Filter::All, Impairment::Loss(1.0)) };
        let mut rules = rule.add_reverse_direction();
        if rng.bool() {
            rules.remove(rng.usize(..rules.len()));
        }
        simulation.cluster.inject_fault(Fault::Links(rules));
    }
}

/// No daemon runs yet.
pub(crate) fn run_founding_faults(rng: &mut Rng, simulation: &mut Simulation) {
    let (host_count, settings) = (simulation.cluster.hosts.len(), simulation.cluster.parameters.settings.clone());
    let mut hosts = Vec::from_iter(0..host_count);
    if rng.bool() {
        rng.shuffle(&mut hosts);
    }
    let (faulty_hosts, healthy_hosts) = hosts.split_at(rng.usize(1..host_count.div_ceil(2)));
    block_random_links(rng, simulation, faulty_hosts);
    (0..host_count).for_each(|host| simulation.cluster.start_daemon(host));
    for _ in 0..rng.usize(1..=3) {
        simulation.wait_until(
            "the hosts with healthy links are active",
            simulation.get_recovery_timeout(),
            |cluster| healthy_hosts.iter().all(|&host| cluster.get_status(host).state == State::Active),
        );
        simulation.cluster.restart_daemons(&[draw_element(rng, &hosts)]);
        simulation.run_for(draw_duration(rng, settings.suspicion_timeout, 20 * settings.suspicion_timeout));
    }
}
