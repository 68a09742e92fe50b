//! What `send` does while it waits.

use std::io::Write;
use std::process::Stdio;

use ordercast::{Connection, Event, Service};

use crate::support::{Process, TIMEOUT, TestCluster, wait_until};

#[test]
fn replies_to_the_sender_do_not_disconnect_it() {
    let cluster = TestCluster::start(1, &["limits.receive_limit_bytes=65536"]);
    let mut member = Connection::connect(cluster.get_socket_path(0)).unwrap();
    member.join("depot/7").unwrap();
    member.receive(Some(TIMEOUT)).unwrap();
    let mut sender = Process::start(cluster.build_command(0, &["send", "depot/7"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    writeln!(input, "first").unwrap();
    let Event::Message(message) = member.receive(Some(TIMEOUT)).unwrap() else { panic!("expected a message") };
    for _ in 0..10 {
        member.send_blocking(Service::Agreed, &[message.sender.format_direct_address()], &[0; 20_000], None).unwrap();
        member.flush(Some(TIMEOUT)).unwrap();
        wait_until("the reply to be read", || cluster.query_metrics(0).clients.queued_bytes < 20_000);
    }
    writeln!(input, "second").unwrap();
    drop(input);
    sender.wait_for_exit().expect_success();
}
