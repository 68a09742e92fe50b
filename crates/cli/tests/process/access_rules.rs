//! A file that has lost its access rules, in a cluster whose other hosts have them.

use ordercast_daemon::admin::State;

use crate::support::{TIMEOUT, TestCluster, assert_contains, run_command, wait_for_value, wait_until};

const RULES: &str = "access=[{ join = ['depot/'] }]";

/// Leaves the cluster to detect the missing rules, as at a host's first start.
fn remove_accepted_file(cluster: &TestCluster, index: usize) {
    std::fs::remove_file(cluster.get_socket_path(index).with_extension("sock.accepted")).unwrap();
}

/// Bug 1025.
#[test]
fn sole_daemon_does_not_restart_with_a_truncated_file() {
    let mut cluster = TestCluster::start(1, &[RULES]);
    cluster.stop_daemon(0);
    let path = cluster.get_config_path(0);
    let text = std::fs::read_to_string(&path).unwrap();
    let truncated_text = text.split_once("[[access]]").unwrap().0;
    std::fs::write(&path, truncated_text).unwrap();
    cluster.restart_daemon(0).unwrap();
    assert_eq!(cluster.wait_for_exit(0, TIMEOUT).unwrap().code(), Some(1));
    assert_contains(&cluster.read_log(0), &["access is missing", "may be cut off", "`# end`"]);

    std::fs::write(&path, format!("{truncated_text}# end\n")).unwrap();
    cluster.restart_daemon(0).unwrap();
    cluster.wait_for_status(0, "a quorum", |report| report.status.state == State::Active);
}

/// Bug 1025.
#[test]
fn reload_refuses_a_rule_that_is_cut_off_before_its_uids() {
    let cluster = TestCluster::start(1, &[]);
    let path = cluster.get_config_path(0);
    let truncated_text = std::fs::read_to_string(&path).unwrap() + "[[access]]\nsend = ['']\n";
    std::fs::write(&path, format!("{truncated_text}uids = [54321]\n")).unwrap();
    cluster.run_command(0, &["reload"], b"");
    std::fs::write(&path, truncated_text).unwrap();
    run_command(&mut cluster.build_command(0, &["reload"]), b"").expect_failure(&["uids and gids", "cut off"]);
}

/// An open rest of bug 1025. No majority of the hosts has rules.
#[test]
#[should_panic(expected = "the reload has removed all rules")]
fn reload_refuses_a_file_that_is_cut_off_before_the_only_rules_of_the_cluster() {
    let cluster = TestCluster::start(3, &[]);
    let path = cluster.get_config_path(0);
    let truncated_text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("{truncated_text}[[access]]\njoin = ['depot/']\nsend = ['depot/']\n")).unwrap();
    cluster.run_command(0, &["reload"], b"");
    let send_message = |group| run_command(&mut cluster.build_command(0, &["send", group, "-m", "x"]), b"");
    send_message("depot/1").expect_success();
    assert!(!send_message("truck/1").status.success(), "the rules have no effect");
    std::fs::write(&path, truncated_text).unwrap();
    run_command(&mut cluster.build_command(0, &["reload"]), b"");
    assert!(!send_message("truck/1").status.success(), "the reload has removed all rules");
}

#[test]
fn daemon_neither_reloads_nor_restarts_without_its_rules() {
    let mut cluster = TestCluster::start(3, &[RULES]);
    cluster.edit_config(2, |config| config.access = None);
    run_command(&mut cluster.build_command(2, &["reload"]), b"").expect_failure(&["access is missing", "cut off"]);

    cluster.stop_daemon(2);
    remove_accepted_file(&cluster, 2);
    cluster.restart_daemon(2).unwrap();
    cluster.wait_for_status(2, "the refusal", |report| !report.status.refusals.is_empty());
    assert_contains(&cluster.run_command(2, &["status"], b""), &["searching", "configuration mismatch: access is"]);

    cluster.edit_config(2, |config| config.access = Some(Vec::new()));
    cluster.run_command(2, &["reload"], b"");
    cluster.wait_for_status(2, "the admission", |report| report.status.state == State::Active);
}

/// The open rest of bug 4041.
#[test]
#[should_panic(expected = "wait has ignored the host without rules")]
fn wait_fails_on_a_host_that_has_missed_the_introduction_of_rules() {
    let cluster = TestCluster::start(5, &[]);
    for index in 0..3 {
        cluster.edit_config(index, |config| config.access = Some(Vec::new()));
        cluster.run_command(index, &["reload"], b"");
    }
    // The refusal of host 4 shows that the generation requires rules.
    wait_until("the refusal of the reload", || {
        !run_command(&mut cluster.build_command(4, &["reload"]), b"").status.success()
    });
    cluster.run_command(0, &["wait"], b"");
    let outcome = run_command(&mut cluster.build_command(3, &["wait", "--timeout", "30s"]), b"");
    assert!(!outcome.status.success(), "wait has ignored the host without rules");
}

/// Bug 4041.
#[test]
fn last_host_cannot_reload_without_the_rules_that_the_others_have_introduced() {
    let cluster = TestCluster::start(3, &[]);
    for index in 0..2 {
        cluster.run_command(2, &["reload"], b"");
        cluster.edit_config(index, |config| config.access = Some(Vec::new()));
        cluster.run_command(index, &["reload"], b"");
    }
    let outcome = wait_for_value("the refusal of the reload", || {
        Some(run_command(&mut cluster.build_command(2, &["reload"]), b"")).filter(|outcome| !outcome.status.success())
    });
    outcome.expect_failure(&["access is missing"]);
    cluster.edit_config(2, |config| config.access = Some(Vec::new()));
    cluster.run_command(2, &["reload"], b"");
}

#[test]
fn daemon_without_rules_exits_once_a_majority_with_rules_has_started() {
    let mut cluster = TestCluster::start(3, &[RULES]);
    for index in 0..3 {
        cluster.send_signal(index, nix::sys::signal::Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    cluster.edit_config(0, |config| config.access = None);
    remove_accepted_file(&cluster, 0);
    (0..2).for_each(|index| cluster.restart_daemon(index).unwrap());
    cluster.wait_for_status(0, "a quorum", |report| report.status.state == State::Active);
    cluster.restart_daemon(2).unwrap();
    assert_eq!(cluster.wait_for_exit(0, TIMEOUT).unwrap().code(), Some(1));
    assert_contains(&cluster.read_log(0), &["access is missing"]);
    cluster.wait_for_status(1, "a quorum without it", |report| {
        report.status.state == State::Active && report.status.daemons.len() == 2
    });
}
