//! Resolving `hosts`, and finding this daemon in it.
//!
//! An error in the file is fatal. A peer's DNS record that is missing or unusable is not, because it can change at any
//! time: the host then has no address until the daemon resolves it again.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use hashbrown::{HashMap, HashSet};
use ordercast_core::Host;
use ordercast_wire::limits::{MAX_DAEMON_COUNT, MAX_DAEMON_NAME_BYTES};

use super::addresses::{Endpoint, resolve_endpoints, select_address, select_reachable_address};
use super::{Config, ConfigFile, HostEntry};

/// How long a reload waits for addresses, and a start once it has this daemon's. systemd allows a start 90 s.
pub(super) const LOOKUP_GRACE_PERIOD: Duration = Duration::from_secs(15);
// A cold start outlasts the two attempts of 5 s that glibc makes by default, or a lost query would hide a vetoing host.
const _: () = assert!(LOOKUP_GRACE_PERIOD.as_secs() > 2 * 5);

/// What distinguishes this daemon from the others that read the same file.
pub(super) struct Identity {
    pub name: String,
    pub address: SocketAddr,
    pub failure_domain: String,
}

/// `hosts` is valid, but does not determine which entry this machine is.
#[derive(Debug, thiserror::Error)]
#[error("hosts: {reason}")]
pub(super) struct UnidentifiedHost {
    reason: String,
    /// The first entry that has an address, or else the first one.
    pub first_name: String,
    pub has_address: bool,
    has_failed_lookup: bool,
}

/// A name has no record now, but can have one later.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct FailedLookup(pub String);

/// Whether a later load can succeed although the file is unchanged.
pub(crate) fn is_lookup_failure(error: &anyhow::Error) -> bool {
    error.is::<FailedLookup>() || error.downcast_ref().is_some_and(|host: &UnidentifiedHost| host.has_failed_lookup)
}

/// The addresses of one IP version.
#[derive(Clone, Debug)]
pub(crate) struct VersionAddresses {
    pub own_address: SocketAddr,
    /// The other hosts that have such an address, with their names.
    pub peers: Vec<(String, SocketAddr)>,
}

pub(super) struct ResolvedHosts {
    pub identity: Identity,
    pub hosts: Vec<Host>,
    pub previous_hosts: Vec<Host>,
    /// The names that can denote different machines in `hosts` and `previous_hosts`.
    pub replaced_names: Vec<String>,
    pub endpoints: Vec<(String, Endpoint)>,
    pub warnings: Vec<String>,
    pub version_addresses: Vec<VersionAddresses>,
}

/// An entry of `hosts` or `previous_hosts`, or a non-voter's `address`.
struct Entry<'a> {
    /// Its key, index and value, for messages.
    description: String,
    name: &'a str,
    endpoint: Endpoint,
    candidates: anyhow::Result<Vec<SocketAddr>>,
}

impl Entry<'_> {
    fn has_version(&self, is_ipv4: bool) -> bool {
        self.candidates.iter().flatten().any(|address| address.is_ipv4() == is_ipv4)
    }

    fn select_address(
        &self,
        select: impl Fn(&[SocketAddr]) -> anyhow::Result<SocketAddr>,
    ) -> anyhow::Result<SocketAddr> {
        let candidates = self.candidates.as_deref().map_err(|error| anyhow!(FailedLookup(error.to_string())));
        candidates.and_then(select).with_context(|| self.description.clone())
    }
}

