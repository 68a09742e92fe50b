//! Reading and validating the configuration.

mod addresses;
mod file;
mod hosts;
mod keys;
mod reload;
mod risks;
#[cfg(test)]
mod tests;
mod truncation;

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(crate) use addresses::{
    Endpoint, LOOKUP_TIMEOUT, LookupResult, MAX_RESOLVER_THREAD_COUNT, RESOLVER_THREAD_COUNT, run_lookups,
    select_address, select_reachable_address,
};
use anyhow::{Context, anyhow, bail, ensure};
pub use file::{ConfigFile, DEFAULT_PORT, HostEntry, LimitsSection, LogLevel, RingSize, ShaperSection, TuningSection};
use hosts::LOOKUP_GRACE_PERIOD;
pub(crate) use hosts::{VersionAddresses, is_local, is_lookup_failure, is_name_certain, is_unassigned};
pub use keys::{ClusterKey, create_key_file, generate_key};
use ordercast_core::{Settings, Tuning};
use ordercast_wire::lease::{MAX_LEASE, MIN_LEASE};
use ordercast_wire::limits::{MAX_DAEMON_COUNT, MAX_PAYLOAD_BYTES};
use truncation::FileEnd;
pub(crate) use truncation::ProtectedSettings;

use crate::build_info::get_supported_versions;
pub use crate::clients::AccessRule;
use crate::clients::{ClientLimits, ClientOptions};
use crate::envelope;

pub(crate) const MISSING_ACCESS_RULES: &str = "access is missing, but a majority of the hosts has it, so the file may be \
    cut off; restore the rules, or to allow everything, write `access = [{ join = [''], send = [''] }]`";
const MAX_FILE_BYTES: u64 = 4 << 20;
const MIN_SOCKET_BUFFER_BYTES: usize = 1 << 17;
const DEFAULT_METRICS_ADDRESS: &str = "127.0.0.1:9813";
/// Leaves room for the headers of a tunnel on an Ethernet link.
const DEFAULT_MTU: usize = 1400;
/// No tunnel lies between loopback addresses. See `journal/one-machine.md` for larger values.
const DEFAULT_LOOPBACK_MTU: usize = 1500;
const IPV4_UDP_HEADER_BYTES: usize = 20 + 8;
const IPV6_UDP_HEADER_BYTES: usize = 40 + 8;
/// The capacity of `sockaddr_un::sun_path`, without the terminator.
const MAX_SOCKET_PATH_BYTES: usize = 107;

/// Where a daemon reads its configuration, at its start and at each reload.
#[derive(Clone, Debug, Default)]
pub struct ConfigSource {
    /// `None` selects a one-daemon cluster on loopback.
    pub path: Option<PathBuf>,
    /// Overrides the file's `name`.
    pub name: Option<String>,
    /// Overrides the file's top-level `address`.
    pub address: Option<String>,
    /// Overrides the file's top-level `failure_domain`.
    pub failure_domain: Option<String>,
    /// Overrides the file's `socket_path`.
    pub socket_path: Option<PathBuf>,
}

/// A validated configuration, with host names resolved and keys read.
#[derive(Clone, Debug)]
pub struct Config {
    /// The values as written, with the overrides of [`ConfigSource`].
    pub file: ConfigFile,
    pub(crate) file_end: FileEnd,
    /// See [`ConfigSource::format_absolute_path`].
    pub(crate) path: Option<String>,
    pub node: ordercast_core::Config,
    /// The address of each host as written, and that of this daemon if it is a non-voter, sorted by daemon name.
    /// A name has a second element if `previous_hosts` writes its address differently.
    pub(crate) endpoints: Vec<(String, Endpoint)>,
    /// See [`hosts::ResolvedHosts::replaced_names`].
    pub(crate) replaced_names: Vec<String>,
    /// The host names that do not resolve, or resolve to an unusable or duplicate address.
    pub warnings: Vec<String>,
    /// One for each IP version that this daemon's name has. Empty after a reload, and if the file determines the version.
    pub(crate) version_addresses: Vec<VersionAddresses>,
    /// The first key encrypts.
    pub keys: Vec<ClusterKey>,
    pub socket_path: PathBuf,
    pub socket_mode: u32,
    pub metrics_address: Option<SocketAddr>,
}

impl Config {
    pub fn list_key_fingerprints(&self) -> Vec<String> {
        self.keys.iter().map(ClusterKey::compute_fingerprint).collect()
    }

    pub(crate) fn get_mtu(&self) -> usize {
        select_mtu(&self.file, self.node.address)
    }

