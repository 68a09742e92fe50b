//! Settings of the operating system that differ from its defaults.

use std::fs;
use std::os::unix::fs::chown;
use std::process::Command;

use ordercast::{ConnectOptions, Error, RejectReason, Transport};
use tempfile::TempDir;

use crate::support::{EXECUTABLE, Process, TIMEOUT, build_command, wait_for_value};

#[test]
fn file_size_limit_does_not_end_the_daemon() {
    for (ulimit_options, expects_shared_memory) in [("-S -f", true), ("-f", false)] {
        let directory = TempDir::new().unwrap();
        let socket_path = directory.path().join("daemon.sock");
        // The unit is 512 bytes, so this is 1 MiB.
        let script = format!("ulimit {ulimit_options} 2048 && exec \"$0\" daemon --socket \"$1\"");
        let _daemon = Process::start(Command::new("sh").args(["-c", &script, EXECUTABLE]).arg(&socket_path));
        let connect = |transport| ConnectOptions::new().transport(transport).timeout(TIMEOUT).connect(&socket_path);
        let mut connection = wait_for_value("the daemon to accept clients", || connect(Transport::Socket).ok());
        match connect(Transport::SharedMemory) {
            Err(Error::Rejected { reason: RejectReason::ResourceLimit, .. }) if !expects_shared_memory => {}
            result => assert!(expects_shared_memory && result.is_ok(), "{:?}", result.err()),
        }
        connection.join("g").unwrap();
        connection.receive(Some(TIMEOUT)).unwrap();
    }
}

#[test]
fn cluster_refuses_a_directory_of_another_user() {
    let directory = TempDir::new().unwrap();
    if let Err(error) = chown(directory.path(), Some(54321), None) {
        return eprintln!("skipped, because only root can change the directory's owner: {error}");
    }
    let mut process =
        Process::start(build_command(&["cluster", "--daemons", "1", "--directory"]).arg(directory.path()));
    process.wait_for_exit().expect_failure(&["belongs to another user, uid 54321"]);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn daemon_finds_its_entry_although_any_address_can_be_bound() {
    let directory = TempDir::new().unwrap();
    ordercast_daemon::create_key_file(&directory.path().join("cluster.key")).unwrap();
    let text = "key_file = 'cluster.key'\nhosts = ['10.0.0.1', '10.0.0.2', '10.0.0.3']";
    fs::write(directory.path().join("ordercast.toml"), text).unwrap();
    let build_script_command = |last_command: &str| {
        let script = format!(
            "ip link add v0 type veth peer name v1; ip address add 10.0.0.2/24 dev v0; ip link set v0 up
            echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind; {last_command}"
        );
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-ec", &script, EXECUTABLE]).current_dir(&directory);
        command
    };
    if !build_script_command("true").output().is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped a test that needs user namespaces, veth and iproute2");
    }
    let daemon =
        Process::start(&mut build_script_command("exec \"$0\" daemon --config ordercast.toml --socket d.sock"));
    daemon.wait_for_stderr("name=10.0.0.2");
}