/// `running_address` is set for a reload, which keeps the daemon's name and does not need its entry.
/// `timeout` applies to all lookups together.
pub(super) fn resolve_hosts<'a>(
    file: &'a ConfigFile,
    running_address: Option<SocketAddr>,
    timeout: Duration,
) -> anyhow::Result<ResolvedHosts> {
    let own_name = file.name.as_deref().map(str::trim);
    if file.hosts.is_empty() {
        ensure!(file.address.is_none(), "address is set, but hosts is empty; list the cluster's daemons in hosts");
        ensure!(file.previous_hosts.is_empty(), "previous_hosts is set, but hosts is empty");
        // Port 0: a cluster of one daemon has no peer that needs to know the port.
        let identity = build_identity(file, own_name.unwrap_or("localhost"), (Ipv4Addr::LOCALHOST, 0).into(), None)?;
        let hosts = vec![Host { name: identity.name.clone(), address: Some(identity.address) }];
        let (previous_hosts, replaced_names, endpoints, warnings, version_addresses) = Default::default();
        return Ok(ResolvedHosts {
            identity,
            hosts,
            previous_hosts,
            replaced_names,
            endpoints,
            warnings,
            version_addresses,
        });
    }
    let mut entries = parse_entries("hosts", &file.hosts, file.port)?;
    let mut previous_entries = parse_entries("previous_hosts", &file.previous_hosts, file.port)?;
    let parse_non_voter_entry = |text: &'a String| {
        let (description, name) = (format!("address = {text:?}"), own_name.unwrap_or(text.trim()));
        let endpoint = Endpoint::parse(text, file.port).context(description.clone())?;
        anyhow::Ok(Entry { description, name, endpoint, candidates: Ok(Vec::new()) })
    };
    let mut non_voter_entry = file.address.as_ref().map(parse_non_voter_entry).transpose()?;
    // The lookups have a timeout, and a start needs this daemon's own address.
    let own_label = get_first_label(&own_name.map_or_else(read_host_name, |name| Ok(name.to_owned()))?);
    let mut listed_entries = Vec::from_iter(entries.iter_mut().chain(&mut previous_entries));
    listed_entries.sort_by_key(|entry| get_first_label(entry.name) != own_label);
    let is_start = running_address.is_none();
    resolve_entries(non_voter_entry.iter_mut().filter(|_| is_start).chain(listed_entries).collect(), timeout);
    let identity = match running_address.zip(own_name) {
        Some((address, name)) => build_identity(file, name, address, find_failure_domain(file, name))?,
        None => find_identity(file, &entries, &previous_entries, non_voter_entry.as_ref())?,
    };
    let mut warnings = Vec::new();
    let hosts = select_hosts(&entries, identity.address, &mut warnings)?;
    let previous_hosts = select_hosts(&previous_entries, identity.address, &mut warnings)?;
    let listed_hosts: BTreeMap<_, _> = entries.iter().zip(&hosts).map(|pair| (pair.0.name, pair)).collect();
    let (mut previous_endpoints, mut replaced_names) = (Vec::new(), Vec::new());
    for (previous_entry, Host { name, address }) in previous_entries.iter().zip(&previous_hosts) {
        if let Some((entry, host)) = listed_hosts.get(previous_entry.name)
            && entry.endpoint != previous_entry.endpoint
        {
            previous_endpoints.push((name.clone(), previous_entry.endpoint.clone()));
            replaced_names.extend((address.is_none() || *address != host.address).then(|| name.clone()));
        }
    }
    warnings.extend(replaced_names.first().map(|name| describe_replaced_name(name)));
    let own_entry =
        non_voter_entry.iter().chain(&entries).chain(&previous_entries).find(|entry| entry.name == identity.name);
    let version_addresses = (own_entry.filter(|_| is_start && find_written_address(file, &entries).is_none()))
        .map_or(Vec::new(), |own_entry| list_version_addresses(&entries, own_entry));
    // Of several endpoints with one name, the first applies.
    let all_entries = non_voter_entry.into_iter().chain(entries).chain(previous_entries);
    let mut endpoints = Vec::from_iter(all_entries.map(|entry| (entry.name.to_owned(), entry.endpoint)));
    endpoints.sort_by(|first, second| first.0.cmp(&second.0));
    endpoints.dedup_by(|later, earlier| later.0 == earlier.0);
    endpoints.extend(previous_endpoints);
    endpoints.sort_by(|first, second| first.0.cmp(&second.0));
    Ok(ResolvedHosts { identity, hosts, previous_hosts, replaced_names, endpoints, warnings, version_addresses })
}

