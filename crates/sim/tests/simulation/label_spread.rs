//! The ring survives the failure of each labeled minority domain, whenever such a ring exists (bugs 2504 and 2505).

use std::time::Duration;

use ordercast_sim::{Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Simulation, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

/// Has the index of each host's failure domain.
struct Layout(Vec<usize>);

impl Layout {
    fn new(domain_sizes: &[usize]) -> Self {
        Self(domain_sizes.iter().enumerate().flat_map(|(domain, &size)| vec![domain; size]).collect())
    }

    fn list_hosts(&self, domain: usize) -> Vec<HostIndex> {
        (0..self.0.len()).filter(|&host| self.0[host] == domain).collect()
    }

    fn is_minority(&self, domain: usize) -> bool {
        2 * self.list_hosts(domain).len() < self.0.len()
    }

    fn build_simulation(&self, seed: u64, ring_size: usize, non_voter_count: usize) -> Simulation {
        let mut parameters = build_ring_parameters(self.0.len() + non_voter_count, ring_size);
        (parameters.seed, parameters.configured_host_count) = (seed, self.0.len());
        let mut simulation = Simulation::new(parameters);
        // The non-voters are all in the last domain, which they must not make a majority.
        for host in 0..self.0.len() + non_voter_count {
            let domain = self.0[host.min(self.0.len() - 1)];
            simulation.cluster.get_config_mut(host).failure_domain = format!("domain{domain}");
        }
        simulation
    }

    fn has_tolerant_ring(&self, ring_size: usize, eligible_hosts: &[HostIndex]) -> bool {
        let get_capacity = |domain| {
            let host_count = eligible_hosts.iter().filter(|&&host| self.0[host] == domain).count();
            if self.is_minority(domain) { host_count.min((ring_size - 1) / 2) } else { host_count }
        };
        (0..=self.0[self.0.len() - 1]).map(get_capacity).sum::<usize>() >= ring_size
    }

    fn is_ring_tolerant(&self, cluster: &Cluster) -> bool {
        let ring = cluster.list_ring_members();
        let count_members = |domain| ring.iter().filter(|&&host| self.0[host] == domain).count();
        ring.len() == cluster.parameters.settings.ring_size.min(self.0.len())
            && self.0.iter().all(|&domain| !self.is_minority(domain) || 2 * count_members(domain) < ring.len())
    }

    fn wait_until_tolerant(&self, simulation: &mut Simulation) {
        let is_tolerant = |cluster: &Cluster| cluster.is_formed() && self.is_ring_tolerant(cluster);
        simulation.wait_until("the ring survives each minority domain", 60 * SECOND, is_tolerant);
    }
}

fn add_round_trip(simulation: &mut Simulation, hosts: &[HostIndex], round_trip: Duration) {
    let delay = Impairment::Delay { probability: 1.0, min: round_trip, max: round_trip };
    simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_inbound(hosts, Filter::All, delay)]));
}

fn start_daemons(simulation: &mut Simulation) {
    (0..simulation.cluster.parameters.host_count).for_each(|host| simulation.cluster.start_daemon(host));
}

fn restart_daemon(simulation: &mut Simulation, host: HostIndex) {
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![host]));
    simulation.run_for(2 * SECOND);
    simulation.cluster.heal_fault(crash);
}

fn assert_failure_is_tolerated(simulation: Simulation, hosts: Vec<HostIndex>) {
    let client_count = simulation.cluster.parameters.host_count;
    let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(client_count) };
    let mut loaded = LoadedCluster::load_simulation(simulation, workload);
    loaded.simulation.cluster.inject_fault(Fault::PowerLoss(hosts.clone()));
    loaded.finish_run().assert_only_affected(&hosts);
}

#[test]
fn smaller_of_two_domains_never_keeps_half_of_the_ring() {
    for ring_size in [8, 9] {
        let layout = Layout::new(&[18, 6]);
        let mut simulation = layout.build_simulation(0, ring_size, 0);
        start_daemons(&mut simulation);
        layout.wait_until_tolerant(&mut simulation);
        let member = simulation.cluster.list_ring_members().into_iter().rfind(|&host| layout.0[host] == 0).unwrap();
        restart_daemon(&mut simulation, member);
        layout.wait_until_tolerant(&mut simulation);
        assert_failure_is_tolerated(simulation, layout.list_hosts(1));
    }
}

#[test]
fn distant_host_joins_a_ring_that_needs_it() {
    for domain_sizes in [[1, 1, 1], [2, 2, 1], [5, 5, 1], [12, 12, 1]] {
        let layout = Layout::new(&domain_sizes);
        let mut simulation = layout.build_simulation(0, 9, 0);
        add_round_trip(&mut simulation, &layout.list_hosts(2), 58 * MILLISECOND);
        start_daemons(&mut simulation);
        layout.wait_until_tolerant(&mut simulation);
        assert_failure_is_tolerated(simulation, layout.list_hosts(0));
    }
}

#[test]
fn distant_host_does_not_replace_a_member_that_restarts() {
    let layout = Layout::new(&[2, 2, 1, 1]);
    let mut simulation = layout.build_simulation(0, 5, 0);
    add_round_trip(&mut simulation, &[5], 58 * MILLISECOND);
    simulation.start_cluster(5);
    simulation.cluster.start_daemon(5);
    simulation.run_for(3 * SECOND);
    for build_fault in [Fault::Stop, Fault::Crash, Fault::Pause] {
        let fault = simulation.cluster.inject_fault(build_fault(vec![1]));
        simulation.run_for(4 * SECOND);
        simulation.cluster.heal_fault(fault);
        layout.wait_until_tolerant(&mut simulation);
        assert!(!simulation.cluster.list_ring_members().contains(&5));
    }
}

#[test]
fn random_layout_reaches_a_tolerant_ring_after_each_restart() {
    let mut tested_count = 0;
    // Each of the further seeds has failed an earlier version of the fix.
    for seed in (0..60).chain([545, 1290, 2056]) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let domain_sizes = Vec::from_iter((0..rng.usize(2..=4)).map(|_| rng.usize(1..=8)));
        let (layout, ring_size) = (Layout::new(&domain_sizes), rng.usize(3..=9));
        let (eligible_hosts, leaf_only_hosts): (Vec<_>, Vec<_>) = (0..layout.0.len()).partition(|_| rng.u8(..8) > 0);
        if !layout.has_tolerant_ring(ring_size, &eligible_hosts) {
            continue;
        }
        let mut simulation = layout.build_simulation(seed, ring_size, rng.usize(..6));
        let replica_count = rng.bool().then_some(ring_size + 6);
        (0..layout.0.len())
            .for_each(|host| simulation.cluster.get_config_mut(host).tuning.replica_count = replica_count);
        leaf_only_hosts.iter().for_each(|&host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
        let round_trip = rng.choice([0, 0, 20, 58]).unwrap() * MILLISECOND;
        println!("seed {seed}: {domain_sizes:?}, ring_size {ring_size}, leaf_only {leaf_only_hosts:?}, {round_trip:?}");
        add_round_trip(&mut simulation, &layout.list_hosts(domain_sizes.len() - 1), round_trip);
        start_daemons(&mut simulation);
        layout.wait_until_tolerant(&mut simulation);
        for _ in 0..3 {
            let member = rng.choice(simulation.cluster.list_ring_members()).unwrap();
            restart_daemon(&mut simulation, member);
            layout.wait_until_tolerant(&mut simulation);
        }
        tested_count += 1;
    }
    assert!(tested_count >= 30, "only {tested_count} layouts have a tolerant ring");
}
