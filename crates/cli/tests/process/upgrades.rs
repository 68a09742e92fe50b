//! The upgrade procedure of `docs/operations.md`, under load, to a build with another protocol version.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;

use ordercast_daemon::admin::{Role, State};

use crate::support::{
    EXECUTABLE, Load, TIMEOUT, TestCluster, assert_contains, fetch_page, run_command, wait_for_value, wait_until,
};

const DAEMON_COUNT: usize = 7;
const ROLES: [Role; 3] = [Role::RingMember, Role::Replica, Role::Leaf];

/// CI also runs these tests with the release binary, which contains no code of the next version.
fn get_old_executable() -> OsString {
    std::env::var_os("ORDERCAST_OLD_EXECUTABLE").unwrap_or(EXECUTABLE.into())
}

/// CI also upgrades the last release to this build.
fn get_new_executable() -> OsString {
    std::env::var_os("ORDERCAST_NEW_EXECUTABLE").unwrap_or(env!("CARGO_BIN_EXE_ordercast-next").into())
}

struct Upgrade {
    cluster: TestCluster,
    load: Load,
    restart_count: usize,
}

impl Upgrade {
    fn start() -> Self {
        let settings = ["ring_size=3", "replica_count=5", "suspicion_timeout_ms=300", "removal_timeout_ms=60000"];
        let cluster = TestCluster::start_executable(get_old_executable(), DAEMON_COUNT, &settings);
        Self { load: cluster.start_load(), cluster, restart_count: 0 }
    }

    fn restart_daemon(&mut self, index: usize, executable: impl Into<OsString>) {
        self.cluster.stop_daemon(index);
        self.cluster.set_executable(executable.into());
        self.cluster.restart_daemon(index).unwrap();
        self.cluster.wait_for_status(index, "the admission", |report| {
            report.status.state == State::Active && report.status.is_ring_complete
        });
        self.load.wait_for_progress();
        self.restart_count += 1;
    }

    fn find_daemon(&self, candidates: &[usize], role: Role) -> usize {
        wait_for_value(&format!("a daemon with the role {role:?}"), || {
            candidates.iter().copied().find(|&index| self.cluster.query_metrics(index).role == role)
        })
    }

    fn reload_version(&self, index: usize, version: Option<u8>) {
        self.cluster.edit_config(index, |config| config.protocol_version = version);
        self.cluster.run_command(index, &["reload"], b"");
    }

    #[track_caller]
    fn assert_version(&self, expected_version: u8) {
        self.load.wait_for_progress();
        for index in 0..DAEMON_COUNT {
            let metrics = self.cluster.query_metrics(index);
            let actual = (metrics.protocol_version, metrics.protocol.malformed_datagram_count);
            assert_eq!(actual, (expected_version, 0), "daemon at index {index}");
        }
    }

    /// Rolls back the daemon at `index`, and checks the messages on both sides.
    fn assert_old_build_is_refused(&mut self, index: usize, [old_version, next_version]: [u8; 2]) {
        self.cluster.stop_daemon(index);
        let outcome = run_command(
            Command::new(get_old_executable()).arg("check-config").arg(self.cluster.get_config_path(index)),
            b"",
        );
        outcome.expect_failure(&[&format!("protocol_version = {next_version}: this build supports only")]);
        self.cluster.edit_config(index, |config| config.protocol_version = None);
        self.cluster.set_executable(get_old_executable());
        self.cluster.restart_daemon(index).unwrap();
        self.cluster.wait_for_status(index, "the refusal", |report| !report.status.refusals.is_empty());
        let report = self.cluster.query_status(index).unwrap();
        let reason = "build does not support the cluster's protocol_version";
        let versions = format!("{old_version} by the build here and {next_version} at");
        assert_contains(&self.cluster.run_command(index, &["status"], b""), &["searching", reason, &versions]);
        let is_refuser = |other: &usize| self.cluster.get_address(*other) == report.status.refusals[0].address;
        let refuser = (0..DAEMON_COUNT).find(is_refuser).unwrap();
        let versions = format!("protocol_version is {next_version} here and limited to");
        let refusal = format!("refused {}", report.status.name);
        assert_contains(&self.cluster.run_command(refuser, &["status"], b""), &[&refusal, reason, &versions]);
        wait_until("both logs", || [index, refuser].iter().all(|&each| self.cluster.read_log(each).contains(reason)));
    }
}

