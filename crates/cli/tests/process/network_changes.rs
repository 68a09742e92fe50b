//! DNS records, addresses and path MTUs that change while the daemons run.

use nix::sys::signal::Signal;
use ordercast::{Connection, Error, Service};

use crate::support::{RoutedCluster, TIMEOUT, assert_contains, wait_until};

const SHORT_TIMEOUTS: &str = "suspicion_timeout_ms = 200\nremoval_timeout_ms = 3000";

#[test]
fn daemons_start_and_reload_while_a_name_does_not_resolve() {
    let Some(mut cluster) = RoutedCluster::create(SHORT_TIMEOUTS) else { return };
    cluster.publish_records("10.0.1.2 h1\n10.0.2.2 h2\n");
    (1..=2).for_each(|host| cluster.start_daemon(host));
    cluster.wait_for_daemons(&[1, 2]);
    cluster.run_command(1, &["reload"]).expect_success();
    cluster.assert_delivery(1, 2);
    assert_contains(&cluster.run_command(1, &["status"]).expect_success(), &["unresolved", "h3"]);

    // The only possible quorum now includes the host that h1 could not resolve.
    cluster.daemons[1] = None;
    cluster.publish_records("10.0.1.2 h1\n10.0.3.2 h3\n");
    cluster.start_daemon(3);
    cluster.wait_for_daemons(&[3, 1]);
    cluster.assert_delivery(3, 1);
}

/// Bug 1521.
#[test]
fn reload_refuses_names_that_are_rewritten_as_addresses_while_none_resolves() {
    let Some(cluster) = RoutedCluster::start("") else { return };
    cluster.publish_records("");
    cluster.replace_hosts(&["10.0.1.2", "10.0.2.2", "10.0.3.2"]);
    cluster.run_command(1, &["reload"]).expect_failure(&["keep each host's name"]);
}

/// Bug 1129. Only its local address identifies h1.
#[test]
#[should_panic(expected = "bug 1129")]
fn restart_without_a_name_does_not_wait_for_a_slow_lookup() {
    let cluster = RoutedCluster::start("").filter(RoutedCluster::delay_lookups);
    let mut cluster = cluster.expect("skipped the test of bug 1129, which needs namespaces and /etc/resolv.conf");
    cluster.publish_records("10.0.1.2 h1\n10.0.2.2 h2\n");
    cluster.start_daemon(1);
    let outcome = cluster.run_command(1, &["wait", "--timeout", "10s"]);
    assert!(outcome.status.success(), "bug 1129: the start has waited for the lookup of h3: {}", outcome.stderr);
}

#[test]
fn daemon_that_was_cut_off_finds_peers_that_have_moved() {
    let Some(mut cluster) = RoutedCluster::start(SHORT_TIMEOUTS) else { return };
    cluster.run_script("ip link set r1 down");
    cluster.publish_records("10.0.1.2 h1\n10.0.2.102 h2\n10.0.3.103 h3\n");
    for host in [2, 3] {
        cluster.daemons[host - 1] = None;
        cluster.change_address(host, 100 + host as u8);
    }
    (2..=3).for_each(|host| cluster.start_daemon(host));
    cluster.wait_for_daemons(&[2, 3]);
    cluster.run_script("ip link set r1 up");
    cluster.wait_for_daemons(&[2, 3, 1]);
    cluster.assert_delivery(1, 3);
}

#[test]
fn daemon_follows_its_own_address_there_and_back_and_notifies_its_clients() {
    let Some(cluster) = RoutedCluster::start(SHORT_TIMEOUTS) else { return };
    for last_octet in [101, 2] {
        let mut connection = Connection::connect(cluster.get_socket_path(1)).unwrap();
        connection.join("other").unwrap();
        connection.receive(Some(TIMEOUT)).unwrap();
        cluster.change_address(1, last_octet);
        cluster.publish_records(&format!("10.0.1.{last_octet} h1\n10.0.2.2 h2\n10.0.3.2 h3\n"));
        wait_until("the new address", || {
            cluster.run_command(1, &["status", "--json"]).expect_json()["address"]
                == format!("10.0.1.{last_octet}:4813")
        });
        cluster.wait_for_daemons(&[1, 2, 3]);
        cluster.assert_delivery(1, 2);
        let result = connection.receive(Some(TIMEOUT));
        assert!(matches!(result, Err(Error::Disconnected(_))), "{result:?}");
    }
}

