//! Decides which observations the scenario's faults explain.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashSet;

use crate::history::{NEVER, SendEntry};
use crate::log::hash_name;
use crate::{FaultKind, Scenario};

pub(crate) struct FaultEntry {
    pub kind: FaultKind,
    /// Sorted.
    pub daemon_keys: Vec<u64>,
    pub start_ns: u64,
    pub end_ns: u64,
    /// From the start until the daemons have caught up.
    pub impact: Range<u64>,
}

impl FaultEntry {
    pub fn has_daemon(&self, daemon_key: u64) -> bool {
        self.daemon_keys.binary_search(&daemon_key).is_ok()
    }

    pub fn ends_process(&self) -> bool {
        matches!(self.kind, FaultKind::Kill | FaultKind::Stop)
    }

    pub fn loses_state(&self) -> bool {
        !matches!(self.kind, FaultKind::Pause | FaultKind::Partition | FaultKind::Degraded | FaultKind::MildlyDegraded)
    }

    /// A daemon that lacks a payload still counts for quorum.
    fn affects_quorum(&self) -> bool {
        !matches!(self.kind, FaultKind::PayloadLoss | FaultKind::MildlyDegraded)
    }
}

/// A period with more than `tolerated_failure_count` failed daemons.
struct Overrun {
    period: Range<u64>,
    /// Whether the cluster can stall for the whole period, instead of continuing or starting a new generation.
    may_stall: bool,
    /// Whether a failed daemon has lost its state. Otherwise the generation ends only after `removal_timeout`.
    loses_state: bool,
}

pub(crate) struct FaultIndex<'a> {
    pub scenario: &'a Scenario,
    pub entries: Vec<FaultEntry>,
    overruns: Vec<Overrun>,
}

pub(crate) fn has_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start <= second.end && second.start <= first.end
}

