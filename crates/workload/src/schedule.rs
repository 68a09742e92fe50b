//! The open-loop sequence of sends, joins and leaves of the whole cluster.
//!
//! Every generator computes the same sequence and executes the operations of its own clients, so senders follow
//! the changing membership without any communication between generators.

use fastrand::Rng;
use ordercast_wire::request::Service;

use crate::plan::Plan;
use crate::random::{Stream, WeightedIndex, create_rng, draw_exponential};
use crate::workload::{Burst, Workload};

/// Draws after which a membership change is omitted, because almost no client qualifies for it.
const MAX_DRAW_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Microseconds from the start of the load.
    pub time_us: u32,
    pub client_index: u32,
    pub group_index: u32,
    pub kind: OperationKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    Send(ScheduledSend),
    Join,
    Leave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledSend {
    pub service: Service,
    pub second_group_index: Option<u32>,
    pub payload_bytes: u32,
    /// Distinct members of the addressed groups if every earlier operation has taken effect.
    pub recipient_count: u32,
}

/// A Poisson process whose rate is constant between the boundaries of bursts.
struct Arrivals {
    rng: Rng,
    /// End time in seconds and rate of each remaining interval, the latest first.
    intervals: Vec<(f64, f64)>,
    /// Infinite after the last arrival.
    next_time_s: f64,
}

impl Arrivals {
    fn new(workload: &Workload, stream: Stream, base_rate: f64, get_factor: impl Fn(&Burst) -> f64) -> Self {
        let get_span =
            |burst: &Burst| workload.warmup_s + burst.at_s..workload.warmup_s + burst.at_s + burst.duration_s;
        let mut end_times: Vec<f64> =
            workload.bursts.iter().map(get_span).flat_map(|span| [span.start, span.end]).collect();
        end_times.retain(|&time_s| time_s < workload.get_load_seconds());
        end_times.push(workload.get_load_seconds());
        end_times.sort_by(|left, right| right.total_cmp(left));
        let get_rate_before = |end_s: f64| {
            let bursts =
                workload.bursts.iter().filter(|burst| get_span(burst).start < end_s && end_s <= get_span(burst).end);
            base_rate * bursts.map(&get_factor).product::<f64>()
        };
        let intervals = end_times.into_iter().map(|end_s| (end_s, get_rate_before(end_s))).collect();
        let mut arrivals = Self { rng: create_rng(workload.seed, stream), intervals, next_time_s: 0.0 };
        arrivals.advance_time();
        arrivals
    }

    fn advance_time(&mut self) {
        while let Some(&(end_s, rate)) = self.intervals.last() {
            self.next_time_s += draw_exponential(&mut self.rng) / rate;
            if self.next_time_s < end_s {
                return;
            }
            // The process is memoryless, so it can restart at the boundary.
            self.next_time_s = end_s;
            self.intervals.pop();
        }
        self.next_time_s = f64::INFINITY;
    }
}

/// Yields every [`Operation`] in time order.
pub struct Schedule<'a> {
    plan: &'a Plan,
    /// The sorted members of each group after the operations so far.
    members: Vec<Vec<u32>>,
    sends: Arrivals,
    changes: Arrivals,
    traffic_classes: WeightedIndex,
    churn_classes: WeightedIndex,
    ranks_by_class: Vec<WeightedIndex>,
    payload_ranges: WeightedIndex,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let workload = &plan.workload;
        let classes = || workload.group_classes.iter();
        let mut members: Vec<_> = plan.groups.iter().map(|group| group.members.clone()).collect();
        members.iter_mut().for_each(|members| members.sort_unstable());
        let change_rate = workload.membership_change_rate;
        Self {
            plan,
            members,
            sends: Arrivals::new(workload, Stream::Sends, workload.message_rate, |burst| burst.message_rate_factor),
            changes: Arrivals::new(workload, Stream::Churn, change_rate, |burst| burst.membership_change_rate_factor),
            traffic_classes: WeightedIndex::new(classes().map(|class| class.traffic_share)),
            churn_classes: WeightedIndex::new(classes().map(|class| class.churn_share)),
            ranks_by_class: classes().map(|class| WeightedIndex::new(class.compute_popularities())).collect(),
            payload_ranges: WeightedIndex::new(workload.payload_bytes.iter().map(|range| range.weight)),
        }
    }

    fn draw_send(&mut self) -> Operation {
        let (workload, rng) = (&self.plan.workload, &mut self.sends.rng);
        let draw_group = |class_index: usize, rng: &mut Rng| {
            self.plan.class_ranges[class_index].start + self.ranks_by_class[class_index].draw_index(rng)
        };
        let class_index = self.traffic_classes.draw_index(rng);
        let class = &workload.group_classes[class_index];
        let group_index = draw_group(class_index, rng);
        let members = &self.members[group_index];
        let client_index = match rng.f64() < class.nonmember_sender_share {
            true => rng.u32(..workload.client_count as u32),
            false => members[rng.usize(..members.len())],
        };
        let second_group_index = class
            .also_to
            .as_ref()
            .filter(|also_to| rng.f64() < also_to.share)
            .and_then(|also_to| workload.find_class_index(&also_to.class))
            .map(|class_index| draw_group(class_index, rng))
            .filter(|&index| index != group_index);
        let recipient_count = second_group_index.map_or(members.len(), |index| {
            let others = &self.members[index];
            others.len() + members.iter().filter(|member| others.binary_search(member).is_err()).count()
        });
        let range = workload.payload_bytes[self.payload_ranges.draw_index(rng)];
        let send = ScheduledSend {
            service: if rng.f64() < class.safe_share { Service::Safe } else { Service::Agreed },
            second_group_index: second_group_index.map(|index| index as u32),
            payload_bytes: rng.usize(range.min..=range.max) as u32,
            recipient_count: recipient_count as u32,
        };
        let time_us = (self.sends.next_time_s * 1e6) as u32;
        Operation { time_us, client_index, group_index: group_index as u32, kind: OperationKind::Send(send) }
    }

    /// Keeps each group within one member of its initial size, and never empty.
    fn draw_change(&mut self) -> Option<Operation> {
        let (plan, rng) = (self.plan, &mut self.changes.rng);
        let class_index = self.churn_classes.draw_index(rng);
        let group_index = plan.class_ranges[class_index].start + self.ranks_by_class[class_index].draw_index(rng);
        let (group, members) = (&plan.groups[group_index], &mut self.members[group_index]);
        let initial_count = group.members.len();
        let is_join =
            members.len() < initial_count || members.len() == initial_count && (initial_count == 1 || rng.bool());
        let client_index =
            (0..MAX_DRAW_COUNT)
                .map(|_| {
                    if is_join {
                        group.draw_candidate(&plan.workload, rng)
                    } else {
                        members[rng.usize(..members.len())]
                    }
                })
                .find(|client| {
                    !plan.slow_readers.contains_key(client) && members.binary_search(client).is_err() == is_join
                })?;
        let kind = match members.binary_search(&client_index) {
            Ok(index) => {
                members.remove(index);
                OperationKind::Leave
            }
            Err(index) => {
                members.insert(index, client_index);
                OperationKind::Join
            }
        };
        let time_us = (self.changes.next_time_s * 1e6) as u32;
        Some(Operation { time_us, client_index, group_index: group_index as u32, kind })
    }
}