/// Returns an IP address in `file`, which determines the cluster's IP version.
fn find_written_address(file: &ConfigFile, entries: &[Entry]) -> Option<SocketAddr> {
    let get_literal = |entry: &Entry| match entry.endpoint {
        Endpoint::Literal(address) => Some(address),
        Endpoint::Dns { .. } => None,
    };
    entries.iter().find_map(get_literal).or(file.multicast_address)
}

/// Returns the addresses of each IP version that `own_entry` has.
fn list_version_addresses(entries: &[Entry], own_entry: &Entry) -> Vec<VersionAddresses> {
    let list_addresses = |is_ipv4| {
        let own_address = own_entry.select_address(|candidates| select_address(candidates, is_ipv4)).ok()?;
        let peers = entries.iter().filter(|entry| entry.name != own_entry.name).filter_map(|entry| {
            let address = select_reachable_address(entry.candidates.as_ref().ok()?, own_address).ok()?;
            Some((entry.name.to_owned(), address))
        });
        Some(VersionAddresses { own_address, peers: peers.collect() })
    };
    [true, false].into_iter().filter_map(list_addresses).collect()
}

fn parse_entries<'a>(key: &str, list: &'a [HostEntry], default_port: u16) -> anyhow::Result<Vec<Entry<'a>>> {
    ensure!(list.len() <= MAX_DAEMON_COUNT, "{key} has {} entries, and the limit is {MAX_DAEMON_COUNT}", list.len());
    let (mut index_by_name, mut index_by_address) = (HashMap::new(), HashMap::new());
    let mut entries = Vec::new();
    for (index, entry) in list.iter().enumerate() {
        let (name, description) = (entry.get_name(), format!("{key}[{index}] = {:?}", entry.address));
        let mut parse_entry = || {
            let endpoint = Endpoint::parse(&entry.address, default_port)?;
            check_name(name).with_context(|| format!("name = {name:?}"))?;
            if let Some(other_index) = index_by_name.insert(name, index) {
                bail!("{key}[{other_index}] has the same name, {name:?}");
            }
            if let Some(other_index) = index_by_address.insert(endpoint.clone(), index) {
                bail!("{key}[{other_index}] has the same address");
            }
            Ok(endpoint)
        };
        let endpoint = parse_entry().context(description.clone())?;
        entries.push(Entry { description, name, endpoint, candidates: Ok(Vec::new()) });
    }
    Ok(entries)
}

/// Sets the `candidates` of `entries`, with one lookup for each endpoint. The lookups start in the order of `entries`.
fn resolve_entries(entries: Vec<&mut Entry>, timeout: Duration) {
    let mut seen_endpoints = HashSet::new();
    let endpoints =
        Vec::from_iter(entries.iter().map(|entry| &entry.endpoint).filter(|each| seen_endpoints.insert(*each)));
    let results = resolve_endpoints(&endpoints, timeout, LOOKUP_GRACE_PERIOD);
    let results: HashMap<_, _> = endpoints.into_iter().cloned().zip(results).collect();
    drop(seen_endpoints);
    for entry in entries {
        entry.candidates = results[&entry.endpoint].as_ref().cloned().map_err(|error| anyhow!("{error}"));
    }
}

fn select_hosts(entries: &[Entry], own_address: SocketAddr, warnings: &mut Vec<String>) -> anyhow::Result<Vec<Host>> {
    let mut names_by_address = HashMap::new();
    let mut hosts = Vec::new();
    for entry in entries {
        let address = match entry.select_address(|candidates| select_reachable_address(candidates, own_address)) {
            Err(error) if !entry.endpoint.is_literal() => {
                warnings.push(format!("{error:#}"));
                None
            }
            result => Some(result?),
        };
        if let Some((address, name)) =
            address.and_then(|address| Some((address, names_by_address.insert(address, entry.name)?)))
        {
            warnings.push(format!("{}: {name:?} has the same address, {address}", entry.description));
        }
        if let (Some(address), Ok(candidates)) = (address, &entry.candidates)
            && candidates.iter().any(|other| {
                *other != address
                    && other.is_ipv4() == address.is_ipv4()
                    && other.ip().is_loopback() == address.ip().is_loopback()
            })
        {
            warnings.push(format!(
                "{}: of several addresses, that host must have the lowest, {address}",
                entry.description
            ));
        }
        hosts.push(Host { name: entry.name.to_owned(), address });
    }
    Ok(hosts)
}