    /// Returns the configuration of a further unicast socket at `address`, which has little traffic.
    pub(crate) fn build_auxiliary_config(&self, address: SocketAddr) -> Self {
        let mut config = self.clone();
        (config.node.address, config.node.hosts) = (address, Vec::new());
        (config.file.multicast_address, config.file.shaper) = (None, None);
        config.file.tuning.socket_buffer_bytes = MIN_SOCKET_BUFFER_BYTES;
        config
    }

    pub(crate) fn log_warnings(&self) {
        self.list_risks().iter().for_each(|risk| tracing::warn!(risk, "the configuration lacks fault tolerance"));
        self.warnings.iter().for_each(|cause| tracing::warn!(cause, "a host's DNS record is missing or unusable"));
    }

    pub(crate) fn get_client_options(&self) -> ClientOptions {
        let limits = &self.file.limits;
        ClientOptions {
            socket_path: self.socket_path.clone(),
            socket_mode: self.socket_mode,
            daemon_name: self.node.name.clone(),
            removal_timeout: self.node.settings.removal_timeout,
            min_removal_timeout: self.node.settings.removal_timeout,
            access_rules: self.file.access.clone(),
            limits: ClientLimits {
                max_client_count: limits.max_client_count,
                receive_limit_bytes: limits.receive_limit_bytes,
                max_receive_limit_bytes: limits.max_receive_limit_bytes,
                receive_budget_bytes: limits.receive_budget_bytes,
                request_budget_bytes: limits.request_budget_bytes,
                send_window_bytes: limits.send_buffer_bytes / 2,
            },
        }
    }
}

impl ConfigSource {
    pub fn from_path(path: impl Into<PathBuf>) -> Self {
        Self { path: Some(path.into()), ..Self::default() }
    }