#[test]
fn lower_path_mtu_that_a_router_reports_affects_no_message() {
    let Some(mut cluster) = RoutedCluster::start("mtu = 1500") else { return };
    let change_routes =
        |verb| format!("for host in 1 2 3; do ip route {verb} 10.0.$host.2/32 dev r$host mtu lock 1000; done");
    cluster.run_script(&change_routes("add"));
    cluster.assert_delivery(1, 2);
    cluster.start_daemon(3);
    cluster.wait_for_daemons(&[3, 2, 1]);
    cluster.run_script(&change_routes("delete"));
    cluster.assert_delivery(3, 1);
}

/// The router's interfaces drop larger packets without an ICMP message.
const BLACK_HOLE_SCRIPT: &str = "for host in 1 2 3; do ip link set r$host mtu 1400; done";

#[test]
fn default_mtu_fits_a_path_of_1400_bytes() {
    let Some(cluster) = RoutedCluster::start("") else { return };
    cluster.run_script(BLACK_HOLE_SCRIPT);
    cluster.assert_delivery(1, 2);
    cluster.assert_delivery(3, 1);
}

/// Bug 1056.
#[test]
fn daemons_behind_a_black_hole_send_smaller_packets() {
    let Some(cluster) = RoutedCluster::start("mtu = 1500") else { return };
    cluster.run_script(BLACK_HOLE_SCRIPT);
    cluster.assert_delivery(1, 2);
    assert_contains(&cluster.run_command(1, &["status"]).expect_success(), &["packets of up to 1280 bytes"]);
}

/// Bug 2005. A veth device passes a batch as one packet, whose whole size the filter sees.
#[test]
fn daemons_whose_offloaded_packets_are_dropped_send_without_offload() {
    let Some(cluster) = RoutedCluster::start("") else { return };
    cluster.run_script(
        "nft 'add table inet filter; add chain inet filter forward { type filter hook forward priority 0; }'
        nft add rule inet filter forward meta length gt 1500 drop
        for host in 1 2 3; do ip -n h$host link set eth0 gso_max_segs 64; done",
    );
    cluster.assert_delivery(1, 2);
    let status = cluster.run_command(1, &["status"]).expect_success();
    assert_contains(&status, &["packets of the size mtu, without segmentation offload"]);
}

/// The path is below the smallest size that the daemons try.
#[test]
fn daemon_that_orders_nothing_behind_a_black_hole_reports_that_and_recovers() {
    let Some(cluster) = RoutedCluster::start("mtu = 1500") else { return };
    cluster.run_script(&BLACK_HOLE_SCRIPT.replace("1400", "576"));
    let mut sender = Connection::connect(cluster.get_socket_path(1)).unwrap();
    sender.send(Service::Agreed, &["other"], &[7; 4000]).unwrap();
    wait_until("the report", || cluster.run_command(1, &["status"]).expect_success().contains("cannot serve"));
    cluster.run_command(1, &["wait", "--timeout", "0s"]).expect_failure(&[]);

    cluster.run_script(&BLACK_HOLE_SCRIPT.replace("1400", "1500"));
    cluster.wait_for_daemons(&[1, 2, 3]);
    cluster.assert_delivery(1, 2);
}

#[test]
fn host_that_returns_at_another_address_is_looked_up_again() {
    let Some(mut cluster) = RoutedCluster::start(SHORT_TIMEOUTS) else { return };
    // The periodic lookups need 5 s for each of these names, before they reach h3.
    let records = String::from_iter((1..=40).map(|index| format!("10.0.1.{} a{index}\n", 100 + index)));
    let publish_records = |cluster: &RoutedCluster, last_octet: u8| {
        cluster.publish_records(&format!("{records}10.0.1.2 h1\n10.0.2.2 h2\n10.0.3.{last_octet} h3\n"));
    };
    publish_records(&cluster, 2);
    let names = String::from_iter((1..=40).map(|index| format!("'a{index}', ")));
    cluster.append_settings(&format!("previous_hosts = [{names}]"));
    cluster.run_command(1, &["reload"]).expect_success();
    let mut daemon = cluster.daemons[2].take().unwrap();
    daemon.send_signal(Signal::SIGTERM);
    daemon.wait_for_exit().expect_success();
    cluster.change_address(3, 103);
    publish_records(&cluster, 103);
    cluster.start_daemon(3);
    cluster.wait_for_daemons(&[3, 2, 1]);
    wait_until("the new address", || cluster.run_command(1, &["hosts"]).expect_success().contains("10.0.3.103"));
}

