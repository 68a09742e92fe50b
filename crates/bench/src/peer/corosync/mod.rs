//! Corosync's configuration and command line. `journal/peer-comparison.md` has the measurements behind each setting.

mod cpg;

use std::fmt::Write;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use toml::{Table, Value, toml};

use self::cpg::{CpgClient, Library};
use super::network::get_daemon_address;
use super::{System, apply_overrides, run_program};
use crate::overrides::Override;

pub struct Corosync {
    daemon_count: usize,
    library: &'static Library,
}

impl Corosync {
    pub fn load(daemon_count: usize) -> Result<Self> {
        Ok(Self { daemon_count, library: Library::load_functions()? })
    }
}

impl System for Corosync {
    type Client = CpgClient;

    fn read_version(&self) -> Result<String> {
        Ok(run_program("corosync", "corosync", &["-v"], "")?.lines().next().unwrap_or_default().to_owned())
    }

    fn format_config(&self, _daemon_index: usize, data_directory: &Path, overrides: &[Override]) -> Result<String> {
        let state_directory = data_directory.display().to_string();
        let create_node = |index: usize| {
            let (node_id, address) = (index as i64 + 1, get_daemon_address(index).to_string());
            toml! {
                nodeid = node_id
                ring0_addr = address
            }
        };
        let nodes: Vec<_> = (0..self.daemon_count).map(create_node).collect();
        // The faster of the two at 8 and at 32 daemons. knet sends one copy for each daemon, and udp multicasts.
        let (transport, window_size, max_messages) =
            if self.daemon_count <= 8 { ("knet", 50, 17) } else { ("udp", 300, 100) };
        let config = toml! {
            [totem]
            version = 2
            cluster_name = "bench"
            transport = transport
            // Spreads the join messages of a large cluster over this many milliseconds.
            send_join = 20
            // A lost token costs this many milliseconds. Corosync's lower limit for both keys is 30.
            token_retransmit = 31
            hold = 30
            window_size = window_size
            max_messages = max_messages

            [system]
            state_dir = state_directory

            [logging]
            to_stderr = "yes"
            to_syslog = "no"
            blackbox = "off"

            [nodelist]
            node = nodes
        };
        let mut text = String::new();
        write_section(&mut text, &apply_overrides(config, overrides)?)?;
        Ok(text)
    }

    /// Corosync locks a fixed path in `/run`, so each daemon gets an empty one.
    fn create_command(&self, config_path: &Path) -> Command {
        let mut command = Command::new("unshare");
        command
            .args(["--mount", "sh", "-c", r#"mount -t tmpfs tmpfs /run && exec corosync -f -c "$0""#])
            .arg(config_path);
        command
    }

    fn connect_client(&self, group_indices: &[u32]) -> Result<CpgClient> {
        CpgClient::connect(self.library, group_indices)
    }
}

/// Writes `table` in the syntax of `corosync.conf`, in which an array is a repeated section.
fn write_section(text: &mut String, table: &Table) -> Result<()> {
    for (key, value) in table {
        for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            match value {
                Value::Table(section) => {
                    writeln!(text, "{key} {{")?;
                    write_section(text, section)?;
                    writeln!(text, "}}")?;
                }
                Value::String(string) => writeln!(text, "{key}: {string}")?,
                value => writeln!(text, "{key}: {value}")?,
            }
        }
    }
    Ok(())
}
