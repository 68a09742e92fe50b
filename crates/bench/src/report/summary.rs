//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use ordercast_daemon::admin::Event;

use super::resources::{DurationQuantiles, RoleUsage};
use super::{QuantileSet, Report};
use crate::histogram::Quantiles;

/// Rows of the fault and event lists. The JSON report has all of them.
const MAX_ROW_COUNT: usize = 40;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        self.write_totals(output)?;
        self.write_latency(output)?;
        write!(output, "{}", self.resources.data_path)?;
        self.write_resources(output)?;
        self.write_faults(output)?;
        self.write_verdict(output)
    }
}

impl Report {
    fn write_totals(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let (workload, host) = (&self.workload, &self.hosts[0]);
        writeln!(
            output,
            "\n{} daemons (ring of {}), {} clients, {} s, seed {}, on {} x {} CPUs ({})",
            workload.daemon_count,
            self.ring_size,
            workload.client_count,
            workload.duration_s,
            workload.seed,
            self.hosts.len(),
            host.cpu_count,
            host.cpu_model.escape_debug()
        )?;
        let format_count = |count: u64| format!("{count} ({:.0}/s)", count as f64 / workload.duration_s);
        let (sent, delivered) = (format_count(self.sent_count), format_count(self.delivered_count));
        writeln!(
            output,
            "sent {sent}, refused {}, omitted {}, delivered {delivered}",
            self.refused_count, self.omitted_count
        )?;
        writeln!(
            output,
            "reformations {}, suspensions {}, disconnects {} ({} unexpected)",
            self.reformation_count, self.suspension_count, self.disconnect_count, self.unexpected_disconnect_count
        )?;
        if workload.resuming_client_share > 0.0 || workload.prefix_shard_count > 0 {
            let Self { replayed_count, resent_count, history_unavailable_count, .. } = self;
            writeln!(
                output,
                "replayed {replayed_count}, resent {resent_count}, history unavailable {history_unavailable_count}"
            )?;
        }
        writeln!(
            output,
            "formation {:.0} ms, initial joins {:.0} ms, check {:.0} ms",
            self.formation_ms, self.initial_join_ms, self.check_ms
        )
    }

    fn write_latency(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write_latency_heading(output)?;
        let latency = &self.latency_ms;
        write_quantile_set(output, "", &latency.total)?;
        write_quantiles(output, "targeted", &latency.total.targeted)?;
        for (class_name, quantiles) in latency.by_class.iter().filter(|_| latency.by_class.len() > 1) {
            write_quantile_set(output, &format!("  {class_name} "), quantiles)?;
        }
        if let Some(quantiles) = &latency.same_host {
            write_quantile_set(output, "  same host ", quantiles)?;
        }
        write_quantiles(output, "generator's send lag", &self.send_lag_ms)?;
        if let Some(error_ns @ 1..) = self.hosts.iter().map(|host| host.clock_error_ns).max() {
            writeln!(output, "each host's clock is within {:.3} ms of host 0", error_ns as f64 / 1e6)?;
        }
        write_durations(output, "token rotation", &self.resources.token_rotation_ms)?;
        write_durations(output, "token hold, us", &self.resources.token_hold_us)
    }

    fn write_resources(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let (resources, roles) = (&self.resources, &self.resources.roles);
        writeln!(output, "\nrole          count   cores: mean     max   total   peak RSS, MiB: mean     max")?;
        for (name, usage) in [
            ("ring member", &roles.ring_member),
            ("replica", &roles.replica),
            ("leaf", &roles.leaf),
            ("generator", &roles.generator),
        ] {
            let RoleUsage { process_count, cpu_cores: cpu, peak_rss_mib: rss, .. } = usage;
            if *process_count > 0 {
                writeln!(
                    output,
                    "{name:<12} {process_count:>6} {:>13.3} {:>7.3} {:>7.2} {:>21.1} {:>7.1}",
                    cpu.mean, cpu.max, cpu.total, rss.mean, rss.max
                )?;
            }
        }
        writeln!(
            output,
            "cores: daemons {:.2}, generators {:.2}, all processes {:.2}, steal {:.2}",
            resources.daemon_cpu_cores,
            resources.generator_cpu_cores,
            resources.host_cpu_cores,
            resources.steal_cpu_cores
        )?;
        writeln!(
            output,
            "highest mean of one daemon: {:.2} cores, {:.1} Mbit/s sent, {:.1} Mbit/s received",
            resources.max_daemon_cpu_cores, resources.max_daemon_sent_mbit_s, resources.max_daemon_received_mbit_s
        )?;
        if let [first, .., last] = &resources.resource_series[..] {
            writeln!(
                output,
                "daemons from {} s to {} s: RSS {:.0} to {:.0} MiB, descriptors {} to {}",
                first.at_s,
                last.at_s,
                first.total_rss_mib,
                last.total_rss_mib,
                first.descriptor_count,
                last.descriptor_count
            )?;
        }
        writeln!(
            output,
            "\n{:<42} {:>14} {:>14} {:>14} {:>14}",
            "counter", "all daemons", "ring members", "replicas", "leaves"
        )?;
        for (name, count) in resources.counters.iter().filter(|(_, count)| **count > 0) {
            let [ring, replicas, leaves] =
                [&roles.ring_member, &roles.replica, &roles.leaf].map(|usage| usage.counters.get(name).unwrap_or(&0));
            writeln!(output, "{name:<42} {count:>14} {ring:>14} {replicas:>14} {leaves:>14}")?;
        }
        Ok(())
    }

