//! The range and consistency checks of a workload. Each error names the key and its value.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use ordercast_wire::limits::{MAX_DAEMON_COUNT, MAX_PAYLOAD_BYTES};

use super::{Action, Fault, GroupClass, MIN_PAYLOAD_BYTES, RandomFaults, SlowReaders, Target, Workload};

/// Times are recorded as 32-bit microseconds, which overflow after 71 minutes.
const SECONDS: RangeInclusive<f64> = 0.0..=3600.0;
const POSITIVE_SECONDS: RangeInclusive<f64> = 0.001..=3600.0;
const RATE: RangeInclusive<f64> = 0.0..=1e7;
const FACTOR: RangeInclusive<f64> = 0.0..=1000.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const PERCENT: RangeInclusive<f64> = 0.0..=100.0;
const MAX_CLIENT_COUNT: usize = 1_000_000;
const MAX_GROUP_COUNT: usize = 1_000_000;
const MAX_MEMBERSHIP_COUNT: usize = 50_000_000;
const MAX_CLASS_COUNT: usize = 64;

fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{key} is {value}, expected {} to {}", range.start(), range.end());
    Ok(())
}

/// Runs `check` on each element, and adds `key.INDEX` to its error.
fn check_elements<T>(key: &str, elements: &[T], check: impl Fn(&T) -> Result<()>) -> Result<()> {
    elements
        .iter()
        .enumerate()
        .try_for_each(|(index, element)| check(element).with_context(|| format!("in {key}.{index}")))
}

impl Workload {
    pub(super) fn validate_values(&self) -> Result<()> {
        check_range("daemon_count", self.daemon_count, 1..=MAX_DAEMON_COUNT)?;
        check_range("client_count", self.client_count, 1..=MAX_CLIENT_COUNT)?;
        check_range("message_rate", self.message_rate, RATE)?;
        check_range("membership_change_rate", self.membership_change_rate, RATE)?;
        check_range("warmup_s", self.warmup_s, 0.0..=60.0)?;
        check_range("duration_s", self.duration_s, POSITIVE_SECONDS)?;
        check_range("failure_domain_count", self.failure_domain_count, 0..=self.daemon_count)?;
        check_range("liveness_timeout_s", self.liveness_timeout_s.unwrap_or(1.0), POSITIVE_SECONDS)?;
        check_range("resuming_client_share", self.resuming_client_share, SHARE)?;
        check_range("prefix_shard_count", self.prefix_shard_count as usize, 0..=self.client_count)?;
        check_range("network.one_way_delay_us", self.network.one_way_delay_us, 0..=1_000_000)?;
        check_range("network.jitter_us", self.network.jitter_us, 0..=1_000_000)?;
        check_range("network.loss_percent", self.network.loss_percent, PERCENT)?;
        check_range("network.duplicate_percent", self.network.duplicate_percent, PERCENT)?;

        ensure!(!self.payload_bytes.is_empty(), "payload_bytes is empty, expected at least one range");
        check_elements("payload_bytes", &self.payload_bytes, |range| {
            check_range("min", range.min, MIN_PAYLOAD_BYTES..=MAX_PAYLOAD_BYTES)?;
            check_range("max", range.max, range.min..=MAX_PAYLOAD_BYTES)?;
            check_range("weight", range.weight, 1e-9..=1e9)
        })?;

        check_range("the number of group_class tables", self.group_classes.len(), 1..=MAX_CLASS_COUNT)?;
        check_elements("group_class", &self.group_classes, |class| self.validate_class(class))?;
        self.check_share_sum("traffic_share", |class| class.traffic_share)?;
        self.check_share_sum("churn_share", |class| class.churn_share)?;

        check_elements("burst", &self.bursts, |burst| {
            check_range("at_s", burst.at_s, SECONDS)?;
            check_range("duration_s", burst.duration_s, POSITIVE_SECONDS)?;
            check_range("message_rate_factor", burst.message_rate_factor, FACTOR)?;
            check_range("membership_change_rate_factor", burst.membership_change_rate_factor, FACTOR)
        })?;
        check_elements("slow_reader", &self.slow_readers, |readers| self.validate_slow_readers(readers))?;
        check_elements("fault", &self.faults, |fault| self.validate_fault(fault))?;
        if let Some(random_faults) = &self.random_faults {
            self.validate_random_faults(random_faults).context("in random_faults")?;
        }
        let first_daemon_fault = self.expand_faults().into_iter().find(|fault| fault.action != Action::KillClients);
        ensure!(
            first_daemon_fault.is_none_or(|fault| fault.target != Target::Previous),
            "the first fault on daemons has target = \"previous\""
        );
        Ok(())
    }

    pub(super) fn validate_start_times(&self) -> Result<()> {
        let check_start = |at_s: f64| {
            ensure!(at_s < self.duration_s, "at_s is {at_s}, expected less than duration_s ({})", self.duration_s);
            Ok(())
        };
        check_elements("burst", &self.bursts, |burst| check_start(burst.at_s))?;
        check_elements("fault", &self.faults, |fault| check_start(fault.at_s))
    }

    fn check_share_sum(&self, key: &str, get_share: impl Fn(&GroupClass) -> f64) -> Result<()> {
        let sum: f64 = self.group_classes.iter().map(get_share).sum();
        ensure!((sum - 1.0).abs() < 1e-6, "the {key} values of the group classes sum to {sum}, expected 1");
        Ok(())
    }

