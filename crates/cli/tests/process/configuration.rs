//! `check-config`, and `daemon` with a bad configuration.

use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{Outcome, assert_contains, build_command, run_command};

/// A directory with the key file `cluster.key`.
struct ConfigDirectory(TempDir);

impl ConfigDirectory {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        ordercast_daemon::create_key_file(&directory.path().join("cluster.key")).unwrap();
        Self(directory)
    }

    fn run_with_config(&self, subcommand: &str, text: impl AsRef<[u8]>) -> Outcome {
        let path = self.0.path().join("test.toml");
        fs::write(&path, text).unwrap();
        let mut command = build_command(&[subcommand, "--config"]);
        command.env("HOME", self.0.path());
        run_command(command.arg(path).env("ORDERCAST_SOCKET", self.0.path().join("test.sock")), b"")
    }

    /// Both subcommands must give the same error.
    #[track_caller]
    fn expect_refusal(&self, text: impl AsRef<[u8]> + Copy, expected_parts: &[&str]) {
        for subcommand in ["check-config", "daemon"] {
            self.run_with_config(subcommand, text).expect_failure(&[&["test.toml"], expected_parts].concat());
        }
    }
}

#[test]
fn errors_name_the_file_the_key_and_the_value() {
    let directory = ConfigDirectory::new();
    directory.expect_refusal("ring_sise = 9", &["ring_sise"]);
    directory.expect_refusal("ring_size = \"many\"", &["ring_size", "many"]);
    directory.expect_refusal("hosts = []\nmtu = 100", &["mtu = 100"]);
    directory.expect_refusal("hosts = []\nring_size = 3\ncommit_copies = 4", &["commit_copies = 4"]);
    directory.expect_refusal("hosts = [\"127.0.0.1:99999\"]", &["hosts[0]", "99999"]);
    directory.expect_refusal("hosts = [\"127.0.0.1\", \"127.0.0.1\"]", &["hosts[1]", "same"]);
    directory.expect_refusal("hosts = []\nkey_file = \"absent.key\"", &["key_file", "absent.key"]);
    directory.expect_refusal("hosts = [", &["line 1"]);
    directory.expect_refusal(b"\xff\xfem\0t\0u\0", &["UTF-8"]);
}

#[test]
fn error_does_not_pass_control_characters_of_the_file_to_the_terminal() {
    let outcome = ConfigDirectory::new().run_with_config("check-config", "\x1b[2J = 1");
    outcome.expect_failure(&[r"\u{1b}[2J"]);
    assert!(!outcome.stderr.contains('\x1b'));
}

#[test]
fn file_with_crlf_and_a_byte_order_mark_gives_the_same_result() {
    let directory = ConfigDirectory::new();
    let text = "name = \"b\"\nkey_file = \"cluster.key\"\nhosts = [\n  { name = \"a\", address = \"[::1]:4001\" },\n  \
        { name = \"b\", address = \"[::1]:4002\" },\n  \"::1\",\n]\n";
    let summary = directory.run_with_config("check-config", text).expect_success();
    assert_contains(&summary, &["is valid", "b at [::1]:4002", "3, of which 2 form a quorum"]);
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(directory.run_with_config("check-config", windows_text).expect_success(), summary);
}

#[test]
fn address_beyond_loopback_requires_a_key() {
    // Only `check-config` reads this address, and it sends nothing.
    let outcome =
        ConfigDirectory::new().run_with_config("check-config", "name = \"192.0.2.1\"\nhosts = [\"192.0.2.1\"]");
    outcome.expect_failure(&["key_file", "192.0.2.1", "keygen"]);
}

#[test]
fn key_file_that_others_can_read_is_refused() {
    let directory = ConfigDirectory::new();
    fs::set_permissions(directory.0.path().join("cluster.key"), Permissions::from_mode(0o644)).unwrap();
    directory.expect_refusal("hosts = []\nkey_file = \"cluster.key\"", &["cluster.key", "0644"]);
}

