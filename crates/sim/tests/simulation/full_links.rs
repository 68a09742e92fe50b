//! Ring members whose outbound link is slower than the others', under a load that fills it.

use std::time::Duration;

use ordercast_sim::{Fault, FaultId, HostIndex, LinkCapacity, Parameters, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters};

/// A ring of 9 with 8 leaves on each member.
const HOST_COUNT: usize = 81;
/// 2,000 Mbit/s.
const FAST_LINK: LinkCapacity = LinkCapacity { bytes_per_microsecond: 250, transmit_queue_bytes: 4 << 20 };
/// 950 Mbit/s, with a queue of 70 ms.
const SLOW_LINK: LinkCapacity = LinkCapacity { bytes_per_microsecond: 119, transmit_queue_bytes: 8 << 20 };
/// 950 Mbit/s, with a queue of 26 ms.
const SLOW_SHALLOW_LINK: LinkCapacity = LinkCapacity { transmit_queue_bytes: 3 << 20, ..SLOW_LINK };

/// What happened during one interval of a run.
#[derive(Debug)]
struct Interval {
    refused_count: u64,
    /// How many leaves end the interval with another upstream than they began it with.
    moved_count: usize,
    /// For each member of the initial ring, at the end of the interval.
    leaf_counts: Vec<usize>,
}

impl LoadedCluster {
    /// Starts `send_rate` sends of 4,000 bytes per second, on links of [`FAST_LINK`]. A message reaches about 15 leaves.
    fn start_on_fast_links(seed: u64, send_rate: u32) -> Self {
        let mut parameters = Parameters { seed, ..build_parameters(HOST_COUNT) };
        parameters.settings.max_datagram_bytes = 8900;
        (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 2, MILLISECOND / 2);
        parameters.network.bytes_per_microsecond = FAST_LINK.bytes_per_microsecond;
        parameters.network.transmit_queue_bytes = FAST_LINK.transmit_queue_bytes;
        let workload = WorkloadParameters {
            group_count: 12,
            join_or_leave_probability: 0.0,
            extra_destination_probability: 0.0,
            min_payload_bytes: 4000,
            max_payload_bytes: 4000,
            mean_interval: 10 * MILLISECOND,
            ..WorkloadParameters::new(HOST_COUNT)
        };
        let mut loaded = Self::start_workload(parameters, workload);
        loaded.set_send_rate(send_rate);
        loaded
    }

    fn set_send_rate(&mut self, send_rate: u32) {
        self.simulation.get_workload_mut().mean_interval = SECOND / send_rate;
    }

    /// Gives `capacity` to the members at `indexes` of the ring.
    fn slow_down_members(&mut self, indexes: &[usize], capacity: LinkCapacity) -> FaultId {
        let hosts = indexes.iter().map(|&index| self.ring[index]).collect();
        self.simulation.cluster.inject_fault(Fault::SlowLink(hosts, capacity))
    }

    fn list_upstreams(&self) -> Vec<Option<HostIndex>> {
        self.leaves.iter().map(|&leaf| self.simulation.cluster.get_upstream(leaf)).collect()
    }

    /// Runs for `duration`, and prints the rates of that interval.
    fn run_interval(&mut self, duration: Duration) -> Interval {
        let take_sample = |loaded: &Self| {
            let cluster = &loaded.simulation.cluster;
            let usages = Vec::from_iter(loaded.ring.iter().map(|&member| cluster.get_link_usage(member)));
            (cluster.get_send_counts(), usages, loaded.list_upstreams())
        };
        let (start_counts, start_usages, start_upstreams) = take_sample(self);
        self.simulation.run_for(duration);
        let (counts, usages, upstreams) = take_sample(self);

        let count_leaves = |&member| upstreams.iter().filter(|&&upstream| upstream == Some(member)).count();
        let interval = Interval {
            refused_count: counts.refused - start_counts.refused,
            moved_count: start_upstreams.iter().zip(&upstreams).filter(|(before, after)| before != after).count(),
            leaf_counts: self.ring.iter().map(count_leaves).collect(),
        };
        let to_mbit_per_second = |byte_count: u64| byte_count * 8 / duration.as_micros() as u64;
        let usages = start_usages.iter().zip(&usages);
        let sent = usages.clone().map(|(start, end)| to_mbit_per_second(end.sent_bytes - start.sent_bytes));
        let dropped = usages.map(|(start, end)| end.dropped_bytes - start.dropped_bytes).sum();
        println!(
            "{:?}: {:.0} accepted/s, Mbit/s sent {:?} and dropped {}, {interval:?}",
            self.simulation.cluster.get_time(),
            (counts.accepted - start_counts.accepted) as f64 / duration.as_secs_f64(),
            Vec::from_iter(sent),
            to_mbit_per_second(dropped),
        );
        interval
    }
}

fn assert_slow_members_are_tolerated(indexes: &[usize], capacity: LinkCapacity) {
    let mut loaded = LoadedCluster::start_on_fast_links(0, 14_000);
    assert_eq!(loaded.run_interval(SECOND).refused_count, 0, "links of FAST_LINK must carry the load");
    loaded.slow_down_members(indexes, capacity);
    for _ in 0..5 {
        let interval = loaded.run_interval(SECOND);
        assert_eq!(interval.leaf_counts.iter().sum::<usize>(), loaded.leaves.len());
        assert!(interval.moved_count <= 8 * indexes.len(), "{interval:?}");
    }
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
}

#[test]
fn one_slow_member_is_tolerated() {
    assert_slow_members_are_tolerated(&[4], SLOW_LINK);
}

#[test]
fn slow_leader_is_tolerated() {
    assert_slow_members_are_tolerated(&[0], SLOW_LINK);
}

#[test]
fn two_slow_members_are_tolerated() {
    assert_slow_members_are_tolerated(&[2, 6], SLOW_LINK);
}

#[test]
fn slow_member_with_a_shallow_queue_is_tolerated() {
    assert_slow_members_are_tolerated(&[3], SLOW_SHALLOW_LINK);
}
