//! The subcommands that read or create a daemon's files: `daemon`, `check-config` and `keygen`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Context;
use ordercast_daemon::{Config, ConfigSource};

use crate::allocator::release_free_memory;
use crate::escape::{escape_message, escape_text};
use crate::output::{write_output, write_table};

pub const UNLABELED_DESCRIPTION: &str =
    "inferred from the order of the addresses; only failure_domain labels are exact";

/// The values in which daemons with one file differ. Each overrides the file's top-level key.
#[derive(clap::Args)]
struct IdentityArgs {
    /// The daemon's entry in `hosts`, or a non-voter's name [default: the entry with an address of this machine]
    #[arg(long, env = "ORDERCAST_DAEMON_NAME")]
    name: Option<String>,
    /// The address of a non-voter
    #[arg(long, env = "ORDERCAST_DAEMON_ADDRESS")]
    address: Option<String>,
    /// The daemon's rack or zone, unless its entry in `hosts` has one
    #[arg(long, env = "ORDERCAST_FAILURE_DOMAIN", value_name = "LABEL")]
    failure_domain: Option<String>,
}

impl IdentityArgs {
    fn build_source(self, path: Option<PathBuf>, socket_path: Option<PathBuf>) -> ConfigSource {
        let Self { name, address, failure_domain } = self;
        ConfigSource { path, name, address, failure_domain, socket_path }
    }
}

#[derive(clap::Args)]
pub struct DaemonArgs {
    /// The configuration file [default: a one-daemon cluster on loopback]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    identity: IdentityArgs,
    /// The client socket, instead of the file's `socket_path`
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
}

pub fn run_daemon(args: DaemonArgs) -> anyhow::Result<()> {
    let source = args.identity.build_source(args.config, args.socket);
    ordercast_daemon::run_daemon(source, release_free_memory)
}

#[derive(clap::Args)]
pub struct CheckConfigArgs {
    /// The configuration file
    #[arg(default_value = "/etc/ordercast/ordercast.toml")]
    file: PathBuf,
    /// The configuration file, named as for `ordercast daemon`
    #[arg(long, value_name = "FILE", conflicts_with = "file")]
    config: Option<PathBuf>,
    #[command(flatten)]
    identity: IdentityArgs,
}

pub fn run_check_config(args: CheckConfigArgs) -> anyhow::Result<()> {
    let path = args.config.unwrap_or(args.file);
    let source = args.identity.build_source(Some(path.clone()), None);
    let (config, identification_error) = source.check_config()?;
    let host_count = config.node.hosts.len();
    let identity = match identification_error {
        None => format!("{} at {}", escape_text(&config.node.name), config.node.address),
        Some(error) => format!("none; {}", escape_message(&error)),
    };
    let risks = config.list_risks();
    let warnings = config.warnings.iter().chain(&risks).map(|warning| format!("warning:\t{}", escape_message(warning)));
    let lines = [
        format!("{} is valid", escape_text(path.as_os_str().as_encoded_bytes())),
        format!("this daemon:\t{identity}"),
        format!("hosts:\t{host_count}, of which {} form a quorum", host_count / 2 + 1),
        format!("ring:\tring_size {}, commit_copies {}", config.file.ring_size, config.node.settings.commit_copies),
        format!("keys:\t{}", config.list_key_fingerprints().join(", ")),
        format!("client socket:\t{}", escape_text(config.socket_path.as_os_str().as_encoded_bytes())),
    ];
    let failure_domains = (host_count > 1).then(|| format!("failure domains:\t{}", describe_failure_domains(&config)));
    write_table(lines.into_iter().chain(failure_domains).chain(warnings))
}

fn describe_failure_domains(config: &Config) -> String {
    let (hosts, default_label) = (&config.file.hosts, config.file.failure_domain.as_ref());
    let labels = hosts.iter().map(|host| host.failure_domain.as_ref().or(default_label));
    let labels = Vec::from_iter(labels.map(|label| label.map_or("", |label| label.trim())));
    match labels.iter().filter(|label| label.is_empty()).count() {
        0 => format!("{} in this file", BTreeSet::from_iter(labels).len()),
        count if count == hosts.len() => UNLABELED_DESCRIPTION.to_owned(),
        count => format!("{count} hosts have no failure_domain, and count as one domain"),
    }
}

#[derive(clap::Args)]
pub struct KeygenArgs {
    /// The key file to create, with mode 0600 [default: print the key]
    file: Option<PathBuf>,
}

pub fn run_keygen(args: KeygenArgs) -> anyhow::Result<()> {
    match args.file {
        Some(path) => ordercast_daemon::create_key_file(&path).with_context(|| format!("cannot create {path:?}")),
        None => write_output(ordercast_daemon::generate_key()? + "\n"),
    }
}
