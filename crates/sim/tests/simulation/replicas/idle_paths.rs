//! Keepalives spare a failover the delay of the first datagram on an idle path.

use ordercast_sim::{Fault, Filter, Impairment, LinkRule, WorkloadParameters};

use super::setup::ReplicaCluster;
use crate::support::{MILLISECOND, SECOND};

#[test]
fn failover_after_an_idle_minute_waits_for_no_idle_path() {
    for is_member in [false, true] {
        let mut cluster = ReplicaCluster::start_default();
        cluster.run_for(SECOND);
        let impairment = Impairment::IdlePathDelay { idle_time: 30 * SECOND, delay: 2 * SECOND };
        cluster.impair_links(LinkRule::impair_all(Filter::All, impairment));
        cluster.run_for(60 * SECOND);
        cluster.simulation.start_workload(WorkloadParameters::new(24));
        cluster.run_for(SECOND / 2);
        let host = if is_member { cluster.ring[0] } else { cluster.sender.upstream };
        cluster.inject_fault(Fault::PowerLoss(vec![host]));
        cluster.run_for(SECOND);
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[host]);
        outcome.assert_max_wait(&[host], 200 * MILLISECOND);
    }
}
