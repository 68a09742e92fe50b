//! Who can stop the cluster, where containers share the daemon's socket.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use nix::unistd::geteuid;
use tempfile::TempDir;

use crate::support::{EXECUTABLE, Process, TestCluster, run_command};

const CONTAINER: &str = "unshare --map-root-user --pid --fork --kill-child --mount-proc";
const OTHER_USER: &str = "setpriv --reuid=1000 --regid=1000 --clear-groups";
const OTHER_NAMESPACE: &str = "another PID namespace";

/// A directory that every user can write, with the executable and a configuration that denies everything.
struct Host(TempDir);

impl Host {
    fn create(needs_root: bool) -> Option<Self> {
        let host = Self(TempDir::new().unwrap());
        let has_namespaces = host.build_script(&format!("{CONTAINER} true")).output().unwrap().status.success();
        if !has_namespaces || (needs_root && !geteuid().is_root()) {
            eprintln!("skipped a test that needs user and PID namespaces (needs_root = {needs_root})");
            return None;
        }
        fs::set_permissions(&host.0, Permissions::from_mode(0o777)).unwrap();
        // A copy by this process could still be open in another test's child, and its execution would fail.
        run_command(Command::new("install").arg(EXECUTABLE).arg(host.0.path()), b"").expect_success();
        let config = "hosts = []\nmetrics_address = 'off'\naccess = []\nsocket_mode = '0666'";
        fs::write(host.0.path().join("ordercast.toml"), config).unwrap();
        Some(host)
    }

    fn build_script(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(&self.0).env("ORDERCAST_SOCKET", self.0.path().join("d.sock"));
        command
    }

    /// `prefix` is a command line that runs its arguments.
    fn start_daemon(&self, prefix: &str) -> Process {
        let script = format!("exec {prefix} ./ordercast daemon --config ordercast.toml --socket $ORDERCAST_SOCKET");
        let daemon = Process::start(&mut self.build_script(&script));
        run_command(&mut self.build_script("./ordercast wait"), b"").expect_success();
        daemon
    }

    fn expect_refusal(&self, prefix: &str, expected_text: &str) {
        let script = format!("{prefix} ./ordercast stop --cluster");
        run_command(&mut self.build_script(&script), b"").expect_failure(&[expected_text]);
    }

    fn expect_stop(&self, prefix: &str, mut daemon: Process) {
        run_command(&mut self.build_script(&format!("{prefix} ./ordercast stop --cluster")), b"").expect_success();
        assert!(daemon.wait_for_exit().status.success());
    }
}

/// Returns a prefix that enters the `namespaces` of the child of `parent`, as `kubectl exec` does.
fn format_entry_prefix(parent: &Process, namespaces: &str) -> String {
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.child.id())).unwrap();
    format!("nsenter --target {} {namespaces}", children.trim())
}

#[test]
fn container_cannot_stop_a_daemon_on_the_host() {
    let Some(host) = Host::create(false) else { return };
    let library_owner = TestCluster::start(1, &[]);
    let library_path = library_owner.compile_library("old_kernel", include_str!("old_kernel.c"));
    for prefix in [String::new(), format!("env LD_PRELOAD={}", library_path.display())] {
        let daemon = host.start_daemon(&prefix);
        host.expect_refusal(CONTAINER, OTHER_NAMESPACE);
        host.expect_stop("", daemon);
    }
}

#[test]
fn only_its_own_container_can_stop_a_daemon_in_a_container() {
    let Some(host) = Host::create(false) else { return };
    let daemon = host.start_daemon(CONTAINER);
    host.expect_refusal(CONTAINER, OTHER_NAMESPACE);
    host.expect_stop(&format_entry_prefix(&daemon, "--user --preserve-credentials --pid"), daemon);
}

/// The unit's `ProtectProc` mounts `/proc` with `hidepid`. The outer PID namespace stands for the host.
#[test]
fn root_can_stop_a_daemon_that_cannot_see_its_process() {
    let Some(host) = Host::create(true) else { return };
    let sandbox = format!("mount -t proc -o hidepid=2 proc /proc; {OTHER_USER} \"$@\"");
    let daemon = host.start_daemon(&format!("unshare --pid --mount --fork --kill-child sh -ec '{sandbox}' sh"));
    let prefix = format_entry_prefix(&daemon, "--pid");
    host.expect_refusal(&format!("{prefix} unshare --pid --fork"), OTHER_NAMESPACE);
    host.expect_stop(&prefix, daemon);
}

/// Without a mapping, the daemon reads the uid 65534 for itself and for every client.
#[test]
fn unmapped_user_cannot_stop_a_daemon_with_the_overflow_uid() {
    let Some(host) = Host::create(true) else { return };
    let daemon = host.start_daemon("unshare --user");
    host.expect_refusal(OTHER_USER, "runs as the daemon's user");
    host.expect_stop("", daemon);
}