#[test]
fn rolling_upgrade_with_a_rollback_disconnects_only_the_clients_of_each_restarted_daemon() {
    let mut upgrade = Upgrade::start();
    let old_version = upgrade.cluster.query_metrics(0).protocol_version;
    let next_version = old_version + 1;
    let all_indices = Vec::from_iter(0..DAEMON_COUNT);

    // Roles move with each restart. A follower and a leaf go first, because only their own stops replace ring members.
    let mut old_indices = all_indices.clone();
    for role in [Role::Replica, Role::Leaf, Role::RingMember] {
        let candidates = if role == Role::RingMember { &old_indices } else { &all_indices };
        let index = upgrade.find_daemon(candidates, role);
        upgrade.restart_daemon(index, get_new_executable());
        old_indices.retain(|&old_index| old_index != index);
    }
    old_indices.into_iter().for_each(|index| upgrade.restart_daemon(index, get_new_executable()));
    upgrade.assert_version(old_version);

    // One daemon with the old build keeps the version, although all others propose the next one.
    let rollback_index = upgrade.find_daemon(&all_indices, Role::RingMember);
    upgrade.restart_daemon(rollback_index, get_old_executable());
    let other_indices = Vec::from_iter(all_indices.iter().copied().filter(|&index| index != rollback_index));
    other_indices.iter().for_each(|&index| upgrade.reload_version(index, Some(next_version)));
    upgrade.assert_version(old_version);
    let outcome = run_command(&mut upgrade.cluster.build_command(other_indices[0], &["wait", "--timeout", "0s"]), b"");
    outcome.expect_failure(&["has not adopted", "protocol_version"]);
    let table = upgrade.cluster.run_command(other_indices[0], &["hosts"], b"");
    let blocking_rows = Vec::from_iter(table.lines().filter(|row| row.contains("other protocol_version")));
    assert_eq!(blocking_rows.len(), 1, "{table}");
    assert_contains(blocking_rows[0], &[&format!("daemon-{} ", rollback_index + 1), "other build"]);

    // A daemon that is down blocks nothing, so another one must withdraw its proposal for the restart.
    upgrade.reload_version(other_indices[0], None);
    upgrade.cluster.run_command(other_indices[0], &["wait"], b"");
    upgrade.restart_daemon(rollback_index, get_new_executable());
    upgrade.assert_version(old_version);
    [rollback_index, other_indices[0]].into_iter().for_each(|index| upgrade.reload_version(index, Some(next_version)));
    all_indices.iter().for_each(|&index| _ = upgrade.cluster.run_command(index, &["wait"], b""));
    upgrade.assert_version(next_version);
    let metrics_address = upgrade.cluster.query_status(0).unwrap().metrics_address.unwrap();
    let expected_lines =
        [format!("ordercast_protocol_version {next_version}\n"), format!("=\"{old_version}-{next_version}\"")];
    assert_contains(&fetch_page(metrics_address, "/metrics").1, &expected_lines.each_ref().map(String::as_str));

    // These need reformations, snapshots and admissions in the next version.
    for role in ROLES {
        upgrade.restart_daemon(upgrade.find_daemon(&all_indices, role), get_new_executable());
    }
    upgrade.assert_version(next_version);
    let Upgrade { cluster, load, restart_count } = upgrade;
    assert_eq!(load.stop_and_check(), DAEMON_COUNT + restart_count);

    let mut upgrade = Upgrade { cluster, load: Load::default(), restart_count };
    upgrade.assert_old_build_is_refused(upgrade.find_daemon(&all_indices, Role::Leaf), [old_version, next_version]);
}

fn get_version_path(cluster: &TestCluster, index: usize) -> PathBuf {
    cluster.get_socket_path(index).with_extension("sock.version")
}