impl Iterator for Schedule<'_> {
    type Item = Operation;

    fn next(&mut self) -> Option<Operation> {
        while self.changes.next_time_s < self.sends.next_time_s {
            let change = self.draw_change();
            self.changes.advance_time();
            if change.is_some() {
                return change;
            }
        }
        let send = self.sends.next_time_s.is_finite().then(|| self.draw_send())?;
        self.sends.advance_time();
        Some(send)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::load_small_workload;

    fn create_plan(overrides: &[&str]) -> Plan {
        Plan::new(load_small_workload(overrides).unwrap()).unwrap()
    }

    fn assert_near(actual: usize, expected: f64) {
        assert!((actual as f64 - expected).abs() < 5.0 * expected.sqrt(), "{actual} is not near {expected}");
    }

    #[test]
    fn seed_determines_the_operations() {
        let collect = |seed| Schedule::new(&create_plan(&[seed])).collect::<Vec<_>>();
        assert!(collect("seed=1") == collect("seed=1"));
        assert!(collect("seed=1") != collect("seed=2"));
    }

    #[test]
    fn rates_and_shares_follow_the_workload() {
        let burst = "burst=[{at_s=3, duration_s=2, message_rate_factor=4, membership_change_rate_factor=0}]";
        let plan = create_plan(&[burst]);
        let operations: Vec<_> = Schedule::new(&plan).collect();
        assert!(operations.is_sorted_by_key(|operation| operation.time_us));
        let (sends, changes): (Vec<Operation>, Vec<Operation>) =
            operations.iter().partition(|operation| matches!(operation.kind, OperationKind::Send(_)));
        let is_in_burst = |operation: &&Operation| (5_000_000..7_000_000).contains(&operation.time_us);
        assert_near(sends.iter().filter(is_in_burst).count(), 40_000.0);
        assert_near(sends.len(), 140_000.0);
        assert_eq!(changes.iter().filter(is_in_burst).count(), 0);
        assert_near(changes.len(), 1000.0);
        let is_to_depot = |send: &&Operation| plan.groups[send.group_index as usize].class_index == 1;
        assert_near(sends.iter().filter(is_to_depot).count(), 140_000.0 * 0.039);
    }

    #[test]
    fn churn_respects_sizes_spans_and_slow_readers() {
        let plan = create_plan(&["membership_change_rate=2000", "group_class.depot.daemon_span=3"]);
        let mut members: Vec<_> = plan.groups.iter().map(|group| group.members.clone()).collect();
        for Operation { client_index, group_index, kind, .. } in Schedule::new(&plan) {
            let (group, members) = (&plan.groups[group_index as usize], &mut members[group_index as usize]);
            match kind {
                OperationKind::Send(_) => {
                    assert!(group.class_index == 0 || members.contains(&client_index));
                    continue;
                }
                OperationKind::Join => {
                    assert!(!members.contains(&client_index));
                    members.push(client_index);
                }
                OperationKind::Leave => {
                    members.remove(members.iter().position(|&member| member == client_index).unwrap());
                }
            }
            assert!(!plan.slow_readers.contains_key(&client_index));
            assert!(members.len().abs_diff(group.members.len()) <= 1);
            let daemons: hashbrown::HashSet<_> =
                members.iter().map(|&member| plan.workload.get_daemon_index(member)).collect();
            assert!(group.class_index != 1 || daemons.len() <= 3);
        }
    }
}