pub(super) fn describe_replaced_name(name: &str) -> String {
    format!(
        "{name:?} has different addresses in hosts and previous_hosts, so two machines could vote as one host; \
         give a new machine a new name, or write a moved machine's new address in both lists"
    )
}

/// Returns the label of the entry with `name`.
fn find_failure_domain<'a>(file: &'a ConfigFile, name: &str) -> Option<&'a String> {
    file.hosts.iter().chain(&file.previous_hosts).find(|entry| entry.get_name() == name)?.failure_domain.as_ref()
}

fn build_identity(
    file: &ConfigFile,
    name: &str,
    address: SocketAddr,
    failure_domain: Option<&String>,
) -> anyhow::Result<Identity> {
    check_name(name).with_context(|| format!("name = {name:?}"))?;
    let failure_domain = failure_domain.or(file.failure_domain.as_ref()).map_or("", |label| label.trim());
    ensure!(
        failure_domain.len() <= MAX_DAEMON_NAME_BYTES,
        "failure_domain = {failure_domain:?}: expected at most {MAX_DAEMON_NAME_BYTES} bytes"
    );
    Ok(Identity { name: name.to_owned(), address, failure_domain: failure_domain.to_owned() })
}

fn find_identity(
    file: &ConfigFile,
    entries: &[Entry],
    previous_entries: &[Entry],
    non_voter_entry: Option<&Entry>,
) -> anyhow::Result<Identity> {
    // Every daemon must select the same IP version. At a start, that of a running cluster overrides this one.
    let find_in_version = |is_ipv4| find_identity_in_version(file, entries, previous_entries, non_voter_entry, is_ipv4);
    if let Some(address) = find_written_address(file, entries) {
        return find_in_version(address.is_ipv4());
    }
    let count_hosts = |is_ipv4| entries.iter().filter(|entry| entry.has_version(is_ipv4)).count();
    let is_ipv4 = match non_voter_entry.filter(|_| count_hosts(true) == count_hosts(false)) {
        Some(own_entry) => own_entry.has_version(true) || !own_entry.has_version(false),
        None => count_hosts(true) >= count_hosts(false),
    };
    find_in_version(is_ipv4).or_else(|error| {
        // A running cluster can use the other version, if most hosts have it.
        let has_only_other_version = |identity: &Identity| {
            let mut all_entries = non_voter_entry.into_iter().chain(entries).chain(previous_entries);
            all_entries.find(|entry| entry.name == identity.name).is_some_and(|entry| !entry.has_version(is_ipv4))
        };
        let identity = find_in_version(!is_ipv4).ok().filter(has_only_other_version);
        identity.filter(|_| 2 * count_hosts(!is_ipv4) > count_hosts(is_ipv4)).ok_or(error)
    })
}