    /// Reads and validates the configuration, which may block on DNS.
    ///
    /// # Errors
    /// The alternate format (`{:#}`) of the error names the file, the key and the value.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        self.load_config_within(LOOKUP_TIMEOUT)
    }

    /// Like [`Self::load_config`]. A name is unresolved if its lookup exceeds `lookup_timeout`.
    pub(crate) fn load_config_within(&self, lookup_timeout: Duration) -> anyhow::Result<Config> {
        self.load_adjusted_config(None, lookup_timeout, |_| Ok(()))
    }

    /// Loads the configuration again for the daemon of `initial`, at `address`.
    pub(crate) fn load_config_at(&self, initial: &Config, address: SocketAddr) -> anyhow::Result<Config> {
        let source = Self { name: Some(initial.node.name.clone()), ..self.clone() };
        let mut config = source.load_adjusted_config(Some(address), LOOKUP_GRACE_PERIOD, |_| Ok(()))?;
        // A reload compares the values as written.
        config.file.name = initial.file.name.clone();
        config.version_addresses = initial.version_addresses.clone();
        Ok(config)
    }

    fn load_adjusted_config(
        &self,
        running_address: Option<SocketAddr>,
        lookup_timeout: Duration,
        adjust: impl FnOnce(&mut ConfigFile) -> anyhow::Result<()>,
    ) -> anyhow::Result<Config> {
        let Some(path) = &self.path else {
            return self.resolve_config(ConfigFile::default(), Path::new(""), None, lookup_timeout);
        };
        let load_file = || {
            let text = read_text(File::open(path)?)?;
            let mut file: ConfigFile = toml::from_str(&text)?;
            // A failed deployment must not turn each host into a cluster of its own.
            ensure!(
                text.parse::<toml::Table>()?.contains_key("hosts"),
                "hosts is missing, so the file may be cut off; \
                 restore hosts, or for a cluster of one daemon, write `hosts = []` before the first table"
            );
            adjust(&mut file)?;
            let config = self.resolve_config(file, path.parent().unwrap_or(path), running_address, lookup_timeout)?;
            Ok(Config { file_end: FileEnd::from_text(&text)?, ..config })
        };
        load_file().with_context(|| path.display().to_string())
    }

    /// Like [`Self::load_config`], but also works on a machine that `hosts` does not identify. It then returns the
    /// configuration of the first host, and the reason why a daemon would not start on this machine.
    pub fn check_config(&self) -> anyhow::Result<(Config, Option<String>)> {
        let error = match self.load_config() {
            Ok(config) => return Ok((config, None)),
            Err(error) => error.downcast::<hosts::UnidentifiedHost>()?,
        };
        let source = Self { name: Some(error.first_name.clone()), ..self.clone() };
        // Without DNS, an address that is reserved for documentation stands for that of the first host,
        // whose IP version is unknown.
        let load_at = |ip: IpAddr| match error.has_address {
            true => source.load_config(),
            false => source.load_adjusted_config(Some((ip, DEFAULT_PORT).into()), LOOKUP_GRACE_PERIOD, |_| Ok(())),
        };
        let config = load_at([192, 0, 2, 1].into())
            .or_else(|ipv4_error| load_at([0x2001, 0xdb8, 0, 0, 0, 0, 0, 1].into()).or(Err(ipv4_error)))?;
        Ok((config, Some(error.to_string())))
    }

    /// Returns the client socket of a daemon with this configuration, without validating the other keys.
    pub fn read_socket_path(path: &Path) -> anyhow::Result<PathBuf> {
        let read_file = || anyhow::Ok(toml::from_str::<ConfigFile>(&read_text(File::open(path)?)?)?);
        let file = read_file().with_context(|| path.display().to_string())?;
        Ok(find_socket_path(file.socket_path.as_deref(), path.parent().unwrap_or(path)))
    }

    /// Like [`Self::read_socket_path`], but skips the lines that do not parse.
    pub fn recover_socket_path(path: &Path) -> anyhow::Result<PathBuf> {
        let text = read_text(File::open(path)?)?;
        let (table, _errors) = toml::de::DeTable::parse_recoverable(&text);
        let socket_path = table.get_ref().get("socket_path").and_then(|value| value.get_ref().as_str());
        Ok(find_socket_path(socket_path.map(Path::new), path.parent().unwrap_or(path)))
    }

    /// Identifies the file to `ordercast reload`, which can have another working directory.
    pub fn format_absolute_path(&self) -> Option<String> {
        Some(std::path::absolute(self.path.as_ref()?).ok()?.to_string_lossy().into_owned())
    }

    fn resolve_config(
        &self,
        mut file: ConfigFile,
        directory: &Path,
        running_address: Option<SocketAddr>,
        lookup_timeout: Duration,
    ) -> anyhow::Result<Config> {
        file.name = self.name.clone().or(file.name);
        file.address = self.address.clone().or(file.address);
        file.failure_domain = self.failure_domain.clone().or(file.failure_domain);
        check_ranges(&file)?;
        let hosts::ResolvedHosts {
            identity,
            hosts,
            previous_hosts,
            replaced_names,
            endpoints,
            warnings,
            version_addresses,
        } = hosts::resolve_hosts(&file, running_address, lookup_timeout)?;
        let address = identity.address;
        let keys = match &file.key_file {
            Some(path) => keys::read_key_file(&directory.join(path)).with_context(|| format!("key_file = {path:?}"))?,
            // Loopback needs a secret key too: any local user can send to it, whatever `socket_mode` is.
            None if file.hosts.is_empty() => vec![ClusterKey::draw_random()?],
            None if address.ip().is_loopback() => keys::load_user_keys()
                .context("key_file is missing; create a key file with `ordercast keygen`, or repair the default one")?,
            None => bail!(
                "key_file is missing, and the address {address} is not a loopback address; \
                 create a key file with `ordercast keygen`"
            ),
        };
        if let Some(group) = file.multicast_address {
            ensure!(
                group.ip().is_multicast() && group.is_ipv4() == address.is_ipv4() && group.port() != 0,
                "multicast_address = \"{group}\": expected a multicast address with a port, of the IP version of {address}"
            );
        }
        ensure!(
            file.socket_path != Some(PathBuf::new()),
            "socket_path = \"\": expected a path; omit the key for the default"
        );
        let socket_path =
            self.socket_path.clone().unwrap_or_else(|| find_socket_path(file.socket_path.as_deref(), directory));
        ensure!(
            socket_path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES,
            "socket_path = {socket_path:?}: a Unix socket's path has at most {MAX_SOCKET_PATH_BYTES} bytes"
        );
        let node = ordercast_core::Config {
            name: identity.name,
            address,
            failure_domain: identity.failure_domain,
            hosts,
            previous_hosts,
            settings: derive_settings(&file, address),
            tuning: derive_tuning(&file),
            initial_counter: 0,
            hash_seed: None,
        };
        let socket_mode = parse_socket_mode(&file.socket_mode)?;
        let metrics_address = parse_metrics_address(file.metrics_address.as_deref())?;
        let path = self.format_absolute_path();
        Ok(Config {
            file,
            file_end: FileEnd::Complete,
            path,
            node,
            endpoints,
            replaced_names,
            warnings,
            version_addresses,
            keys,
            socket_path,
            socket_mode,
            metrics_address,
        })
    }
}

