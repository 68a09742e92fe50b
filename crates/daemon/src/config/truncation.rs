//! Detects a configuration file that may be cut off, by comparing it with the last one that the daemon has accepted.
//!
//! A prefix of a TOML file is often valid, so the text alone cannot show that. See `journal/bug-1025-file-cut-off-in-comments.md`.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::{AccessRule, Config};

/// A file with this last line is complete.
const END_LINE: &str = "# end";

/// The table that a further key at the end of a file would belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileEnd {
    /// The last line is [`END_LINE`], or there is no file.
    Complete,
    TopLevel {
        has_socket_mode: bool,
    },
    HostTable,
    AccessTable,
    OtherTable,
}

impl FileEnd {
    pub(super) fn from_text(text: &str) -> anyhow::Result<Self> {
        const PROBE_KEY: &str = "end_of_file";
        // Without its line break, the line can be the start of another comment.
        if text.ends_with('\n') && text.trim_end().lines().next_back().is_some_and(|line| line.trim_start() == END_LINE)
        {
            return Ok(Self::Complete);
        }
        let table: toml::Table = format!("{text}\n{PROBE_KEY} = true").parse()?;
        let ends_in = |key: &str| table.get(key).and_then(|value| value.as_array()?.last()?.get(PROBE_KEY)).is_some();
        Ok(match () {
            _ if table.contains_key(PROBE_KEY) => Self::TopLevel { has_socket_mode: table.contains_key("socket_mode") },
            _ if ends_in("hosts") => Self::HostTable,
            _ if ends_in("access") => Self::AccessTable,
            _ => Self::OtherTable,
        })
    }
}

/// The values whose loss grants more access, or lets the daemon found another cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProtectedSettings {
    socket_mode: Option<u32>,
    host_names: Vec<String>,
    access: Option<Vec<AccessRule>>,
}

impl ProtectedSettings {
    pub fn from_config(config: &Config) -> Self {
        Self {
            socket_mode: Some(config.socket_mode),
            host_names: config.file.hosts.iter().map(|host| host.get_name().to_owned()).collect(),
            access: config.file.access.clone(),
        }
    }

    /// A reload neither checks nor applies `socket_mode`.
    pub fn apply_reload(&self, next: &Config) -> Self {
        Self { socket_mode: self.socket_mode, ..Self::from_config(next) }
    }

    /// Fails if `next` can be the start of a file that still has these settings.
    pub fn check_start(&self, next: &Config) -> anyhow::Result<()> {
        let has_lost_rules = self.access.is_some() && next.file.access.is_none();
        check_loss(has_lost_rules && next.file_end != FileEnd::Complete, "access is missing")?;

        let has_wider_mode = self.socket_mode.is_some_and(|mode| next.socket_mode & !mode != 0);
        let is_mode_open = next.file_end == FileEnd::TopLevel { has_socket_mode: false };
        check_loss(has_wider_mode && is_mode_open, "socket_mode is missing")?;

        // The majorities of two lists that differ in one host overlap.
        let is_missing = |name: &&String| !next.file.hosts.iter().any(|host| host.get_name() == *name);
        let missing_count = self.host_names.iter().filter(is_missing).count();
        let is_list_open = next.file_end == FileEnd::HostTable && next.file.previous_hosts.is_empty();
        check_loss(missing_count > 1 && is_list_open, &format!("{missing_count} entries of hosts are missing"))?;

        self.check_reload(next)
    }

    /// The cluster decides on a reload that removes `access` or hosts, and `socket_mode` needs a restart.
    pub fn check_reload(&self, next: &Config) -> anyhow::Result<()> {
        let has_ids = |rule: &AccessRule| rule.uids.is_some() || rule.gids.is_some();
        let last_rule = next.file.access.iter().flatten().next_back().filter(|_| next.file_end == FileEnd::AccessTable);
        let Some(last_rule) = last_rule.filter(|rule| !has_ids(rule)) else { return Ok(()) };
        let is_start_of = |rule: &AccessRule| {
            let matches =
                |prefixes: &[String], all_prefixes: &[String]| prefixes.is_empty() || prefixes == all_prefixes;
            has_ids(rule) && matches(&last_rule.join, &rule.join) && matches(&last_rule.send, &rule.send)
        };
        let rules = self.access.as_deref().unwrap_or_default();
        let is_new = *last_rule != AccessRule::default() && !rules.contains(last_rule);
        check_loss(is_new && rules.iter().any(is_start_of), "uids and gids are missing in the last [[access]] table")
    }
}

