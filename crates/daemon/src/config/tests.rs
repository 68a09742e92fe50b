use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

use super::*;

const CLUSTER_TEXT: &str = r#"name = "b"
key_file = "cluster.key"
ring_size = "all"
hosts = [
    "203.0.113.1",
    { name = "b", address = "203.0.113.2:5000", failure_domain = "rack-2" },
]
"#;

/// A directory with a key file, and a source that reads `ordercast.toml` in it.
struct Fixture {
    directory: TempDir,
    source: ConfigSource,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        create_key_file(&directory.path().join("cluster.key")).unwrap();
        Self { source: ConfigSource::from_path(directory.path().join("ordercast.toml")), directory }
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.directory.path().join(name), text).unwrap();
    }

    fn load_text(&self, text: &str) -> anyhow::Result<Config> {
        self.write_file("ordercast.toml", text);
        self.source.load_config()
    }

    fn assert_error(&self, text: &str, expected: &str) {
        let message = format!("{:#}", self.load_text(text).expect_err(text));
        assert!(message.contains("ordercast.toml: ") && message.contains(expected), "{text}: {message}");
    }
}

fn list_hosts(config: &Config) -> Vec<String> {
    config.node.hosts.iter().map(|host| format!("{}={}", host.name, host.address.unwrap())).collect()
}

#[test]
fn no_file_gives_one_daemon_on_loopback_with_the_protocol_defaults() {
    let config = ConfigSource::default().load_config().unwrap();
    assert_eq!(list_hosts(&config), ["localhost=127.0.0.1:0"]);
    let versions = get_supported_versions();
    let expected = Settings { max_datagram_bytes: 1424, protocol_version: versions.min, ..Settings::default() };
    assert_eq!(config.node.settings, expected);
    assert_eq!(config.node.tuning, Tuning { max_founding_version: versions.max, ..Tuning::default() });
    assert!(config.metrics_address.unwrap().ip().is_loopback());
}

#[test]
fn daemon_without_hosts_and_key_file_has_a_secret_key() {
    let [first, second] = [(); 2].map(|()| ConfigSource::default().load_config().unwrap().keys);
    assert_ne!(first, second);
}

#[test]
fn file_gives_the_same_result_as_saved_on_windows_or_written_by_format_toml() {
    let fixture = Fixture::new();
    let expected = fixture.load_text(CLUSTER_TEXT).unwrap();
    assert_eq!(list_hosts(&expected), ["203.0.113.1=203.0.113.1:4813", "b=203.0.113.2:5000"]);
    assert_eq!((&*expected.node.failure_domain, expected.node.settings.ring_size), ("rack-2", Settings::FLAT_RING));
    for text in [format!("\u{feff}{}", CLUSTER_TEXT.replace('\n', "\r\n")), expected.file.format_toml().unwrap()] {
        // `format_toml` also writes the tables that have only default values.
        let config = Config { file_end: expected.file_end, ..fixture.load_text(&text).unwrap() };
        assert_eq!(format!("{config:?}"), format!("{expected:?}"));
    }
}

#[test]
fn ipv6_addresses_need_brackets_only_with_a_port() {
    let text = r#"name = "2001:db8::1"
        key_file = "cluster.key"
        port = 7
        hosts = ["2001:db8::1", "[2001:db8::2]", "[2001:db8::3]:8"]"#;
    let config = Fixture::new().load_text(text).unwrap();
    let addresses: Vec<_> = config.node.hosts.iter().map(|host| host.address.unwrap().to_string()).collect();
    assert_eq!(addresses, ["[2001:db8::1]:7", "[2001:db8::2]:7", "[2001:db8::3]:8"]);
    assert_eq!(config.node.settings.max_datagram_bytes, 1312);
}

#[test]
fn daemon_finds_itself_by_local_address_or_by_host_name() {
    let fixture = Fixture::new();
    let config = fixture.load_text("key_file = 'cluster.key'\nhosts = ['localhost:9']").unwrap();
    assert_eq!(list_hosts(&config), ["localhost:9=127.0.0.1:9"]);
    let name = format!("{}.example", nix::unistd::gethostname().unwrap().display());
    let text =
        format!("key_file = 'cluster.key'\nhosts = ['127.0.0.1:1', {{ name = '{name}', address = '127.0.0.1:2' }}]");
    assert_eq!(fixture.load_text(&text).unwrap().node.name, name);
}