impl<'a> FaultIndex<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let create_entry = |fault: &crate::Fault| {
            let mut daemon_keys: Vec<u64> = fault.daemon_names.iter().map(|name| hash_name(name)).collect();
            daemon_keys.sort_unstable();
            let (start_ns, end_ns) = (fault.start_ns, fault.end_ns.unwrap_or(NEVER));
            let impact =
                start_ns.saturating_sub(scenario.clock_error_ns)..end_ns.saturating_add(scenario.recovery_timeout_ns);
            FaultEntry { kind: fault.kind, daemon_keys, start_ns, end_ns, impact }
        };
        let entries: Vec<FaultEntry> = scenario.faults.iter().map(create_entry).collect();
        let mut boundaries: Vec<u64> =
            entries.iter().flat_map(|fault| [fault.impact.start, fault.impact.end]).collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        let find_overrun = |pair: &[u64]| {
            let current = entries.iter().filter(|fault| fault.affects_quorum() && fault.impact.contains(&pair[0]));
            let mut failed_keys: Vec<u64> = current.clone().flat_map(|fault| &fault.daemon_keys).copied().collect();
            failed_keys.sort_unstable();
            failed_keys.dedup();
            let lacks_majority = 2 * failed_keys.len() >= scenario.daemon_count;
            let may_stall = lacks_majority || current.clone().any(|fault| !fault.ends_process());
            let is_overrun = lacks_majority || failed_keys.len() > scenario.tolerated_failure_count;
            let loses_state = current.clone().any(FaultEntry::loses_state);
            is_overrun.then_some(Overrun { period: pair[0]..pair[1], may_stall, loses_state })
        };
        let overruns = boundaries.windows(2).filter_map(find_overrun).collect();
        Self { scenario, entries, overruns }
    }

    /// Lists the faults of one daemon whose impact overlaps `period`.
    pub fn list_faults(&self, daemon_key: u64, period: Range<u64>) -> impl Iterator<Item = &FaultEntry> {
        self.entries.iter().filter(move |fault| has_overlap(&fault.impact, &period) && fault.has_daemon(daemon_key))
    }

    /// Whether the daemon and a majority of the hosts had no fault in the two `removal_timeout`s before `time_ns`.
    pub fn is_in_intact_majority(&self, daemon_key: u64, time_ns: u64) -> bool {
        let period = time_ns.saturating_sub(self.scenario.removal_timeout_ns.saturating_mul(2))..time_ns;
        // A scenario describes a stall of the ring as such a fault of all daemons.
        let is_stall = |fault: &FaultEntry| {
            fault.kind == FaultKind::Degraded && fault.daemon_keys.len() == self.scenario.daemon_count
        };
        let faults = self.entries.iter().filter(|fault| has_overlap(&fault.impact, &period) && !is_stall(fault));
        let failed_keys = HashSet::<_>::from_iter(faults.flat_map(|fault| &fault.daemon_keys));
        !failed_keys.contains(&daemon_key) && 2 * failed_keys.len() < self.scenario.daemon_count
    }

    /// Whether too many daemons failed during `period`, or so recently that a new generation can start in it.
    pub fn has_overrun(&self, period: Range<u64>) -> bool {
        self.list_recent_overruns(period).next().is_some()
    }

    /// Whether such an overrun can have destroyed the ring, so that even the other daemons' generation ends.
    pub fn may_lose_ring(&self, period: Range<u64>) -> bool {
        self.list_recent_overruns(period).any(|overrun| overrun.loses_state)
    }

    fn list_recent_overruns(&self, period: Range<u64>) -> impl Iterator<Item = &Overrun> {
        let period = period.start.saturating_sub(self.scenario.removal_timeout_ns.saturating_mul(2))..period.end;
        self.overruns.iter().filter(move |overrun| has_overlap(&overrun.period, &period))
    }

    /// Whether an outage of the daemon overlaps `period`, and has reached `removal_timeout` or the retention limit by its end.
    pub fn has_long_outage(&self, daemon_key: u64, period: Range<u64>) -> bool {
        let own_faults =
            self.list_faults(daemon_key, 0..NEVER).filter(|fault| fault.affects_quorum() && !fault.ends_process());
        let stalls = self.overruns.iter().filter(|overrun| overrun.may_stall).map(|overrun| overrun.period.clone());
        let mut outages: Vec<Range<u64>> = own_faults.map(|fault| fault.impact.clone()).chain(stalls).collect();
        outages.sort_unstable_by_key(|outage| outage.start);
        outages.dedup_by(|next, merged| {
            let is_contiguous = next.start <= merged.end;
            merged.end = if is_contiguous { merged.end.max(next.end) } else { merged.end };
            is_contiguous
        });
        let has_mild_overflow = self.list_faults(daemon_key, period.clone()).any(|fault| {
            fault.kind == FaultKind::MildlyDegraded && self.has_retention_overflow(daemon_key, &fault.impact)
        });
        has_mild_overflow
            || outages.iter().filter(|outage| has_overlap(outage, &period)).any(|outage| {
                let elapsed = outage.start..outage.end.min(period.end);
                elapsed.end - elapsed.start >= self.scenario.removal_timeout_ns
                    || self.has_retention_overflow(daemon_key, &elapsed)
            })
    }

    /// Returns the end of the first `recovery_timeout_ns` from `time_ns` in which no fault starts. A request that exists
    /// at `time_ns` can be unordered until then, because each fault interrupts the recovery from the previous one.
    pub fn find_recovery_end(&self, time_ns: u64) -> u64 {
        let mut start_times = Vec::from_iter(self.entries.iter().map(|fault| fault.start_ns));
        start_times.sort_unstable();
        let add_timeout = |start_ns: u64| start_ns.saturating_add(self.scenario.recovery_timeout_ns);
        let extend_period =
            |end_ns: u64, start_ns| if start_ns <= end_ns { end_ns.max(add_timeout(start_ns)) } else { end_ns };
        start_times.into_iter().fold(add_timeout(time_ns), extend_period)
    }

    fn has_retention_overflow(&self, daemon_key: u64, period: &Range<u64>) -> bool {
        let overflows =
            self.scenario.retention_overflows.iter().filter(|overflow| has_overlap(&overflow.period_ns, period));
        overflows.flat_map(|overflow| &overflow.daemon_names).any(|name| hash_name(name) == daemon_key)
    }

    /// Whether a fault can delay the daemon's traffic at `time_ns`, given `timeout_ns` to recover.
    pub fn is_disturbed(&self, daemon_key: u64, time_ns: u64, timeout_ns: u64) -> bool {
        let period = time_ns.saturating_sub(timeout_ns)..time_ns.saturating_add(self.scenario.clock_error_ns);
        let is_recent = |fault: &FaultEntry| {
            // The other daemons recover from a permanent crash while it lasts.
            let is_excluded = fault.end_ns == NEVER && fault.ends_process() && !fault.has_daemon(daemon_key);
            has_overlap(&(fault.start_ns..if is_excluded { fault.start_ns } else { fault.end_ns }), &period)
        };
        self.entries.iter().any(is_recent) || self.has_overrun(period)
    }

    /// Whether a message was certainly both sent and first delivered during `fault`.
    pub fn is_within_fault(&self, fault: &FaultEntry, send: &SendEntry) -> bool {
        let clock_error_ns = self.scenario.clock_error_ns;
        fault.start_ns.saturating_add(clock_error_ns) < send.send_ns
            && send.first_delivery_ns.load(Relaxed).saturating_add(clock_error_ns) < fault.end_ns
    }
}
