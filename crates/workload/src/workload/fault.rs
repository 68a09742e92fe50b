//! The fault tables of a workload, and their expansion into single faults.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::{Bounds, Workload};
use crate::random::{Stream, create_rng};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pause,
    Kill,
    Stop,
    Partition,
    Loss,
    KillClients,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    #[default]
    Random,
    TokenHolder,
    Leader,
    Previous,
    Next,
    Replica,
    Leaf,
    RingMajority,
    FailureDomain,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    #[serde(default)]
    pub target: Target,
    #[serde(default = "get_default_count")]
    pub count: usize,
    pub ring_member_count: Option<usize>,
    pub duration_s: Option<f64>,
    #[serde(default)]
    pub one_way: bool,
    pub loss_percent: Option<f64>,
    pub repeat: Option<Repeat>,
}

fn get_default_count() -> usize {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Repeat {
    /// Occurrences, the first included.
    pub count: usize,
    pub interval_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    pub actions: Vec<Action>,
    pub gap_s: Bounds<f64>,
    pub duration_s: Bounds<f64>,
    pub max_daemon_count: usize,
    pub max_client_count: usize,
    pub loss_percent: f64,
}

impl Workload {
    /// Returns every fault that starts before `duration_s`, by start time, with repeated and random faults expanded.
    pub fn expand_faults(&self) -> Vec<Fault> {
        let mut faults = Vec::new();
        for fault in &self.faults {
            let repeat = fault.repeat.unwrap_or(Repeat { count: 1, interval_s: 0.0 });
            let start_times = (0..repeat.count).map(|index| fault.at_s + index as f64 * repeat.interval_s);
            let start_times = start_times.take_while(|&at_s| at_s < self.duration_s);
            faults.extend(start_times.map(|at_s| Fault { at_s, repeat: None, ..*fault }));
        }
        if let Some(random_faults) = &self.random_faults {
            let mut rng = create_rng(self.seed, Stream::RandomFaults);
            let mut previous_end_s = 0.0;
            loop {
                let fault = random_faults.draw_fault(&mut rng, previous_end_s);
                previous_end_s = fault.at_s + fault.duration_s.unwrap_or_default();
                if previous_end_s >= self.duration_s {
                    break;
                }
                faults.push(fault);
            }
        }
        faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        faults
    }
}

impl RandomFaults {
    fn draw_fault(&self, rng: &mut Rng, previous_end_s: f64) -> Fault {
        let mut draw_seconds = |bounds: Bounds<f64>| bounds.min + rng.f64() * (bounds.max - bounds.min);
        let (gap_s, duration_s) = (draw_seconds(self.gap_s), draw_seconds(self.duration_s));
        let action = self.actions[rng.usize(..self.actions.len())];
        let is_client_fault = action == Action::KillClients;
        let count = rng.usize(1..=if is_client_fault { self.max_client_count } else { self.max_daemon_count });
        Fault {
            at_s: previous_end_s + gap_s,
            action,
            target: if is_client_fault || rng.bool() { Target::Random } else { Target::TokenHolder },
            count,
            ring_member_count: None,
            duration_s: Some(duration_s),
            one_way: action == Action::Partition && rng.bool(),
            loss_percent: (action == Action::Loss).then_some(self.loss_percent),
            repeat: None,
        }
    }
}

impl Action {
    /// Whether the fault's daemons have no process until it ends.
    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::Stop)
    }

    /// Whether the targets' clients lose their connections in any case.
    pub fn ends_connections(self) -> bool {
        self.ends_process() || self == Self::KillClients
    }
}