/// Crashes a cluster at version 8, and returns its version after the restart. The files lack `protocol_version`, which a new
/// cluster takes as the highest.
fn restart_cluster_at_version_8(edit_version_file: fn(PathBuf) -> std::io::Result<()>) -> u8 {
    let mut cluster = TestCluster::start(3, &["protocol_version=8"]);
    for index in 0..3 {
        cluster.edit_config(index, |config| config.protocol_version = None);
        cluster.run_command(index, &["wait"], b"");
    }
    for index in 0..3 {
        cluster.send_signal(index, nix::sys::signal::Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
        edit_version_file(get_version_path(&cluster, index)).unwrap();
    }
    (0..3).for_each(|index| cluster.restart_daemon(index).unwrap());
    cluster.wait_for_status(0, "a quorum", |report| report.status.state == State::Active);
    cluster.query_metrics(0).protocol_version
}

/// Bugs 4320 and 4324.
#[test]
fn restart_of_all_daemons_keeps_the_version() {
    assert_eq!(restart_cluster_at_version_8(|_| Ok(())), 8);
    assert_eq!(TestCluster::start(1, &[]).query_metrics(0).protocol_version, 9);
}

/// A process of 0.3.0 leaves its random id in the process file. This one is from another boot, as bug 4954 needs.
fn write_earlier_process_file(version_path: &std::path::Path) -> std::io::Result<()> {
    std::fs::write(version_path.with_extension("process"), "1 boot 0 0\n")
}

/// Bug 4461.
#[test]
fn first_restart_with_this_build_keeps_the_version() {
    assert_eq!(
        restart_cluster_at_version_8(|path| write_earlier_process_file(&path).and(std::fs::remove_file(path))),
        8
    );
}

/// Bug 4741. A process of 0.3.0 leaves the file of an earlier process, from before the rollback.
#[test]
fn version_from_before_a_rollback_is_ignored() {
    assert_eq!(
        restart_cluster_at_version_8(|path| write_earlier_process_file(&path).and(std::fs::write(path, "9\n"))),
        8
    );
}

/// Bug 5003.
#[test]
fn failed_write_of_the_version_does_not_raise_it() {
    assert_eq!(restart_cluster_at_version_8(std::fs::remove_file), 8);
}

/// Bug 5041, which is open.
#[test]
#[should_panic(expected = "the restart has lowered protocol_version")]
fn failed_write_of_the_version_does_not_lower_it() {
    let mut cluster = TestCluster::start(1, &[]);
    cluster.run_command(0, &["wait"], b"");
    cluster.stop_daemon(0);
    std::fs::remove_file(get_version_path(&cluster, 0)).unwrap();
    cluster.restart_daemon(0).unwrap();
    cluster.run_command(0, &["wait"], b"");
    assert_eq!(cluster.query_metrics(0).protocol_version, 9, "the restart has lowered protocol_version");
}

/// Bug 4953.
#[test]
fn daemon_without_hosts_stores_no_version() {
    let mut cluster = TestCluster::start(1, &[]);
    cluster.stop_daemon(0);
    _ = std::fs::remove_file(get_version_path(&cluster, 0));
    cluster.edit_config(0, |config| config.hosts.clear());
    cluster.restart_daemon(0).unwrap();
    cluster.run_command(0, &["wait"], b"");
    cluster.stop_daemon(0);
    assert!(!get_version_path(&cluster, 0).exists());
}

/// Bug 4463: the last poll of a stopped daemon recorded the version that it proposes.
#[test]
fn graceful_stops_of_all_daemons_keep_the_highest_version() {
    let mut cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.run_command(index, &["wait"], b"");
        cluster.stop_daemon(index);
        let version = std::fs::read_to_string(get_version_path(&cluster, index)).unwrap();
        assert_eq!(version.trim(), "9", "daemon at index {index}");
        cluster.restart_daemon(index).unwrap();
    }
    (0..3).for_each(|index| _ = cluster.run_command(index, &["wait"], b""));
    cluster.run_command(0, &["stop", "--cluster"], b"");
    (0..3).for_each(|index| _ = cluster.wait_for_exit(index, TIMEOUT).unwrap());
    (0..3).for_each(|index| cluster.restart_daemon(index).unwrap());
    cluster.wait_for_status(0, "a quorum", |report| report.status.state == State::Active);
    assert_eq!(cluster.query_metrics(0).protocol_version, 9);
}
