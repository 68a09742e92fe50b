//! The periods in which each client is a fault's target.

use std::ops::RangeInclusive;

use crate::clock::SECOND_NS;
use crate::fault_record::FaultRecord;
use crate::generator::protocol::Outage;
use crate::workload::{Action, Workload};

/// Targeting lasts this long after a resumption or heal.
const RECOVERY_NS: u64 = SECOND_NS;

pub struct Targeting {
    periods_by_client: Vec<Vec<RangeInclusive<u64>>>,
    /// For each fault, the time at which the last of its disconnected clients had rejoined.
    pub rejoin_times_ns: Vec<Option<u64>>,
}

impl Targeting {
    pub fn new<'a>(workload: &Workload, faults: &[FaultRecord], outages: impl Iterator<Item = &'a Outage>) -> Self {
        let mut outages_by_client = vec![Vec::new(); workload.client_count];
        outages.for_each(|outage| outages_by_client[outage.client_index as usize].push(*outage));
        let mut targeting =
            Self { periods_by_client: vec![Vec::new(); workload.client_count], rejoin_times_ns: Vec::new() };
        for record in faults {
            let client_indices = match record.fault.action {
                Action::KillClients => record.targets.clone(),
                _ => record.targets.iter().flat_map(|&index| workload.list_client_indices(index)).collect(),
            };
            let recovery_end_ns = record.end_ns.map_or(u64::MAX, |end_ns| end_ns + RECOVERY_NS);
            let mut last_rejoin_ns = None;
            for client_index in client_indices {
                let is_caused =
                    |outage: &&Outage| outage.end_ns >= record.start_ns && outage.start_ns <= recovery_end_ns;
                let mut outages = outages_by_client[client_index].iter().filter(is_caused);
                // A client can end an earlier outage during this fault, and then be disconnected by it.
                let own_outage = outages.clone().find(|outage| outage.start_ns >= record.start_ns);
                let rejoin_ns = own_outage.or(outages.next()).map(|outage| outage.end_ns);
                let end_ns = match rejoin_ns {
                    Some(rejoin_ns) if record.fault.action.ends_connections() => rejoin_ns,
                    _ => rejoin_ns.unwrap_or(0).max(recovery_end_ns),
                };
                targeting.periods_by_client[client_index].push(record.start_ns..=end_ns);
                last_rejoin_ns = last_rejoin_ns.max(rejoin_ns);
            }
            targeting.rejoin_times_ns.push(last_rejoin_ns);
        }
        targeting
    }

    /// Whether the client is a target at any time from `start_ns` to `end_ns`.
    #[inline]
    pub fn is_targeted(&self, client_index: u32, start_ns: u64, end_ns: u64) -> bool {
        self.periods_by_client[client_index as usize]
            .iter()
            .any(|period| *period.start() <= end_ns && start_ns <= *period.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targeting_ends_after_the_recovery_or_the_rejoin() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/small.toml");
        let workload = Workload::load(path.as_ref(), &[]).unwrap();
        let create_record = |fault_index: usize, daemon_index: usize| FaultRecord {
            fault: workload.faults[fault_index],
            targets: vec![daemon_index],
            ring_member_count: 0,
            replica_count: 0,
            start_ns: 10 * SECOND_NS,
            effective_ns: 10 * SECOND_NS,
            end_ns: Some(12 * SECOND_NS),
        };
        let (pause, kill) = (create_record(0, 1), create_record(1, 2));
        let outage = Outage { client_index: 18, start_ns: 10 * SECOND_NS + 5, end_ns: 15 * SECOND_NS };
        let targeting = Targeting::new(&workload, &[pause, kill], [outage].iter());
        let is_targeted = |client_index, start_s: f64, end_s: f64| {
            targeting.is_targeted(client_index, (start_s * 1e9) as u64, (end_s * 1e9) as u64)
        };
        assert!(!is_targeted(17, 9.0, 9.9) && is_targeted(17, 9.0, 10.1));
        assert!(is_targeted(17, 12.9, 14.0) && !is_targeted(17, 13.1, 14.0));
        assert!(is_targeted(18, 14.9, 16.0) && !is_targeted(18, 15.1, 16.0));
        assert!(!is_targeted(19, 0.0, 20.0));
        assert_eq!(targeting.rejoin_times_ns, [None, Some(15 * SECOND_NS)]);

        let earlier_outage = Outage { client_index: 18, start_ns: 8 * SECOND_NS, end_ns: 10 * SECOND_NS + 1 };
        let targeting = Targeting::new(&workload, &[create_record(1, 2)], [earlier_outage, outage].iter());
        assert_eq!(targeting.rejoin_times_ns, [Some(15 * SECOND_NS)]);
    }
}
