//! Clients that write to their socket without the library.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use ordercast_wire::frame::write_header;
use ordercast_wire::handshake::{Hello, Opening, Transport};
use ordercast_wire::session::SEND_FRAME;

use super::fixture::Fixture;
use crate::clients::ClientLimits;

fn connect_writer(fixture: &mut Fixture) -> UnixStream {
    let (mut stream, mut frame) = (UnixStream::connect(&fixture.clients.options.socket_path).unwrap(), Vec::new());
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "" };
    Opening::Hello(hello).write(&mut frame);
    stream.write_all(&frame).unwrap();
    fixture.run_iterations(Duration::ZERO);
    stream
}

#[test]
fn pause_of_the_daemon_does_not_count_against_an_incomplete_frame() {
    let mut fixture = Fixture::new(ClientLimits { request_budget_bytes: 1, ..ClientLimits::default() });
    let mut frame_start = Vec::new();
    write_header(&mut frame_start, SEND_FRAME, 1 << 20);
    frame_start.resize(100_000, 0);
    let streams = [(); 2].map(|()| connect_writer(&mut fixture));
    for mut stream in &streams {
        stream.write_all(&frame_start).unwrap();
        fixture.run_iterations(Duration::ZERO);
    }
    fixture.run_iterations(Duration::from_secs(9));
    assert_eq!(fixture.clients.get_counters().protocol_violation_count, 0);
    (0..5).for_each(|_| fixture.run_iterations(Duration::from_secs(1)));
    assert_eq!(fixture.clients.get_counters().protocol_violation_count, 1);
}
