//! A fault as it happened: its targets and its times.

use serde::{Deserialize, Serialize};

use crate::cluster::format_daemon_name;
use crate::workload::{Action, Fault};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    pub fault: Fault,
    /// Daemon indices, or client indices for `kill_clients`. On all hosts together.
    pub targets: Vec<usize>,
    pub ring_member_count: usize,
    /// The targets that were replicas outside the ring.
    pub replica_count: usize,
    /// Just before the first target was affected.
    pub start_ns: u64,
    /// Just after the last target was affected.
    pub effective_ns: u64,
    /// Just before the first target was resumed, restarted or healed.
    pub end_ns: Option<u64>,
}

impl FaultRecord {
    pub fn get_daemon_indices(&self) -> &[usize] {
        if self.fault.action == Action::KillClients { &[] } else { &self.targets }
    }

    pub fn convert_to_client_indices(&self) -> Vec<u32> {
        self.targets.iter().map(|&index| index as u32).collect()
    }

    pub fn describe_fault(&self) -> String {
        let action = match self.fault.action {
            Action::Pause => "pause",
            Action::Kill => "kill",
            Action::Stop => "stop",
            Action::Partition if self.fault.one_way => "one-way partition of",
            Action::Partition => "partition of",
            Action::Loss => &format!("{}% loss at", self.fault.loss_percent.unwrap_or_default()),
            Action::KillClients => return format!("kill {} clients", self.targets.len()),
        };
        match (&self.targets[..], self.ring_member_count, self.replica_count) {
            (&[index], 0, 0) => format!("{action} {} (leaf)", format_daemon_name(index)),
            (&[index], 0, _) => format!("{action} {} (replica)", format_daemon_name(index)),
            (&[index], ..) => format!("{action} {} (ring member)", format_daemon_name(index)),
            (targets, ring_member_count, 0) => {
                format!("{action} {} daemons ({ring_member_count} in the ring)", targets.len())
            }
            (targets, ring_member_count, replica_count) => format!(
                "{action} {} daemons ({ring_member_count} in the ring, {replica_count} other replicas)",
                targets.len()
            ),
        }
    }
}