#[test]
fn non_voter_has_its_own_address_and_is_not_in_hosts() {
    let text = "key_file = 'cluster.key'\naddress = '127.0.0.1:2'\nhosts = ['127.0.0.1:1']";
    let config = Fixture::new().load_text(text).unwrap();
    assert_eq!((&*config.node.name, config.node.address.port(), config.node.hosts.len()), ("127.0.0.1:2", 2, 1));
}

#[test]
fn check_accepts_a_file_of_other_machines_but_not_an_invalid_one() {
    let fixture = Fixture::new();
    fixture.assert_error(&CLUSTER_TEXT.replacen("name = \"b\"", "", 1), "no entry has an address of this machine");
    let (config, reason) = fixture.source.check_config().unwrap();
    assert!(config.node.hosts.len() == 2 && reason.unwrap().contains("no entry"));
    fixture.write_file("ordercast.toml", "hosts = ['203.0.113.1']");
    assert!(format!("{:#}", fixture.source.check_config().unwrap_err()).contains("key_file is missing"));
}

#[test]
fn errors_name_the_file_the_key_and_the_value() {
    let fixture = Fixture::new();
    for (text, expected) in [
        ("ring_sise = 3", "unknown field `ring_sise`"),
        ("ring_size = 0", "ring_size = 0"),
        ("ring_size = 'some'", "a positive integer or \"all\""),
        ("ring_size = 3\ncommit_copies = 4", "commit_copies = 4: expected a value from 1 to 3"),
        ("mtu = 100", "mtu = 100"),
        ("mtu = 'large'", "mtu = 'large'"),
        ("removal_timeout_ms = 10", "removal_timeout_ms = 10"),
        ("socket_mode = '0999'", "socket_mode = \"0999\""),
        ("socket_mode = 660", "socket_mode = 660"),
        ("socket_path = ''", "socket_path = \"\": expected a path"),
        ("metrics_address = '9813'", "metrics_address = \"9813\""),
        ("multicast_address = '203.0.113.1:5'", "multicast_address = \"203.0.113.1:5\""),
        ("multicast_address = '[ff05::1]:5'", "IP version"),
        ("hosts = []\nkey_file = 'missing.key'", "key_file = \"missing.key\": No such file"),
        ("name = 'a@b'", "name = \"a@b\""),
        ("[limits]\nsend_buffer_bytes = 1", "limits.send_buffer_bytes = 1"),
        ("[shaper]\nloss_percent = nan", "shaper.loss_percent = NaN"),
        ("hosts = ['127.0.0.1:99999']", "hosts[0] = \"127.0.0.1:99999\": \"99999\" is not a port"),
        ("previous_hosts = ['a']", "previous_hosts is set, but hosts is empty"),
        (
            "key_file = 'cluster.key'\nhosts = ['127.0.0.1']\nprevious_hosts = ['::1', '::1']",
            "previous_hosts[0] has the same name",
        ),
        ("hosts = ['depot-1, depot-2']", "expected a host name"),
        ("hosts = ['127.0.0.010']", "leading zeros"),
        ("hosts = ['0.0.0.0']", "not a unicast address"),
        ("hosts = ['127.0.0.1', '127.0.0.1:4813']", "hosts[0] has the same address"),
        ("hosts = ['127.0.0.1', { name = '127.0.0.1', address = '127.0.0.2' }]", "hosts[0] has the same name"),
        ("hosts = [{ adress = '127.0.0.1' }]", "unknown field `adress`"),
        ("hosts = ['127.0.0.1', '::1']", "one IP version"),
        ("hosts = ['127.0.0.1:1', '127.0.0.1:2']", "select one with `name`"),
        ("hosts = ['127.0.0.1', '203.0.113.1']", "only one of them is a loopback address"),
        ("name = 'c'\nhosts = ['127.0.0.1']", "name = \"c\": hosts has no entry"),
        ("name = 'c'\naddress = '127.0.0.1'\nhosts = ['127.0.0.1']", "conflicts with the host"),
        ("name = '203.0.113.1'\nhosts = ['203.0.113.1']", "key_file is missing"),
    ] {
        let has_hosts = text.lines().any(|line| line.starts_with("hosts"));
        fixture.assert_error(&format!("{}{text}", if has_hosts { "" } else { "hosts = []\n" }), expected);
    }
}

#[test]
fn key_file_may_have_comments_and_several_keys() {
    let fixture = Fixture::new();
    fixture.write_file("cluster.key", &format!("\u{feff}# new\r\n {} # 2\r\n\r\n{}", "AB".repeat(32), "01".repeat(32)));
    assert_eq!(fixture.load_text(CLUSTER_TEXT).unwrap().keys, [ClusterKey([0xab; 32]), ClusterKey([1; 32])]);
}