#[test]
fn default_key_file_that_is_not_private_is_refused() {
    let directory = ConfigDirectory::new();
    let (path, text) = (directory.0.path().join(".ordercast.key"), "hosts = [\"127.0.0.1\"]");
    directory.run_with_config("check-config", text).expect_success();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    directory.expect_refusal(text, &["key_file", "keygen", ".ordercast.key", "0644"]);
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    // Only root can change the owner, and only root could read the file afterward.
    let other_user = std::os::unix::fs::MetadataExt::uid(&fs::metadata(&path).unwrap()) + 1000;
    if std::os::unix::fs::chown(&path, Some(other_user), None).is_ok() {
        directory.expect_refusal(text, &[".ordercast.key", "another user"]);
    }
}

#[test]
fn daemon_names_the_address_that_is_in_use() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let text = format!("metrics_address = \"off\"\nhosts = [\"{address}\"]");
    ConfigDirectory::new().run_with_config("daemon", text).expect_failure(&[&address, "in use"]);
}

#[test]
fn packaged_files_are_valid() {
    let directory = ConfigDirectory::new();
    let packaged_text = include_str!("../../../../packaging/debian/ordercast.toml");
    assert_contains(&directory.run_with_config("check-config", packaged_text).expect_success(), &["1, of which 1"]);
    let example_text = include_str!("../../../../packaging/example.toml");
    assert_contains(&directory.run_with_config("check-config", example_text).expect_success(), &["6, of which 4"]);
}

#[test]
fn package_migrates_only_a_complete_file_without_hosts() {
    let directory = ConfigDirectory::new();
    let migrate_text = |text: &str| {
        let path = directory.0.path().join("stored.toml");
        fs::write(&path, text).unwrap();
        let script_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/migrate-config");
        run_command(Command::new(script_path).arg(&path), b"").expect_success();
        fs::read_to_string(path).unwrap()
    };
    let stored_text = include_str!("data/packaged-0.2.0.toml");
    let edited_text = format!("{stored_text}[[access]]\njoin = ['hosts/']\n");
    for text in [stored_text, &edited_text, &edited_text.replace('\n', "\r\n")] {
        directory.expect_refusal(text, &["hosts is missing"]);
        let migrated_text = migrate_text(text);
        assert_contains(
            &directory.run_with_config("check-config", &migrated_text).expect_success(),
            &["1, of which 1"],
        );
        assert_eq!(migrated_text.replace("hosts = []\n", ""), text);
        assert_eq!(migrate_text(&migrated_text), migrated_text);
    }
    for text in [
        stored_text.replace("# hosts", "hosts"),
        stored_text.replace("# key_file", "key_file"),
        format!("{stored_text}[[hosts]]\naddress = '127.0.0.1'\n"),
        stored_text.split_once("# key_file").unwrap().0.to_owned(),
    ] {
        assert_eq!(migrate_text(&text), text);
    }
}

#[test]
fn check_config_warns_about_settings_without_fault_tolerance() {
    let directory = ConfigDirectory::new();
    let check_config = |labels: &str, settings: &str| {
        let format_entry =
            |(label, index)| format!("{{ address = \"127.0.0.{index}\", failure_domain = \"{label}\" }}");
        let entries = Vec::from_iter(labels.chars().zip(1..).map(format_entry)).join(", ");
        directory.run_with_config("check-config", format!("hosts = [{entries}]\n{settings}")).expect_success()
    };
    assert!(!check_config("aabbc", "").contains("warning"));
    assert_contains(&check_config("aabbc", ""), &["3 in this file"]);
    assert_contains(&check_config("ab  c", ""), &["2 hosts have no failure_domain"]);
    let unlabeled = directory.run_with_config("check-config", "hosts = ['127.0.0.1', '127.0.0.2', '127.0.0.3']");
    assert_contains(&unlabeled.expect_success(), &["only failure_domain labels are exact"]);
    for (labels, settings, expected_text) in [
        ("abc", "removal_timeout_ms = 500", "removal_timeout_ms = 500"),
        ("abc", "commit_copies = 1", "commit_copies = 1:"),
        ("abc", "ring_size = 2", "ring_size = 2:"),
        ("abc", "[shaper]", "[shaper]"),
        ("ab", "", "hosts has 2 entries"),
        ("aabc", "", "\"a\" has 2 of the 4 hosts"),
    ] {
        let summary = check_config(labels, settings);
        let warnings = Vec::from_iter(summary.lines().filter(|line| line.starts_with("warning:")));
        assert!(matches!(warnings[..], [warning] if warning.contains(expected_text)), "{summary}");
    }
}