    fn check_class_exists(&self, key: &str, name: &str) -> Result<()> {
        ensure!(self.find_class_index(name).is_some(), "{key} is {name:?}, but no group_class has that name");
        Ok(())
    }

    fn validate_class(&self, class: &GroupClass) -> Result<()> {
        let name = &class.name;
        let is_valid = (1..=200).contains(&name.len()) && !name.starts_with('@') && !name.contains(char::is_control);
        ensure!(is_valid, "name is {name:?}, expected 1 to 200 bytes, with no control character and no leading '@'");
        let use_count = self.group_classes.iter().filter(|other| other.name == *name).count();
        ensure!(use_count == 1, "name {name:?} is used by {use_count} classes");
        check_range("group_count", class.group_count, 1..=MAX_GROUP_COUNT)?;
        check_range("daemon_span", class.daemon_span, 0..=MAX_DAEMON_COUNT)?;
        let candidate_count = match class.daemon_span {
            span if span == 0 || span >= self.daemon_count => self.client_count,
            span => span * (self.client_count / self.daemon_count),
        };
        check_range("member_count.min", class.member_count.min, 1..=MAX_CLIENT_COUNT)?;
        check_range("member_count.max", class.member_count.max, class.member_count.min..=MAX_CLIENT_COUNT)?;
        ensure!(
            class.member_count.max <= candidate_count,
            "member_count.max is {}, but client_count and daemon_span allow {candidate_count} members",
            class.member_count.max
        );
        let membership_count = class.group_count * class.member_count.max;
        check_range("group_count times member_count.max", membership_count, 1..=MAX_MEMBERSHIP_COUNT)?;
        check_range("traffic_share", class.traffic_share, SHARE)?;
        check_range("churn_share", class.churn_share, SHARE)?;
        check_range("zipf_exponent", class.zipf_exponent, 0.0..=10.0)?;
        check_range("safe_share", class.safe_share, SHARE)?;
        check_range("nonmember_sender_share", class.nonmember_sender_share, SHARE)?;
        if let Some(also_to) = &class.also_to {
            self.check_class_exists("also_to.class", &also_to.class)?;
            check_range("also_to.share", also_to.share, SHARE)?;
        }
        Ok(())
    }

    fn validate_slow_readers(&self, readers: &SlowReaders) -> Result<()> {
        self.check_class_exists("class", &readers.class)?;
        check_range("client_count", readers.client_count, 1..=self.client_count)?;
        check_range("read_rate_factor", readers.read_rate_factor, SHARE)?;
        readers
            .receive_limit_bytes
            .map_or(Ok(()), |bytes| check_range("receive_limit_bytes", bytes, 1..=u32::MAX.into()))
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        check_range("at_s", fault.at_s, SECONDS)?;
        check_range("duration_s", fault.duration_s.unwrap_or_default(), SECONDS)?;
        let max_count = match (fault.action, fault.target) {
            (Action::KillClients, target) => {
                ensure!(target == Target::Random, "action = \"kill_clients\" requires target = \"random\"");
                ensure!(fault.ring_member_count.is_none(), "action = \"kill_clients\" takes no ring_member_count");
                self.client_count
            }
            (_, Target::FailureDomain) => {
                ensure!(self.failure_domain_count > 0, "target = \"failure_domain\" requires failure_domain_count");
                self.failure_domain_count
            }
            _ => self.daemon_count,
        };
        check_range("count", fault.count, 1..=max_count)?;
        if let Some(ring_member_count) = fault.ring_member_count {
            ensure!(fault.target == Target::Random, "ring_member_count requires target = \"random\"");
            check_range("ring_member_count", ring_member_count, 0..=fault.count)?;
        }
        ensure!(!fault.one_way || fault.action == Action::Partition, "one_way = true requires action = \"partition\"");
        ensure!(
            fault.loss_percent.is_some() || fault.action != Action::Loss,
            "action = \"loss\" requires loss_percent"
        );
        check_range("loss_percent", fault.loss_percent.unwrap_or_default(), PERCENT)?;
        if let Some(repeat) = fault.repeat {
            let duration_s = fault.duration_s.context("repeat requires duration_s")?;
            check_range("repeat.count", repeat.count, 1..=10_000)?;
            check_range("repeat.interval_s", repeat.interval_s, duration_s..=*SECONDS.end())?;
        }
        Ok(())
    }

    fn validate_random_faults(&self, faults: &RandomFaults) -> Result<()> {
        ensure!(!faults.actions.is_empty(), "actions is empty, expected at least one action");
        check_range("gap_s.min", faults.gap_s.min, 0.1..=*SECONDS.end())?;
        check_range("gap_s.max", faults.gap_s.max, faults.gap_s.min..=*SECONDS.end())?;
        check_range("duration_s.min", faults.duration_s.min, SECONDS)?;
        check_range("duration_s.max", faults.duration_s.max, faults.duration_s.min..=*SECONDS.end())?;
        check_range("max_daemon_count", faults.max_daemon_count, 1..=self.daemon_count)?;
        check_range("max_client_count", faults.max_client_count, 1..=self.client_count)?;
        check_range("loss_percent", faults.loss_percent, PERCENT)
    }
}