#[test]
fn key_file_has_the_same_keys_with_every_kind_of_line_ending() {
    let fixture = Fixture::new();
    let lines = [format!("{} # old", "ab".repeat(32)), "01".repeat(32)];
    for line_ending in ["\n", "\r\n", "\r"] {
        fixture.write_file("cluster.key", &lines.join(line_ending));
        let keys = fixture.load_text(CLUSTER_TEXT).unwrap().keys;
        assert_eq!(keys, [ClusterKey([0xab; 32]), ClusterKey([1; 32])], "{line_ending:?}");
        fixture.write_file("cluster.key", &["# comment", "", "secret"].join(line_ending));
        fixture.assert_error(CLUSTER_TEXT, "line 3 is not a key");
    }
}

#[test]
fn invalid_or_exposed_key_file_is_refused() {
    let fixture = Fixture::new();
    for (text, expected) in [("", "has no key"), ("\nsecret", "line 2 is not a key"), (&"0".repeat(64), "zeros")] {
        fixture.write_file("cluster.key", text);
        fixture.assert_error(CLUSTER_TEXT, expected);
    }
    let path = fixture.directory.path().join("cluster.key");
    fixture.write_file("cluster.key", &generate_key().unwrap());
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    fixture.assert_error(CLUSTER_TEXT, "mode 0644");
    assert_eq!(create_key_file(&path).unwrap_err().kind(), std::io::ErrorKind::AlreadyExists);
}

#[test]
fn default_mtu_is_1500_only_between_loopback_addresses() {
    let fixture = Fixture::new();
    for (text, expected_mtu, expected_datagram_bytes) in [
        ("hosts = [{ name = 'a', address = '127.0.0.1' }]", 1500, 1424),
        ("hosts = [{ name = 'a', address = '203.0.113.1' }]", 1400, 1328),
        ("hosts = [{ name = 'a', address = '127.0.0.1' }]\nmtu = 1400", 1400, 1328),
    ] {
        let config = fixture.load_text(&format!("name = 'a'\nkey_file = 'cluster.key'\n{text}")).unwrap();
        let actual = (config.get_mtu(), config.node.settings.max_datagram_bytes);
        assert_eq!(actual, (expected_mtu, expected_datagram_bytes), "{text}");
    }
}

#[test]
fn reload_keeps_the_identity_of_a_retired_host_and_lists_keys_that_need_a_restart() {
    let fixture = Fixture::new();
    let initial = fixture.load_text(CLUSTER_TEXT).unwrap();
    assert_eq!(fixture.source.reload_config(&initial).unwrap().1, [""; 0]);
    fixture.write_file("ordercast.toml", "name = 'b'\nkey_file = 'cluster.key'\nmtu = 9000\nhosts = ['203.0.113.1']");
    let (config, restart_keys) = fixture.source.reload_config(&initial).unwrap();
    assert_eq!((&*config.node.name, config.node.address), ("b", initial.node.address));
    assert_eq!(restart_keys, ["mtu", "ring_size"]);
}

#[test]
fn reload_uses_no_key_that_needs_a_restart() {
    let fixture = Fixture::new();
    let initial = fixture.load_text(CLUSTER_TEXT).unwrap();
    fixture.write_file("ordercast.toml", &format!("port = 4900\nmetrics_address = 'a.invalid:1'\n{CLUSTER_TEXT}"));
    let (config, restart_keys) = fixture.source.reload_config(&initial).unwrap();
    assert_eq!(
        (list_hosts(&config), restart_keys),
        (list_hosts(&initial), vec!["metrics_address".into(), "port".into()])
    );
}

/// Bugs 506 and 1025.
#[test]
fn file_that_is_cut_off_before_the_end_of_hosts_is_refused() {
    let fixture = Fixture::new();
    fixture.assert_error("", "hosts is missing");
    fixture.assert_error(CLUSTER_TEXT.split_once("hosts").unwrap().0, "write `hosts = []`");
    let packaged_text = include_str!("../../../../packaging/debian/ordercast.toml");
    for text in [CLUSTER_TEXT, include_str!("../../../../packaging/example.toml"), packaged_text] {
        for length in 0..=text.rfind(']').unwrap() {
            fixture.write_file("ordercast.toml", &text[..length]);
            assert!(fixture.source.check_config().is_err(), "this truncated file is valid: {}", &text[..length]);
        }
    }
    for text in ["key_file = 'cluster.key'\nhosts = []", packaged_text] {
        assert_eq!(list_hosts(&fixture.load_text(text).unwrap()), ["localhost=127.0.0.1:0"]);
    }
}