#[test]
fn daemon_on_a_loopback_record_exits_once_another_kind_of_address_resolves() {
    let Some(mut cluster) = RoutedCluster::create("name = 'h1'") else { return };
    for records in ["127.0.1.1 h1\n10.0.2.2 h2\n", "fd00::1 h1\nfd00::2 h2\n", "10.0.1.2 h1\n10.0.2.2 h2\n"] {
        cluster.publish_records("127.0.1.1 h1\n");
        cluster.start_daemon(1);
        wait_until("the daemon's status", || cluster.run_command(1, &["status"]).status.success());
        cluster.publish_records(records);
        cluster.daemons[0].as_mut().unwrap().wait_for_exit().expect_failure(&["127.0.1.1", "must start again"]);
    }
    cluster.start_daemon(1);
    wait_until("the address of the new record", || cluster.run_command(1, &["status"]).stdout.contains("10.0.1.2"));
}

#[test]
fn daemon_on_a_loopback_record_ignores_the_address_of_a_retired_host() {
    let Some(mut cluster) = RoutedCluster::create("name = 'h1'\nprevious_hosts = ['h1', 'h2', 'h4']") else { return };
    cluster.publish_records("127.0.1.1 h1\n10.0.4.2 h4\n");
    cluster.start_daemon(1);
    wait_until("the daemon's status", || cluster.run_command(1, &["status"]).status.success());
    // The round that resolves h2 also resolves h4.
    cluster.publish_records("127.0.1.1 h1\n127.0.1.2 h2\n10.0.4.2 h4\n");
    cluster.daemons[0].as_ref().unwrap().wait_for_stderr("a host has a new address");
    cluster.run_command(1, &["reload"]).expect_success();
    assert!(!cluster.daemons[0].as_ref().unwrap().read_stderr().contains("daemon stopping"));
}

/// Starts three daemons on hosts that have both IP versions. The records of h3 are `third_records`.
fn start_dual_stack_cluster(third_records: &str) -> Option<RoutedCluster> {
    let mut cluster = RoutedCluster::create(SHORT_TIMEOUTS)?;
    cluster.add_ipv6_addresses()?;
    publish_dual_stack_records(&cluster, third_records);
    (1..=3).for_each(|host| cluster.start_daemon(host));
    cluster.wait_for_daemons(&[1, 2, 3]);
    Some(cluster)
}

fn publish_dual_stack_records(cluster: &RoutedCluster, third_records: &str) {
    cluster.publish_records(&format!("10.0.1.2 h1\nfd00:1::2 h1\n10.0.2.2 h2\nfd00:2::2 h2\n{third_records}\n"));
}

#[test]
fn restarted_daemon_keeps_the_ip_version_of_the_running_cluster() {
    let (ipv6_record, both_records) = ("fd00:3::2 h3", "10.0.3.2 h3\nfd00:3::2 h3");
    for (initial_records, later_records) in
        [(ipv6_record, ""), (ipv6_record, both_records), (both_records, ipv6_record)]
    {
        let Some(mut cluster) = start_dual_stack_cluster(initial_records) else { return };
        publish_dual_stack_records(&cluster, later_records);
        cluster.start_daemon(1);
        cluster.wait_for_daemons(&[1, 2, 3]);
        cluster.assert_delivery(1, 3);
        assert!(!cluster.run_command(1, &["reload"]).expect_success().contains("restart"));
    }
}