fn find_socket_path(socket_path: Option<&Path>, directory: &Path) -> PathBuf {
    socket_path.map_or_else(ordercast::get_default_socket_path, |path| directory.join(path))
}

/// Reads UTF-8 text, without its byte order mark.
fn read_text(file: File) -> anyhow::Result<String> {
    let mut text = String::new();
    let size = file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
    ensure!(size as u64 <= MAX_FILE_BYTES, "the file is larger than {MAX_FILE_BYTES} bytes");
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn check_range<T: PartialOrd + fmt::Display>(key: &str, value: T, range: RangeInclusive<T>) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{key} = {value}: expected a value from {} to {}", range.start(), range.end());
    Ok(())
}

fn check_ranges(file: &ConfigFile) -> anyhow::Result<()> {
    const MAX_BUFFER_BYTES: usize = 1 << 30;
    const MAX_TIMEOUT_MS: u64 = 3_600_000;
    let (limits, tuning) = (&file.limits, &file.tuning);
    let ring_size = match file.ring_size {
        RingSize::Count(count) => count,
        RingSize::All => MAX_DAEMON_COUNT,
    };
    check_range("port", file.port, 1..=u16::MAX)?;
    check_range("ring_size", ring_size, 1..=MAX_DAEMON_COUNT)?;
    check_range("commit_copies", file.commit_copies.unwrap_or(1), 1..=ring_size)?;
    check_range("replica_count", file.replica_count.unwrap_or(1), 1..=MAX_DAEMON_COUNT)?;
    check_range("suspicion_timeout_ms", file.suspicion_timeout_ms, 10..=MAX_TIMEOUT_MS / 2)?;
    check_range("removal_timeout_ms", file.removal_timeout_ms, 2 * file.suspicion_timeout_ms..=MAX_TIMEOUT_MS)?;
    check_range("max_lease_ms", file.max_lease_ms, MIN_LEASE.as_millis() as u64..=MAX_LEASE.as_millis() as u64)?;
    if let Some(timeout_ms) = file.previous_suspicion_timeout_ms {
        check_range("previous_suspicion_timeout_ms", timeout_ms, 10..=MAX_TIMEOUT_MS / 2)?;
    }
    if let Some(version) = file.protocol_version {
        let versions = get_supported_versions();
        ensure!(version <= versions.max, "protocol_version = {version}: this build supports only {versions}");
    }
    check_range("mtu", file.mtu.unwrap_or(DEFAULT_MTU), 640..=65_535)?;
    check_range("limits.max_client_count", limits.max_client_count, 1..=1_000_000)?;
    check_range("limits.max_membership_count", limits.max_membership_count, 1..=1 << 30)?;
    if let Some(byte_count) = limits.max_group_table_bytes {
        check_range("limits.max_group_table_bytes", byte_count, 1 << 20..=u64::MAX >> 1)?;
    }
    check_range("limits.send_buffer_bytes", limits.send_buffer_bytes, 4096..=MAX_BUFFER_BYTES)?;
    check_range("limits.request_budget_bytes", limits.request_budget_bytes, MAX_PAYLOAD_BYTES..=usize::MAX >> 1)?;
    check_range("limits.max_receive_limit_bytes", limits.max_receive_limit_bytes, 4096..=MAX_BUFFER_BYTES)?;
    check_range("limits.receive_limit_bytes", limits.receive_limit_bytes, 4096..=limits.max_receive_limit_bytes)?;
    let min_budget_bytes = limits.receive_limit_bytes.max(4 * MAX_PAYLOAD_BYTES);
    check_range("limits.receive_budget_bytes", limits.receive_budget_bytes, min_budget_bytes..=usize::MAX >> 1)?;
    check_range("limits.retention_bytes", limits.retention_bytes, 4 * MAX_PAYLOAD_BYTES..=usize::MAX >> 1)?;
    check_range("limits.history_ms", limits.history_ms, 0..=86_400_000)?;
    check_range("limits.history_bytes", limits.history_bytes, 0..=usize::MAX >> 1)?;
    check_range(
        "tuning.socket_buffer_bytes",
        tuning.socket_buffer_bytes,
        MIN_SOCKET_BUFFER_BYTES..=MAX_BUFFER_BYTES / 2,
    )?;
    check_range("tuning.stream_batch_spacing_us", tuning.stream_batch_spacing_us, 0..=10_000)?;
    check_range("tuning.ring_member_nice", tuning.ring_member_nice, -20..=0)?;
    if let Some(shaper) = &file.shaper {
        check_range("shaper.one_way_delay_us", shaper.one_way_delay_us, 0..=10_000_000)?;
        check_range("shaper.jitter_us", shaper.jitter_us, 0..=10_000_000)?;
        check_range("shaper.loss_percent", shaper.loss_percent, 0.0..=100.0)?;
        check_range("shaper.duplicate_percent", shaper.duplicate_percent, 0.0..=100.0)?;
    }
    Ok(())
}