fn find_identity_in_version(
    file: &ConfigFile,
    entries: &[Entry],
    previous_entries: &[Entry],
    non_voter_entry: Option<&Entry>,
    is_ipv4: bool,
) -> anyhow::Result<Identity> {
    let select_own = |candidates: &[SocketAddr]| select_address(candidates, is_ipv4);
    let mut resolved_hosts = Vec::new();
    for entry in entries {
        match entry.select_address(select_own) {
            Err(_) if !entry.endpoint.is_literal() => {}
            result => resolved_hosts.push((entry, result?)),
        }
    }
    let own_name = file.name.as_deref().map(str::trim);
    let identity = if let Some(own_entry) = non_voter_entry {
        let (name, address) = (own_entry.name, own_entry.select_address(select_own)?);
        let has_conflict = |&&(entry, other_address): &&(&Entry, SocketAddr)| match entry.name == name {
            true => other_address != address,
            false => other_address == address && entry.endpoint.is_literal(),
        };
        let identity = match resolved_hosts.iter().find(has_conflict) {
            Some((entry, address)) => {
                Err(anyhow!("the name {name:?} conflicts with the host {:?} at {address}", entry.name))
            }
            None => build_identity(file, name, address, find_failure_domain(file, name)),
        };
        identity.with_context(|| own_entry.description.clone())?
    } else {
        // A host that is being retired starts as a non-voter.
        let retired = previous_entries.iter().zip(&file.previous_hosts);
        let retired = retired.filter(|(entry, _)| entries.iter().all(|other| other.name != entry.name));
        let (all_entries, written_entries): (Vec<_>, Vec<_>) = entries.iter().zip(&file.hosts).chain(retired).unzip();
        let addresses: Vec<_> = all_entries.iter().map(|entry| entry.select_address(select_own)).collect();
        let build_host =
            |entry: &Entry| Host { name: entry.name.to_owned(), address: entry.select_address(select_own).ok() };
        let [hosts, previous_hosts] =
            [entries, previous_entries].map(|list| Vec::from_iter(list.iter().map(build_host)));
        let index = find_own_index(&all_entries, &hosts, &previous_hosts, &addresses, own_name)?;
        let (entry, failure_domain) = (all_entries[index], written_entries[index].failure_domain.as_ref());
        build_identity(file, entry.name, entry.select_address(select_own)?, failure_domain)?
    };
    if identity.address.ip().is_loopback() {
        // Some distributions map the machine's own name to a loopback address, at which no peer can reach it.
        for (entry, _) in resolved_hosts {
            entry.select_address(|candidates| select_reachable_address(candidates, identity.address))?;
        }
    }
    Ok(identity)
}

/// Whether the daemon has its name by its file or by this machine's host name, so that no further lookup can change it.
pub(crate) fn is_name_certain(config: &Config) -> bool {
    let has_written_name = config.file.name.is_some() || config.file.address.is_some();
    has_written_name
        || read_host_name().is_ok_and(|host_name| get_first_label(&host_name) == get_first_label(&config.node.name))
}

fn check_name(name: &str) -> anyhow::Result<()> {
    ensure!(
        (1..=MAX_DAEMON_NAME_BYTES).contains(&name.len())
            && !name.contains(|character: char| character == '@' || character.is_control()),
        "a daemon's name has 1 to {MAX_DAEMON_NAME_BYTES} bytes, without '@' or control characters"
    );
    Ok(())
}

fn read_host_name() -> nix::Result<String> {
    Ok(nix::unistd::gethostname()?.to_string_lossy().into_owned())
}

fn get_first_label(name: &str) -> String {
    name.split('.').next().unwrap_or(name).to_ascii_lowercase()
}