#[test]
fn daemon_that_started_with_the_other_ip_version_during_a_partition_exits() {
    let Some(mut cluster) = start_dual_stack_cluster("fd00:3::2 h3") else { return };
    publish_dual_stack_records(&cluster, "");
    cluster.run_script("ip -6 rule add from fd00:1::2 blackhole");
    cluster.start_daemon(1);
    wait_until("the IPv4 address", || cluster.run_command(1, &["status"]).stdout.contains("10.0.1.2"));
    cluster.run_script("ip -6 rule delete from fd00:1::2 blackhole");
    cluster.daemons[0].as_mut().unwrap().wait_for_exit().expect_failure(&["fd00:1::2", "must start again"]);
    cluster.start_daemon(1);
    cluster.wait_for_daemons(&[1, 2, 3]);
}

#[test]
fn reload_succeeds_although_no_lookup_ends() {
    let Some(cluster) = RoutedCluster::start("previous_hosts = ['h1', 'h2', 'h3']") else { return };
    // Opening a pipe without a writer blocks.
    let process_id = cluster.daemons[0].as_ref().unwrap().child.id();
    cluster.run_script(&format!(
        "nsenter --mount --target {process_id} sh -ec 'mkfifo /run/records; mount --bind /run/records /etc/hosts'"
    ));
    cluster.run_command(1, &["reload", "--timeout", "50s"]).expect_success();
    cluster.daemons[0].as_ref().unwrap().wait_for_stderr("the lookup has not ended");
    cluster.assert_delivery(1, 2);
}

#[test]
fn survivor_exits_once_the_restarted_hosts_use_the_other_ip_version() {
    for restarted_hosts in [&[2][..], &[2, 3]] {
        let Some(mut cluster) = start_dual_stack_cluster("fd00:3::2 h3") else { return };
        publish_dual_stack_records(&cluster, "10.0.3.2 h3\nfd00:3::2 h3");
        cluster.daemons[1..].fill_with(|| None);
        wait_until("the end of the generation", || {
            cluster.run_command(1, &["status", "--json"]).expect_json()["state"] == "searching"
        });
        restarted_hosts.iter().for_each(|&host| cluster.start_daemon(host));
        cluster.daemons[0].as_mut().unwrap().wait_for_exit().expect_failure(&["10.0.1.2", "must start again"]);
    }
}

#[test]
fn cold_start_resolves_previous_hosts_after_a_dns_outage() {
    let entries = [1, 2, 3].map(|host| format!("{{ name = 'h{host}', address = 'old{host}' }}"));
    let Some(mut cluster) = RoutedCluster::create(&format!("previous_hosts = [{}]", entries.join(", "))) else {
        return;
    };
    for host in 1..=3 {
        cluster.start_daemon(host);
        wait_until("the start", || cluster.run_command(host, &["status"]).stdout.contains("searching"));
    }
    cluster.publish_records("10.0.1.2 h1 old1\n10.0.2.2 h2 old2\n10.0.3.2 h3 old3\n");
    cluster.wait_for_daemons(&[1, 2, 3]);
}

/// Bug 1202. The rule causes the same ICMP message as a closed port.
#[test]
fn restarted_majority_waits_for_a_host_behind_a_reject_rule() {
    let Some(mut cluster) = RoutedCluster::start("suspicion_timeout_ms = 200\nremoval_timeout_ms = 600000") else {
        return;
    };
    let mut connection = Connection::connect(cluster.get_socket_path(1)).unwrap();
    for host in [2, 3] {
        let mut daemon = cluster.daemons[host - 1].take().unwrap();
        daemon.send_signal(Signal::SIGTERM);
        daemon.wait_for_exit().expect_success();
    }
    let table = "table ip faults { chain input { type filter hook input priority 0; udp dport 4813 reject; }; }";
    if !cluster.run_script("ip netns exec h1 nft list ruleset >/dev/null || echo failed").is_empty() {
        return eprintln!("skipped a test that needs nftables");
    }
    assert_eq!(cluster.run_script(&format!("ip netns exec h1 nft '{table}' || echo failed")), "");
    (2..=3).for_each(|host| cluster.start_daemon(host));
    wait_until("the socket of h2", || cluster.run_command(2, &["status"]).stdout.contains("h2"));
    cluster.run_command(2, &["wait", "--timeout", "4s"]).expect_failure(&["searching"]);
    cluster.run_script("ip netns exec h1 nft delete table ip faults");
    cluster.wait_for_daemons(&[1, 2, 3]);
    connection.join("g").unwrap();
    connection.receive(Some(TIMEOUT)).unwrap();
}
