//! A short run of the independent promise check, on real daemon processes.

use std::net::Ipv4Addr;
use std::path::Path;
use std::thread;
use std::time::SystemTime;

use ordercast::NoticeReason;
use ordercast_audit::agent::Agent;
use ordercast_audit::check::{Run, find_violations};
use ordercast_audit::history::{Ending, read_histories};
use ordercast_audit::report::Report;
use ordercast_audit::scenario::Scenario;

#[test]
fn promises_hold_through_a_pause_a_crash_a_stop_and_a_partition() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../audit/scenarios/quick.toml");
    let mut scenario = Scenario::read_file(&path, &[]).unwrap();
    // An address of its own keeps the ports free of other test runs.
    scenario.hosts.fill(Ipv4Addr::from_bits(0x7f40_0000 + std::process::id()).into());
    let (directory, start) = (tempfile::tempdir().unwrap(), SystemTime::now());
    let key_path = directory.path().join("cluster.key");
    ordercast_daemon::create_key_file(&key_path).unwrap();
    thread::scope(|scope| {
        for host_index in 0..scenario.hosts.len() {
            let (executable, directory) = (env!("CARGO_BIN_EXE_ordercast").into(), directory.path().into());
            let key_file = Some(key_path.clone());
            let agent = Agent { scenario: scenario.clone(), host_index, start, executable, key_file, directory };
            scope.spawn(move || agent.run_scenario().unwrap());
        }
    });

    let run = Run::merge_histories(scenario, read_histories(directory.path()).unwrap(), &[]);
    let mut violations = find_violations(&run);
    violations.retain(|violation| !violation.promise.depends_on_speed());
    let report = Report { run: &run, violations: &violations };
    assert!(violations.is_empty() && !run.deliveries.is_empty(), "{report}");
    for ending in [Ending::Survived, Ending::DaemonLost, Ending::Notice(NoticeReason::DaemonStopped)] {
        assert!(
            run.connections.values().any(|connection| connection.ending == Some(ending)),
            "no {ending:?} in {report}"
        );
    }
}