/// All daemons select the same value, because a cluster cannot mix loopback addresses with others.
fn select_mtu(file: &ConfigFile, address: SocketAddr) -> usize {
    file.mtu.unwrap_or(if address.ip().is_loopback() { DEFAULT_LOOPBACK_MTU } else { DEFAULT_MTU })
}

fn derive_settings(file: &ConfigFile, address: SocketAddr) -> Settings {
    let ring_size = match file.ring_size {
        RingSize::Count(count) => count,
        RingSize::All => Settings::FLAT_RING,
    };
    let header_bytes = if address.is_ipv4() { IPV4_UDP_HEADER_BYTES } else { IPV6_UDP_HEADER_BYTES };
    Settings {
        ring_size,
        commit_copies: file.commit_copies.unwrap_or(Settings::default().commit_copies.min(ring_size / 2 + 1)),
        suspicion_timeout: Duration::from_millis(file.suspicion_timeout_ms),
        removal_timeout: Duration::from_millis(file.removal_timeout_ms),
        max_datagram_bytes: envelope::get_max_plaintext_bytes(select_mtu(file, address) - header_bytes),
        protocol_version: file.protocol_version.unwrap_or_default().max(get_supported_versions().min),
    }
}

/// The daemon replaces `receive_buffer_bytes` once it knows what the kernel has granted.
fn derive_tuning(file: &ConfigFile) -> Tuning {
    Tuning {
        send_buffer_bytes: file.limits.send_buffer_bytes,
        retention_bytes: file.limits.retention_bytes,
        history_duration: Duration::from_millis(file.limits.history_ms),
        history_bytes: file.limits.history_bytes,
        max_membership_count: file.limits.max_membership_count,
        max_group_table_bytes: file.limits.max_group_table_bytes.unwrap_or_else(|| {
            let local_bytes = file.limits.max_membership_count as u64 * ordercast_core::MAX_MEMBERSHIP_COST_BYTES;
            local_bytes.max(Tuning::default().max_group_table_bytes)
        }),
        stream_batch_spacing: Duration::from_micros(file.tuning.stream_batch_spacing_us),
        is_accelerated: file.tuning.accelerated,
        multicast_address: file.multicast_address,
        replica_count: file.replica_count,
        max_lease: Duration::from_millis(file.max_lease_ms),
        is_leaf_only: file.leaf_only,
        is_replica_eligible: file.replica_eligible,
        has_access_rules: file.access.is_some(),
        previous_suspicion_timeout: Duration::from_millis(file.previous_suspicion_timeout_ms.unwrap_or(0)),
        supported_versions: get_supported_versions(),
        max_founding_version: file.protocol_version.unwrap_or(get_supported_versions().max),
        ..Tuning::default()
    }
}

fn parse_socket_mode(text: &str) -> anyhow::Result<u32> {
    (u32::from_str_radix(text.trim().trim_start_matches("0o"), 8).ok().filter(|mode| *mode <= 0o777))
        .ok_or_else(|| anyhow!("socket_mode = {text:?}: expected octal permission bits, such as \"0660\""))
}

fn parse_metrics_address(text: Option<&str>) -> anyhow::Result<Option<SocketAddr>> {
    let text = text.unwrap_or(DEFAULT_METRICS_ADDRESS).trim();
    if text.eq_ignore_ascii_case("off") {
        return Ok(None);
    }
    let address = match std::net::ToSocketAddrs::to_socket_addrs(text) {
        Err(error) if error.kind() != std::io::ErrorKind::InvalidInput => {
            bail!(hosts::FailedLookup(format!("metrics_address = {text:?}: {error}")))
        }
        result => result.ok().and_then(|mut addresses| addresses.next()),
    };
    ensure!(address.is_some(), "metrics_address = {text:?}: expected \"off\" or an address with a port");
    Ok(address)
}
