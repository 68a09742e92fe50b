//! The properties of the hosts and their network. `crates/sim/hosts` has the presets.

use anyhow::{Context, Result, ensure};
use ordercast_workload::overrides::Override;
use serde::Deserialize;
use toml::{Table, Value};

/// The first one has the values that another omits.
const PRESETS: [(&str, &str); 5] = [
    ("measured", include_str!("../../hosts/measured.toml")),
    ("contended", include_str!("../../hosts/contended.toml")),
    ("bursts", include_str!("../../hosts/bursts.toml")),
    ("cloud", include_str!("../../hosts/cloud.toml")),
    ("delay-only", include_str!("../../hosts/delay-only.toml")),
];

/// Every cost is CPU time on a host of median speed.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostProfile {
    pub(super) cpu: CpuProfile,
    pub(super) network: NetworkProfile,
    pub(super) tunnel: TunnelCosts,
    pub(super) daemon: DaemonCosts,
    pub(super) client: ClientCosts,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CpuProfile {
    pub core_count: usize,
    /// Of the fastest to the slowest host. The speeds are log-uniform.
    pub speed_ratio: f64,
    /// The time for which a median host's cores stall, as a multiple of their work.
    pub steal_ratio: f64,
    /// That ratio is log-normal over the hosts, with this standard deviation of its logarithm.
    pub steal_spread: f64,
    /// Each order of magnitude between these has the same share of the stalled time.
    pub min_stall_us: f64,
    pub max_stall_us: f64,
    /// An idle core of the worst host stalls with this probability when it gets work. Each host has this value times the
    /// cube of a uniform number.
    pub max_wake_up_stall_probability: f64,
    /// The median of those stalls, which are log-normal.
    pub wake_up_stall_us: f64,
    /// From the start of the load, this share of the hosts stops all threads for `pause_ms` in each `pause_period_ms`.
    /// The latencies omit their clients.
    pub pausing_share: f64,
    pub pause_ms: u64,
    pub pause_period_ms: u64,
    /// From the start of the load, the mean time until a host's next burst of steal time. With 0 there are no bursts.
    pub burst_gap_s: f64,
    /// The mean length of a burst.
    pub burst_duration_s: f64,
    /// A burst reaches its intensity in a uniform time of up to this.
    pub max_burst_rise_s: f64,
    /// What the most intense burst adds to a host's steal ratio, and to its probability of a stall at a wake-up.
    pub burst_steal_ratio: f64,
    pub burst_wake_up_stall_probability: f64,
    /// Whether ring members have bursts too.
    pub has_member_bursts: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NetworkProfile {
    /// Host `index` is in zone `index % zone_count`.
    pub zone_count: usize,
    /// One-way, without the hosts' own work.
    pub zone_delay_us: u64,
    pub cross_zone_delay_us: u64,
    /// The largest uniform addition. It does not reorder the batches between two hosts.
    pub jitter_us: u64,
    /// Of single datagrams.
    pub loss_percent: f64,
    /// In each direction.
    pub link_mbit_s: f64,
    /// Of the link's tail-drop queue in each direction.
    pub link_queue_bytes: u64,
    /// This share of the hosts, of any role, sends at `weak_uplink_mbit_s`.
    pub weak_uplink_share: f64,
    pub weak_uplink_mbit_s: f64,
    pub receive_buffer_bytes: usize,
}

/// The serial part of the network stack, which handles both directions.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TunnelCosts {
    /// Before work that finds the thread idle.
    pub wake_up_ns: f64,
    /// For each GSO packet: a batch, or each 64 KB of a larger one.
    pub packet_ns: f64,
    pub byte_ns: f64,
    /// The further work for each packet and byte in the kernel, which occupies a core but not the tunnel.
    pub kernel_packet_ns: f64,
    pub kernel_byte_ns: f64,
    /// A packet that has waited for longer is dropped.
    pub max_wait_ms: u64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DaemonCosts {
    pub wake_up_ns: f64,
    /// The mean of an exponential delay after that, which uses no core: the wake-up of an idle virtual CPU.
    pub wake_up_delay_ns: f64,
    pub iteration_ns: f64,
    pub sent_packet_ns: f64,
    /// The further wait for each sent packet, which uses no core: the tunnel's thread wakes up on the daemon's core.
    pub send_wait_ns: f64,
    pub received_packet_ns: f64,
    /// For each datagram and each byte, sent or received.
    pub datagram_ns: f64,
    pub byte_ns: f64,
    /// For each request of a local client.
    pub request_ns: f64,
    /// For each step of `Counters::applied_record_count` and of `Counters::applied_item_count`.
    pub applied_record_ns: f64,
    pub applied_item_ns: f64,
    /// For each event that a local client gets.
    pub delivery_ns: f64,
    /// For each client with an event in one iteration.
    pub client_wake_up_ns: f64,
}

/// One thread runs all clients of a host, as the benchmark's generator does.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ClientCosts {
    /// For each client that the daemon wakes.
    pub wake_up_ns: f64,
    pub event_ns: f64,
    pub request_ns: f64,
}

