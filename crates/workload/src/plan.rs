//! The groups, their initial members and the slow readers, as the seed determines them.

use std::ops::Range;

use anyhow::{Result, ensure};
use fastrand::Rng;
use hashbrown::{HashMap, HashSet};

use crate::random::{Stream, create_rng};
use crate::workload::{GroupClass, Workload};

#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    pub class_index: usize,
    /// Client indices of the initial members.
    pub members: Vec<u32>,
    /// The daemons that members are drawn from. Empty if any daemon may have a member.
    daemon_indices: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub workload: Workload,
    /// Class by class, and within a class by decreasing popularity.
    pub groups: Vec<Group>,
    /// The indices in `groups` of each class.
    pub class_ranges: Vec<Range<usize>>,
    /// Maps the index of each slow reader to the index of its `slow_reader` table.
    pub slow_readers: HashMap<u32, usize>,
}

impl Plan {
    pub fn new(workload: Workload) -> Result<Self> {
        let mut rng = create_rng(workload.seed, Stream::Membership);
        let (mut groups, mut class_ranges) = (Vec::new(), Vec::new());
        for (class_index, class) in workload.group_classes.iter().enumerate() {
            class_ranges.push(groups.len()..groups.len() + class.group_count);
            groups.extend((0..class.group_count).map(|_| Group::draw(&workload, class, class_index, &mut rng)));
        }
        let mut plan = Self { workload, groups, class_ranges, slow_readers: HashMap::new() };
        plan.select_slow_readers()?;
        Ok(plan)
    }

    /// Takes members of the busiest groups, at most half of each, so that those groups also have normal readers.
    fn select_slow_readers(&mut self) -> Result<()> {
        for (table_index, readers) in self.workload.slow_readers.iter().enumerate() {
            let class_index = self.workload.find_class_index(&readers.class).expect("the workload was validated");
            let expected_count = self.slow_readers.len() + readers.client_count;
            let groups = &self.groups[self.class_ranges[class_index].clone()];
            for &client_index in groups.iter().flat_map(|group| &group.members[..group.members.len().div_ceil(2)]) {
                if self.slow_readers.len() < expected_count {
                    self.slow_readers.entry(client_index).or_insert(table_index);
                }
            }
            ensure!(
                self.slow_readers.len() == expected_count,
                "slow_reader.{table_index}.client_count is {}, but class {:?} has too few members",
                readers.client_count,
                readers.class
            );
        }
        Ok(())
    }

    /// Returns `CLASS/RANK` for each group.
    pub fn format_group_names(&self) -> Vec<String> {
        let classes = self.workload.group_classes.iter();
        classes.flat_map(|class| (0..class.group_count).map(move |rank| format!("{}/{rank}", class.name))).collect()
    }

    /// Returns the mean number of messages per second to each group, outside bursts.
    pub fn estimate_group_rates(&self) -> Vec<f64> {
        let classes = &self.workload.group_classes;
        let estimate_class = |class: &GroupClass| {
            let get_copied_share = |source: &GroupClass| {
                Some(source.traffic_share * source.also_to.as_ref().filter(|to| to.class == class.name)?.share)
            };
            let share = class.traffic_share + classes.iter().filter_map(get_copied_share).sum::<f64>();
            let scale = self.workload.message_rate * share / class.compute_popularities().sum::<f64>();
            class.compute_popularities().map(move |popularity| popularity * scale)
        };
        classes.iter().flat_map(estimate_class).collect()
    }

    /// Returns the mean number of deliveries per second, outside bursts.
    pub fn estimate_delivery_rate(&self) -> f64 {
        self.estimate_group_rates()
            .iter()
            .zip(&self.groups)
            .map(|(rate, group)| rate * group.members.len() as f64)
            .sum()
    }
}

impl Group {
    fn draw(workload: &Workload, class: &GroupClass, class_index: usize, rng: &mut Rng) -> Self {
        let daemon_indices = match class.daemon_span {
            span if span == 0 || span >= workload.daemon_count => Vec::new(),
            span => rng.choose_multiple(0..workload.daemon_count, span),
        };
        let mut group = Self { class_index, members: Vec::new(), daemon_indices };
        let member_count = rng.usize(class.member_count.min..=class.member_count.max);
        let mut distinct_members = HashSet::new();
        while group.members.len() < member_count {
            let client_index = group.draw_candidate(workload, rng);
            if distinct_members.insert(client_index) {
                group.members.push(client_index);
            }
        }
        group
    }

    /// Draws a client that `daemon_span` allows in this group. It may be a member already.
    pub fn draw_candidate(&self, workload: &Workload, rng: &mut Rng) -> u32 {
        let Some(&daemon_index) = rng.choice(&self.daemon_indices) else {
            return rng.u32(..workload.client_count as u32);
        };
        let local_client_count = (workload.client_count - daemon_index).div_ceil(workload.daemon_count);
        (daemon_index + rng.usize(..local_client_count) * workload.daemon_count) as u32
    }
}