    fn write_faults(&self, output: &mut Formatter<'_>) -> fmt::Result {
        if !self.faults.is_empty() {
            writeln!(
                output,
                "\n{:>8}  {:<46} {:>15} {:>8} {:>9} {:>12}",
                "at s", "fault", "max ms: agreed", "safe", "infinite", "recovery ms"
            )?;
        }
        write_rows(output, &self.faults, |fault| {
            let recovery = fault.recovery_ms.map_or("-".to_owned(), |recovery_ms| format!("{recovery_ms:.0}"));
            let (agreed, safe) = (fault.max_agreed_ms, fault.max_safe_ms);
            format!(
                "{:>8.3}  {:<46} {agreed:>15.1} {safe:>8.1} {:>9} {recovery:>12}",
                fault.at_s, fault.description, fault.infinite_count
            )
        })?;
        if !self.events.is_empty() {
            writeln!(output, "\n{:>8}  event", "at s")?;
        }
        write_rows(output, &self.events, |report| format!("{:>8.3}  {}", report.at_s, describe_event(&report.event)))
    }

    fn write_verdict(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output)?;
        self.history.violations.iter().try_for_each(|violation| writeln!(output, "violation {violation}"))?;
        write_rows(output, &self.failures, |failure| format!("failure: {failure}"))?;
        let checked = format!("{} deliveries and {} views", self.history.delivery_count, self.history.view_count);
        match self.violation_count {
            0 if self.refused_count > 0 => writeln!(
                output,
                "PASS WITH REFUSALS: no violation in {checked}, but {} sends ({:.2}%) were refused",
                self.refused_count,
                100.0 * self.refused_count as f64 / (self.sent_count + self.refused_count) as f64
            ),
            0 => writeln!(output, "PASS: no violation in {checked}"),
            count => writeln!(output, "FAIL: {count} violations in {checked}, so the figures above are not valid"),
        }
    }
}

fn write_rows<T>(output: &mut Formatter<'_>, rows: &[T], format_row: impl Fn(&T) -> String) -> fmt::Result {
    rows.iter().take(MAX_ROW_COUNT).try_for_each(|row| writeln!(output, "{}", format_row(row)))?;
    match rows.len().saturating_sub(MAX_ROW_COUNT) {
        0 => Ok(()),
        omitted_count => writeln!(output, "{:>8}  and {omitted_count} more in the JSON report", ""),
    }
}

fn write_quantile_set(output: &mut Formatter<'_>, prefix: &str, set: &QuantileSet) -> fmt::Result {
    let rows = [("agreed", &set.agreed), ("safe", &set.safe), ("join", &set.join)];
    rows.into_iter().try_for_each(|(name, quantiles)| write_quantiles(output, &format!("{prefix}{name}"), quantiles))
}

pub fn write_latency_heading(output: &mut Formatter<'_>) -> fmt::Result {
    writeln!(
        output,
        "\n{:<22} {:>9} {:>9} {:>9} {:>9} {:>11} {:>9}",
        "latency, ms", "p50", "p99", "p99.9", "max", "samples", "infinite"
    )
}

pub fn write_quantiles(output: &mut Formatter<'_>, name: &str, quantiles: &Quantiles) -> fmt::Result {
    let Quantiles { p50, p99, p999, max, sample_count, infinite_count, .. } = *quantiles;
    if sample_count == 0 {
        return Ok(());
    }
    let [p50, p99, p999, max] = [p50, p99, p999, max].map(|value| value.unwrap_or(f64::INFINITY));
    writeln!(output, "{name:<22} {p50:>9.2} {p99:>9.2} {p999:>9.2} {max:>9.2} {sample_count:>11} {infinite_count:>9}")
}

fn write_durations(output: &mut Formatter<'_>, name: &str, quantiles: &DurationQuantiles) -> fmt::Result {
    let DurationQuantiles { p50: Some(p50), p99: Some(p99), max: Some(max) } = quantiles else { return Ok(()) };
    writeln!(output, "{name:<22} {p50:>9.2} {p99:>9.2} {:>9} {max:>9.2}", "")
}

fn describe_event(event: &Event) -> String {
    match event {
        Event::Reformation { ring_epoch, reason, added, removed } => {
            format!("reformation to epoch {ring_epoch} ({reason:?}): added {added:?}, removed {removed:?}")
        }
        Event::Suspension { daemon, reason } => format!("suspension of {} ({reason:?})", daemon.escape_debug()),
        Event::Resumption { daemon } => format!("resumption of {}", daemon.escape_debug()),
        Event::Removal { daemon, reason } => format!("removal of {} ({reason:?})", daemon.escape_debug()),
        event => format!("{event:?}"),
    }
}