/// The first of `entries` are those of `hosts`, and the others are retired.
fn find_own_index(
    entries: &[&Entry],
    hosts: &[Host],
    previous_hosts: &[Host],
    addresses: &[anyhow::Result<SocketAddr>],
    own_name: Option<&str>,
) -> anyhow::Result<usize> {
    if let Some(name) = own_name {
        return (entries.iter().position(|entry| entry.name == name)).ok_or_else(|| {
            anyhow!("name = {name:?}: hosts has no entry with this name; a non-voter also needs `address`")
        });
    }
    let host_name = read_host_name()?;
    let has_local_address = |index: &usize| addresses[*index].as_ref().is_ok_and(|address| is_local(address.ip()));
    let mut local_indexes: Vec<_> = (0..entries.len()).filter(has_local_address).collect();
    let has_host_name = |index: &usize| get_first_label(entries[*index].name) == get_first_label(&host_name);
    let is_retired = |index: usize| index >= hosts.len();
    let is_added = |index: usize| previous_hosts.iter().all(|host| host.name != entries[index].name);
    // A replacement can have the address and the host name of the host that it retires.
    let is_listed = |address: &SocketAddr| hosts.iter().any(|host| host.address == Some(*address));
    let is_replaced = |index: usize| is_retired(index) && addresses[index].as_ref().is_ok_and(is_listed);
    let mut named_indexes: Vec<_> = local_indexes.iter().copied().filter(has_host_name).collect();
    // Until the cluster has adopted `hosts`, its quorum needs a majority of the previous names.
    let is_minority = |count: usize| 2 * count < previous_hosts.len();
    let replaced_count = (0..entries.len()).filter(|&index| is_replaced(index)).count();
    let max_replaced_count =
        replaced_count + addresses[hosts.len()..].iter().filter(|address| address.is_err()).count();
    if is_minority(replaced_count) {
        named_indexes.retain(|&index| !is_replaced(index));
    }
    // With `ip_nonlocal_bind`, any address can be bound.
    let interface_ips = list_interface_ips();
    let is_assigned = |index: usize| {
        addresses[index]
            .as_ref()
            .is_ok_and(|address| address.ip().is_loopback() || interface_ips.contains(&address.ip()))
    };
    if local_indexes.len() > 1 {
        local_indexes.retain(|&index| is_assigned(index));
    }
    local_indexes.retain(|&index| !is_replaced(index));
    let unresolved_index = (0..entries.len()).find(|index| addresses[*index].is_err() && has_host_name(index));
    let first_index = addresses.iter().position(Result::is_ok);
    let first_name = entries[first_index.unwrap_or(0)].name.to_owned();
    let has_address = first_index.is_some();
    let has_failed_lookup = addresses.iter().any(|address| address.as_ref().is_err_and(is_lookup_failure));
    let reject =
        |reason| anyhow!(UnidentifiedHost { reason, first_name: first_name.clone(), has_address, has_failed_lookup });
    let index = match (&named_indexes[..], unresolved_index, &local_indexes[..]) {
        ([index], ..) => Ok(*index),
        // The retired host's record can have been deleted.
        (_, Some(index), &[local_index])
            if is_retired(index)
                && is_minority(max_replaced_count)
                && is_added(local_index)
                && is_assigned(local_index) =>
        {
            Ok(local_index)
        }
        // The caller reports why it has no address. An outdated record of another host must not select that host.
        (_, Some(index), _) => Ok(index),
        (.., [index]) => Ok(*index),
        (.., [first, second, ..]) => Err(reject(format!(
            "both {:?} and {:?} have an address of this machine; select one with `name` or --name",
            entries[*first].name, entries[*second].name
        ))),
        (.., []) => {
            let first_error = addresses.iter().find_map(|address| address.as_ref().err());
            let cause = first_error.map_or(String::new(), |error| format!("; {error:#}"));
            Err(reject(format!(
                "no entry has an address of this machine ({host_name:?}); add one, or set `address` to run as a non-voter{cause}"
            )))
        }
    }?;
    let can_match = |&index: &usize| is_added(index) && (addresses[index].is_err() || is_assigned(index));
    match (0..hosts.len()).find(can_match).filter(|_| is_retired(index)) {
        None => Ok(index),
        Some(added_index) => {
            let cause = addresses[added_index].as_ref().err().map_or(String::new(), |error| format!("; {error:#}"));
            Err(reject(format!(
                "this machine can be the retired {:?} or the added {:?}; select one with `name` or --name{cause}",
                entries[index].name, entries[added_index].name
            )))
        }
    }
}

/// Empty if the kernel does not tell.
fn list_interface_ips() -> Vec<IpAddr> {
    let addresses = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|interface| interface.address);
    addresses
        .filter_map(|address| {
            let ipv4 = address.as_sockaddr_in().map(|address| address.ip().into());
            ipv4.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
        })
        .collect()
}

pub(crate) fn is_local(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_ok()
}