fn check_loss(is_lost: bool, description: &str) -> anyhow::Result<()> {
    ensure!(
        !is_lost,
        "{description}, unlike in the last accepted file, so this one may be cut off; \
         restore it, or if it is complete, append the line `{END_LINE}`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{ConfigSource, create_key_file};

    /// The keys are in the alphabetical order that some tools write, in which `uids` ends a rule.
    const TEXT_WITH_RULES: &str = r#"hosts = []
socket_mode = "0600"

# endpoints
[[access]]
join = ["depot/"]

[[access]]
join = [""]
send = ["depot/"]
uids = [1001]

[limits]
max_client_count = 100
"#;

    fn load_text(text: &str) -> anyhow::Result<Config> {
        let directory = tempfile::tempdir().unwrap();
        create_key_file(&directory.path().join("cluster.key")).unwrap();
        std::fs::write(directory.path().join("ordercast.toml"), text).unwrap();
        ConfigSource::from_path(directory.path().join("ordercast.toml")).load_config()
    }

    fn check_change(previous_text: &str, text: &str) -> anyhow::Result<Config> {
        let config = load_text(text)?;
        ProtectedSettings::from_config(&load_text(previous_text).unwrap()).check_start(&config)?;
        Ok(config)
    }

    fn list_accepted_prefixes(text: &str) -> Vec<Config> {
        (0..=text.len()).filter_map(|length| check_change(text, &text[..length]).ok()).collect()
    }

    fn format_host_tables(host_count: usize) -> String {
        let format_table = |index| format!("[[hosts]]\naddress = '127.0.0.1:{}'\nname = 'h{index}'\n", 4000 + index);
        "name = 'h0'\nkey_file = 'cluster.key'\n".to_owned() + &String::from_iter((0..host_count).map(format_table))
    }

    #[test]
    fn no_accepted_prefix_grants_more_access() {
        let configs = list_accepted_prefixes(TEXT_WITH_RULES);
        assert!(!configs.is_empty());
        for config in configs {
            assert_eq!(config.socket_mode, 0o600);
            let rules = config.file.access.expect("a prefix without access was accepted");
            for rule in rules.iter().filter(|rule| rule.uids.is_none()) {
                assert!(rule.send.is_empty() && rule.join.iter().all(|prefix| prefix == "depot/"), "{rule:?}");
            }
        }
        assert!(check_change("hosts = []\nsocket_mode = '0600'", "hosts = []\n").is_err());
    }

    /// Bug 4321.
    #[test]
    fn reload_of_a_truncated_file_keeps_the_socket_mode_protected() {
        let settings = ProtectedSettings::from_config(&load_text("hosts = []\nsocket_mode = '0600'").unwrap());
        let truncated_config = load_text("hosts = []\n").unwrap();
        assert!(settings.apply_reload(&truncated_config).check_start(&truncated_config).is_err());
    }

    #[test]
    fn no_accepted_prefix_lacks_two_hosts() {
        let host_counts =
            list_accepted_prefixes(&format_host_tables(5)).into_iter().map(|config| config.file.hosts.len());
        assert_eq!(host_counts.min(), Some(4));
    }

    #[test]
    fn end_line_confirms_a_shorter_file() {
        for end in ["# end\n", "# end\n\n", "# end\r\n"] {
            check_change(TEXT_WITH_RULES, &format!("hosts = []\n{end}")).unwrap();
            check_change(&format_host_tables(5), &(format_host_tables(2) + end)).unwrap();
        }
    }

    #[test]
    fn changes_that_no_truncation_can_cause_need_no_end_line() {
        check_change(&format_host_tables(5), "key_file = 'cluster.key'\nhosts = ['127.0.0.1:4000']").unwrap();
        check_change(TEXT_WITH_RULES, &TEXT_WITH_RULES.replace("uids = [1001]", "")).unwrap();
        check_change(TEXT_WITH_RULES, &TEXT_WITH_RULES.replace("socket_mode = \"0600\"", "")).unwrap();
    }

    /// The rest of bug 1025. Each of these prefixes is also a complete file that users have stored.
    #[test]
    #[should_panic(expected = "a first start has accepted a file without its rules")]
    fn first_start_refuses_a_truncated_file() {
        let config = load_text(TEXT_WITH_RULES.split_once("[[access]]").unwrap().0).unwrap();
        let result = ProtectedSettings::default().check_start(&config);
        assert!(result.is_err(), "a first start has accepted a file without its rules");
    }
}