#[test]
fn protocol_version_of_an_earlier_release_means_the_lowest_supported_one() {
    let config = Fixture::new().load_text(&format!("protocol_version = 6\n{CLUSTER_TEXT}")).unwrap();
    assert_eq!(config.node.settings.protocol_version, get_supported_versions().min);
}

#[test]
fn reload_takes_the_failure_domain_of_the_own_entry() {
    let fixture = Fixture::new();
    let initial = fixture.load_text(CLUSTER_TEXT).unwrap();
    fixture.write_file("ordercast.toml", &CLUSTER_TEXT.replace("rack-2", "rack-3"));
    assert_eq!(fixture.source.reload_config(&initial).unwrap().0.node.failure_domain, "rack-3");
}

#[test]
fn replacement_at_the_address_of_a_retired_host_finds_its_entry() {
    let format_list = |name| format!("[{{ name = '{name}', address = '127.0.0.1' }}]");
    let text = format!(
        "key_file = 'cluster.key'\nhosts = {}\nprevious_hosts = {}",
        format_list("new-1"),
        format_list("old-1")
    );
    assert_eq!(Fixture::new().load_text(&text).unwrap().node.name, "new-1");
}

#[test]
fn file_and_key_are_checked_although_no_name_resolves() {
    let fixture = Fixture::new();
    fixture.assert_error("key_file = 'cluster.key'\nhosts = ['a..invalid', 'b..invalid']", "a..invalid");
    let (config, identification_error) = fixture.source.check_config().unwrap();
    assert!(config.warnings.len() == 2 && identification_error.is_some(), "{config:?}");
    fixture.write_file("cluster.key", "");
    assert!(format!("{:#}", fixture.source.check_config().unwrap_err()).contains("has no key"));
}

#[test]
fn ipv6_multicast_address_is_accepted_although_no_name_resolves() {
    let fixture = Fixture::new();
    let text = "key_file = 'cluster.key'\nmulticast_address = '[ff15::1]:4804'\nhosts = ['a..invalid', 'b..invalid']";
    fixture.assert_error(text, "a..invalid");
    assert!(fixture.source.check_config().unwrap().1.is_some());
}

/// Bug 3207.
#[test]
fn ipv6_address_is_accepted_although_no_name_resolves() {
    for name in ["node", "a..invalid"] {
        let hosts = "hosts = ['a..invalid', 'b..invalid']";
        let text = format!("key_file = 'cluster.key'\nname = '{name}'\naddress = '2001:db8::5'\n{hosts}");
        assert!(Fixture::new().load_text(&text).unwrap().node.address.is_ipv6());
    }
}

#[test]
fn half_of_the_ring_in_one_failure_domain_is_a_risk() {
    let format_host = |index| format!("{{ address = '203.0.113.{index}', failure_domain = 'rack-{}' }}", index % 3);
    let hosts = Vec::from_iter((1..=9).map(format_host)).join(", ");
    for (ring_size, expected_count) in [(3, 0), (4, 1), (5, 0), (9, 0)] {
        let text =
            format!("name = '203.0.113.1'\nkey_file = 'cluster.key'\nring_size = {ring_size}\nhosts = [{hosts}]");
        assert_eq!(Fixture::new().load_text(&text).unwrap().list_risks().len(), expected_count, "{text}");
    }
}

#[test]
fn reload_refuses_new_names_that_leave_no_majority_of_both_lists() {
    let fixture = Fixture::new();
    let format_list = |renamed_count| {
        let format_entry = |index| {
            let prefix = if index > 3 - renamed_count { "new" } else { "old" };
            format!("{{ name = '{prefix}{index}', address = '203.0.113.{index}' }}")
        };
        [1, 2, 3].map(format_entry).join(", ")
    };
    let [initial, partial, complete] = [0, 2, 3].map(|renamed_count| {
        let (hosts, previous_hosts) = (format_list(renamed_count), format_list(0));
        let name = if renamed_count == 0 { "old3" } else { "new3" };
        let text = format!(
            "name = '{name}'\nkey_file = 'cluster.key'\nhosts = [{hosts}]\nprevious_hosts = [{previous_hosts}]"
        );
        fixture.load_text(&text).unwrap()
    });
    initial.check_replaced_names(&partial).unwrap();
    let message = initial.check_replaced_names(&complete).unwrap_err().to_string();
    assert!(message.contains("keep each host's name") && complete.list_risks().contains(&message), "{message}");
}