/// Whether this machine certainly lacks `ip`. Other errors, such as a lack of descriptors, prove nothing.
pub(crate) fn is_unassigned(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the address of the first of three hosts. An empty list of `records` is a name that does not resolve.
    fn select_own_address(records: [&[&str]; 3]) -> anyhow::Result<SocketAddr> {
        let names = ["h0", "h1", "h2"];
        let hosts = names.map(|name| HostEntry { address: name.to_owned(), ..HostEntry::default() }).into();
        let build_entry = |(name, records): (&'static str, &[&str])| {
            let addresses = Vec::from_iter(records.iter().map(|ip| SocketAddr::new(ip.parse().unwrap(), 1)));
            let candidates = Some(addresses).filter(|each| !each.is_empty()).context("no record");
            Entry { description: name.to_owned(), name, endpoint: Endpoint::parse(name, 1).unwrap(), candidates }
        };
        let entries = Vec::from_iter(names.into_iter().zip(records).map(build_entry));
        let file = ConfigFile { name: Some("h0".to_owned()), hosts, ..ConfigFile::default() };
        Ok(find_identity(&file, &entries, &[], None)?.address)
    }

    #[test]
    fn peer_that_has_only_the_other_ip_version_prevents_no_start() {
        assert!(select_own_address([&["192.0.2.1"], &["192.0.2.2"], &["2001:db8::3"]]).unwrap().is_ipv4());
        assert!(select_own_address([&["2001:db8::1"], &["2001:db8::2"], &["192.0.2.3"]]).unwrap().is_ipv6());
    }

    #[test]
    fn host_starts_with_its_only_ip_version_if_most_hosts_have_that() {
        let both_records = &["192.0.2.2", "2001:db8::2"][..];
        assert!(select_own_address([&["2001:db8::1"], both_records, &["192.0.2.3"]]).unwrap().is_ipv6());
        assert!(select_own_address([&["2001:db8::1"], &["192.0.2.2"], &["192.0.2.3"]]).is_err());
    }

    /// Returns the name that this machine selects. An entry is a name and a record, which is empty if it does not resolve.
    /// `HOST` in a name stands for the first label of this machine's host name.
    fn select_own_name(hosts: &[(&str, &str)], previous_hosts: &[(&str, &str)]) -> Result<String, String> {
        let label = get_first_label(&read_host_name().unwrap());
        let lists = [hosts, previous_hosts].map(|list| {
            Vec::from_iter(list.iter().map(|&(name, record)| (name.to_owned(), name.replace("HOST", &label), record)))
        });
        let [entries, previous_entries] = lists.each_ref().map(|list| {
            Vec::from_iter(list.iter().map(|(description, name, record)| Entry {
                description: description.clone(),
                name,
                endpoint: Endpoint::parse("h0", 1).unwrap(),
                candidates: record.parse().map(|address| vec![address]).ok().context("no record"),
            }))
        });
        let [hosts, previous_hosts] =
            lists.each_ref().map(|list| Vec::from_iter(list.iter().map(|_| HostEntry::default())));
        let file = ConfigFile { hosts, previous_hosts, ..ConfigFile::default() };
        let name = find_identity(&file, &entries, &previous_entries, None).map_err(|error| format!("{error:#}"))?.name;
        Ok(lists.iter().flatten().find(|entry| entry.1 == name).unwrap().0.clone())
    }

    const LOCAL_RECORD: &str = "127.0.0.1:1";
    const OTHER_HOSTS: [(&str, &str); 2] = [("other-1", ""), ("other-2", "")];

    /// Like [`select_own_name`], for three hosts of which `added` replaces `retired`.
    fn select_name_in_replacement(added: (&str, &str), retired: (&str, &str)) -> Result<String, String> {
        let [first, second] = OTHER_HOSTS;
        select_own_name(&[first, second, added], &[first, second, retired])
    }

    #[track_caller]
    fn assert_name_is_ambiguous(result: Result<String, String>) {
        let message = result.expect_err("the machine has inferred its name");
        assert!(message.contains("can be the retired") && message.contains("--name"), "{message}");
    }

    /// Bugs 1520 and 1523. The machine can be either host.
    #[test]
    fn retired_entry_is_not_selected_while_an_added_one_could_match() {
        for added in [("added-1", ""), ("HOST.added", ""), ("added-1", "127.0.0.1:2")] {
            assert_name_is_ambiguous(select_name_in_replacement(added, ("HOST.retired", LOCAL_RECORD)));
        }
        assert_name_is_ambiguous(select_name_in_replacement(("added-1", ""), ("retired-1", LOCAL_RECORD)));
    }

    #[test]
    fn retiring_host_starts_if_the_added_entry_is_another_machine() {
        let [added, retired] = [("added-1", "203.0.113.1:1"), ("retired-1", LOCAL_RECORD)]
            .map(|(name, record)| Host { name: name.to_owned(), address: record.parse().ok() });
        let entries = ["added-1", "retired-1"].map(|name| Entry {
            description: name.to_owned(),
            name,
            endpoint: Endpoint::parse(name, 1).unwrap(),
            candidates: Ok(Vec::new()),
        });
        let addresses = [&added, &retired].map(|host| host.address.context("no record"));
        assert_eq!(find_own_index(&entries.each_ref(), &[added], &[retired], &addresses, None).unwrap(), 1);
    }

    /// Bugs 1323 and 1610. Under the new names, the hosts would be no majority of `previous_hosts`.
    #[test]
    fn host_name_selects_no_entry_if_a_majority_is_renamed() {
        let (kept, second_record) = (OTHER_HOSTS[0], "127.0.0.1:2");
        let hosts = [kept, ("added-1", LOCAL_RECORD), ("added-2", second_record)];
        assert_name_is_ambiguous(select_own_name(
            &hosts,
            &[kept, ("HOST", LOCAL_RECORD), ("retired-2", second_record)],
        ));
        assert_name_is_ambiguous(select_own_name(&hosts[..2], &[kept, ("HOST", ""), ("retired-2", "")]));
        assert_name_is_ambiguous(select_own_name(&[("added-1", LOCAL_RECORD)], &[("HOST", LOCAL_RECORD)]));
    }

    /// Bug 1523.
    #[test]
    fn replacement_with_the_retired_host_name_selects_the_added_entry() {
        for retired_record in [LOCAL_RECORD, ""] {
            let name = select_name_in_replacement(("added-1", LOCAL_RECORD), ("HOST", retired_record));
            assert_eq!(name.as_deref(), Ok("added-1"), "retired_record = {retired_record:?}");
        }
        let kept = ("kept-1", LOCAL_RECORD);
        assert_eq!(select_own_name(&[kept], &[kept, ("HOST", "")]).unwrap_err(), "HOST: no record");
    }

    /// Bug 1128. Even a top-level `address` does not select the record.
    #[test]
    #[should_panic(expected = "conflicts with the host")]
    fn host_with_a_second_record_selects_its_own_address() {
        let addresses: [SocketAddr; 2] = ["192.0.2.2:1", "192.0.2.1:1"].map(|text| text.parse().unwrap());
        let [own_entry, listed_entry] = [&addresses[..1], &addresses].map(|addresses| Entry {
            description: "h0".to_owned(),
            name: "h0",
            endpoint: Endpoint::parse("h0", 1).unwrap(),
            candidates: Ok(addresses.into()),
        });
        let identity = find_identity(&ConfigFile::default(), &[listed_entry], &[], Some(&own_entry)).unwrap();
        assert_eq!(identity.address, addresses[0]);
    }

    #[test]
    fn name_with_several_addresses_gets_a_warning_with_the_selected_one() {
        let addresses = ["192.0.2.2:1", "192.0.2.1:1"].map(|text| text.parse().unwrap());
        let (endpoint, mut warnings) = (Endpoint::parse("h0", 1).unwrap(), Vec::new());
        let entry = Entry { description: "h0".to_owned(), name: "h0", endpoint, candidates: Ok(addresses.into()) };
        select_hosts(&[entry], addresses[0], &mut warnings).unwrap();
        assert_eq!(warnings, ["h0: of several addresses, that host must have the lowest, 192.0.2.1:1"]);
    }

    #[test]
    fn start_on_loopback_fails_only_if_another_kind_of_address_resolves() {
        assert!(select_own_address([&["127.0.1.1"], &["192.0.2.2"], &[]]).is_err());
        assert!(select_own_address([&["127.0.1.1"], &[], &[]]).is_ok());
    }
}
