//! The text report of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use crate::check::resources::{compute_median, list_long_lived_processes};
use crate::check::{CONTAINMENT_TIMEOUT_MS, Run};
use crate::faults::find_scheduled_target;
use crate::history::{Ending, Sample, Totals};
use crate::promise::Violation;

const SHOWN_VIOLATION_COUNT: usize = 5;
const RESOURCE_INTERVAL_COUNT: u32 = 6;
const RATE_INTERVAL_COUNT: u32 = 30;

pub struct Report<'a> {
    pub run: &'a Run,
    pub violations: &'a [Violation],
}

/// One recorded delivery to a client that reads at full speed.
struct Latency {
    sent_ms: u32,
    latency_ms: u32,
    daemons: [u32; 2],
}

fn compute_p99_ms<'a>(latencies: impl Iterator<Item = &'a Latency>) -> u32 {
    let mut sorted_ms = Vec::from_iter(latencies.map(|latency| latency.latency_ms));
    sorted_ms.sort_unstable();
    sorted_ms.get(sorted_ms.len() * 99 / 100).copied().unwrap_or(0)
}

impl Report<'_> {
    fn list_latencies(&self) -> Vec<Latency> {
        let (run, mut latencies) = (self.run, Vec::new());
        for (id, send) in &run.sends {
            for (recipient, time_ms) in run.deliveries.get(id).into_iter().flat_map(|delivered| &delivered.recipients) {
                let (sender, recipient) = (&run.connections[&id.sender], &run.connections[recipient]);
                if !recipient.is_slow_reader {
                    let (sent_ms, daemons) = (send.time_ms, [sender.daemon, recipient.daemon]);
                    latencies.push(Latency { sent_ms, latency_ms: time_ms.saturating_sub(sent_ms), daemons });
                }
            }
        }
        latencies.sort_by_key(|latency| latency.sent_ms);
        latencies
    }

    fn write_totals(&self, output: &mut Formatter, latencies: &[Latency]) -> fmt::Result {
        let run = self.run;
        let sum = |get_count: fn(&Totals) -> u64| run.totals.iter().map(|(_, totals)| get_count(totals)).sum::<u64>();
        let accepted_count = sum(|totals| totals.accepted_count);
        writeln!(
            output,
            "monitored: {accepted_count} accepted sends ({}/s), {} refused, {} deliveries, {} views, {} echo comparisons",
            accepted_count / u64::from(run.scenario.load_s.max(1)),
            sum(|totals| totals.refused_count),
            sum(|totals| totals.delivery_count),
            sum(|totals| totals.view_count),
            sum(|totals| totals.compared_count),
        )?;
        let median_ms = compute_median(latencies.iter().map(|latency| latency.latency_ms).collect());
        let (send_count, safe_count) = (run.sends.len(), run.sends.values().filter(|send| send.is_safe).count());
        writeln!(
            output,
            "recorded: {send_count} sends ({safe_count} safe), {} deliveries, median latency {median_ms} ms",
            latencies.len()
        )?;
        let mut ending_counts = BTreeMap::new();
        for connection in run.connections.values() {
            let name = connection.ending.map_or("AgentKilled".into(), |ending| format!("{ending:?}"));
            *ending_counts.entry(name).or_insert(0) += 1;
        }
        let generations: BTreeSet<_> = run.ring_epochs.keys().map(|(generation, _)| generation).collect();
        writeln!(output, "connections: {ending_counts:?}")?;
        writeln!(
            output,
            "faults: {}, suspensions: {}, generations: {}",
            run.group_faults().len(),
            run.suspensions.len(),
            generations.len()
        )
    }

    fn write_rates(&self, output: &mut Formatter, latencies: &[Latency]) -> fmt::Result {
        writeln!(output, "\nuntil_s accepted/s refused/s views/s median_latency_ms")?;
        let end_ms = self.run.scenario.get_load_end_ms();
        let interval_s = end_ms.div_ceil(1000 * RATE_INTERVAL_COUNT).max(1);
        for start_ms in (0..end_ms).step_by(1000 * interval_s as usize) {
            let interval = start_ms..start_ms + 1000 * interval_s;
            let compute_rate = |get_count: fn(&Totals) -> u64| {
                // Each record covers the second before its time.
                let selected =
                    self.run.totals.iter().filter(|(time_ms, _)| interval.contains(&time_ms.saturating_sub(1000)));
                selected.map(|(_, totals)| get_count(totals)).sum::<u64>() / u64::from(interval_s)
            };
            let selected = latencies.iter().filter(|latency| interval.contains(&latency.sent_ms));
            writeln!(
                output,
                "{:7} {:10} {:9} {:7} {:17}",
                interval.end / 1000,
                compute_rate(|totals| totals.accepted_count),
                compute_rate(|totals| totals.refused_count),
                compute_rate(|totals| totals.view_count),
                compute_median(selected.map(|latency| latency.latency_ms).collect()),
            )?;
        }
        Ok(())
    }

    /// The latencies are those between two daemons that no fault affects, of the sends around the fault.
    /// `later_p99_ms` is that of the sends from [`CONTAINMENT_TIMEOUT_MS`] after its start until its end.
    fn write_faults(&self, output: &mut Formatter, latencies: &[Latency]) -> fmt::Result {
        writeln!(
            output,
            "\nstart_s action        target     duration_ms daemons in_ring suspended others reformations disconnects p99_ms later_p99_ms stall_ms alone"
        )?;
        for (start_ms, parts) in self.run.group_faults() {
            let (fault, targets) = (parts[0], parts.iter().map(|part| part.daemon).collect::<BTreeSet<_>>());
            let consequences = self.run.find_consequences(fault);
            let interval = start_ms.saturating_sub(100)..fault.end_ms + 1500;
            let nearby = self
                .run
                .list_all_faults()
                .filter(|other| other.scheduled_ms < interval.end + 1000 && other.end_ms + 1500 > interval.start);
            let affected: BTreeSet<_> = nearby.map(|other| other.daemon).collect();
            let later = &latencies[latencies.partition_point(|latency| latency.sent_ms < interval.start)..];
            let unaffected = later
                .iter()
                .take_while(|latency| latency.sent_ms < interval.end)
                .filter(|latency| !latency.daemons.iter().any(|daemon| affected.contains(daemon)));
            let later_interval = start_ms + CONTAINMENT_TIMEOUT_MS..fault.end_ms;
            let later_latencies = unaffected.clone().filter(|latency| later_interval.contains(&latency.sent_ms));
            let disconnects = self.run.connections.values().filter(|connection| {
                let is_own_doing =
                    connection.is_slow_reader || matches!(connection.ending, Some(Ending::Closed | Ending::Survived));
                !is_own_doing && interval.contains(&connection.end_ms)
            });
            writeln!(
                output,
                "{:7.1} {:13} {:10} {:11} {:7} {:7} {:9} {:6} {:12} {:11} {:6} {:12} {:8} {}",
                f64::from(start_ms) / 1000.0,
                format!("{:?}", fault.action),
                find_scheduled_target(&self.run.scenario, start_ms)
                    .map_or("External".into(), |target| format!("{target:?}")),
                fault.end_ms.saturating_sub(start_ms),
                parts.len(),
                parts.iter().filter(|part| part.is_ring_member).count(),
                consequences.suspended_daemons.iter().filter(|daemon| targets.contains(daemon)).count(),
                consequences.suspended_daemons.iter().filter(|daemon| !affected.contains(daemon)).count(),
                consequences.reformation_count,
                disconnects.count(),
                compute_p99_ms(unaffected.clone()),
                compute_p99_ms(later_latencies),
                unaffected.map(|latency| latency.latency_ms).max().unwrap_or(0),
                consequences.is_alone,
            )?;
        }
        Ok(())
    }

    fn write_resources(&self, output: &mut Formatter, title: &str, samples: &[(u32, Sample)]) -> fmt::Result {
        writeln!(output, "\n{title}\nuntil_s median_rss_mib max_rss_mib median_descriptors max_descriptors")?;
        let scenario = &self.run.scenario;
        let interval_ms = scenario.load_s * 1000 / RESOURCE_INTERVAL_COUNT;
        for index in 0..RESOURCE_INTERVAL_COUNT {
            let start_ms = scenario.get_load_start_ms() + index * interval_ms;
            let summarize_values = |get_value: fn(&Sample) -> u32| {
                let selected =
                    samples.iter().filter(|(time_ms, _)| (start_ms..start_ms + interval_ms).contains(time_ms));
                let values: Vec<_> = selected.map(|(_, sample)| get_value(sample)).collect();
                (values.iter().copied().max().unwrap_or(0), compute_median(values))
            };
            let (max_kib, median_kib) = summarize_values(|sample| sample.rss_kib);
            let (max_count, median_count) = summarize_values(|sample| sample.descriptor_count);
            let (end_s, [median_mib, max_mib]) =
                ((start_ms + interval_ms) / 1000, [median_kib, max_kib].map(|kib| f64::from(kib) / 1024.0));
            writeln!(output, "{end_s:7} {median_mib:14.1} {max_mib:11.1} {median_count:18} {max_count:15}")?;
        }
        Ok(())
    }
}

impl Display for Report<'_> {
    fn fmt(&self, output: &mut Formatter) -> fmt::Result {
        let latencies = self.list_latencies();
        self.write_totals(output, &latencies)?;
        self.write_rates(output, &latencies)?;
        self.write_faults(output, &latencies)?;
        self.write_resources(output, "all daemons", &self.run.samples)?;
        let mut processes = list_long_lived_processes(self.run);
        let longest = processes.iter().map(Vec::len).max();
        processes.retain(|samples| Some(samples.len()) == longest);
        if !processes.is_empty() {
            self.write_resources(
                output,
                &format!("the {} longest-lived processes", processes.len()),
                &processes.concat(),
            )?;
        }
        let mut evidence: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.violations
            .iter()
            .for_each(|violation| evidence.entry(violation.promise).or_default().push(&violation.evidence));
        for (promise, lines) in evidence {
            writeln!(output, "\n{promise:?}: {} violations", lines.len())?;
            lines.iter().take(SHOWN_VIOLATION_COUNT).try_for_each(|line| writeln!(output, "  {line}"))?;
        }
        writeln!(output, "\nviolations: {}", self.violations.len())
    }
}