impl HostProfile {
    /// Returns the preset with `name`, after `overrides` such as `cpu.core_count=4`.
    pub fn load_preset(name: &str, overrides: &[Override]) -> Result<Self> {
        let preset = PRESETS.iter().find(|&&(other, _)| other == name);
        let names = PRESETS.map(|(name, _)| name);
        let (_, text) = preset.with_context(|| format!("the preset {name:?} is not one of {names:?}"))?;
        let mut document: Table = toml::from_str(PRESETS[0].1)?;
        for (key, value) in list_values(&toml::from_str(text)?) {
            document = Override::new(&key, value).apply_to(document)?;
        }
        let document = overrides.iter().try_fold(document, |document, change| change.apply_to(document))?;
        for (key, value) in list_values(&document).into_iter().filter(|(_, value)| !value.is_bool()) {
            let number = value.as_float().or(value.as_integer().map(|integer| integer as f64));
            let is_valid = number.is_some_and(|number| (0.0..=1e12).contains(&number));
            ensure!(is_valid, "{key} is {value}, but must be a number from 0 to 1e12");
        }
        let profile: Self = document.try_into().context("invalid host profile")?;
        profile.validate_values()?;
        Ok(profile)
    }

    fn validate_values(&self) -> Result<()> {
        let Self { cpu, network, daemon, .. } = self;
        for (key, value, minimum) in [
            ("cpu.core_count", cpu.core_count as f64, 1.0),
            ("cpu.speed_ratio", cpu.speed_ratio, 1.0),
            ("cpu.min_stall_us", cpu.min_stall_us, 1.0),
            ("cpu.max_stall_us", cpu.max_stall_us, cpu.min_stall_us + 1.0),
            ("cpu.pause_period_ms", cpu.pause_period_ms as f64, cpu.pause_ms as f64 + 1.0),
            ("network.zone_count", network.zone_count as f64, 1.0),
            ("network.zone_delay_us", network.zone_delay_us as f64, 10.0),
            ("network.cross_zone_delay_us", network.cross_zone_delay_us as f64, network.zone_delay_us as f64),
            ("network.link_mbit_s", network.link_mbit_s, 1.0),
            ("network.weak_uplink_mbit_s", network.weak_uplink_mbit_s, 1.0),
            // Virtual time must advance while a node asks to be polled again at once.
            ("daemon.iteration_ns", daemon.iteration_ns, 100.0),
        ] {
            ensure!(value >= minimum, "{key} is {value}, but must be at least {minimum}");
        }
        Ok(())
    }
}

/// Lists the values in the tables of `document`, each with its dotted key.
fn list_values(document: &Table) -> Vec<(String, Value)> {
    let values = document.iter().flat_map(|(section, table)| {
        table.as_table().into_iter().flatten().map(move |(key, value)| (format!("{section}.{key}"), value.clone()))
    });
    values.collect()
}
