//! A connection in a child of `fork`. This binary has one test, so that no other test holds a lock during a fork.
#![allow(unsafe_code)]

#[allow(dead_code, reason = "this test does not stop its daemons")]
#[path = "support/daemon.rs"]
mod daemon;

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use daemon::TestDaemon;
use ordercast::{
    AsyncConnection, ConnectOptions, Connection, Error, Event, ReconnectingConnection, Service, Transport, ViewCause,
};
use rustix::process::{Pid, WaitOptions, waitpid};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum ForkMethod {
    Library,
    /// Runs no fork handler, so the child must not allocate.
    SystemCall,
}

/// Runs `function` in a child, whose exit status is 0 unless it panics.
fn start_child(method: ForkMethod, function: impl FnOnce()) -> Pid {
    // SAFETY: The child runs only `function`, which takes no lock that the daemon's thread uses, and then exits.
    unsafe {
        let process_id = match method {
            ForkMethod::Library => libc::fork(),
            ForkMethod::SystemCall => libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0, 0, 0, 0) as i32,
        };
        if process_id == 0 {
            libc::_exit(catch_unwind(AssertUnwindSafe(function)).is_err().into());
        }
        Pid::from_raw(process_id).unwrap()
    }
}

#[track_caller]
fn wait_for_success(child: Pid) {
    assert_eq!(waitpid(Some(child), WaitOptions::empty()).unwrap().unwrap().1.exit_status(), Some(0));
}

/// Starts a child that lives until a byte is written to the returned socket.
fn start_idle_child(method: ForkMethod) -> (Pid, UnixStream) {
    let (parent_end, mut child_end) = UnixStream::pair().unwrap();
    child_end.set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    (start_child(method, || child_end.read_exact(&mut [0]).unwrap()), parent_end)
}

fn connect_member(daemon: &TestDaemon, options: &ConnectOptions) -> Connection {
    let mut connection = options.connect(&daemon.socket_path).unwrap();
    connection.join("g").unwrap();
    connection.receive(Some(TIMEOUT)).unwrap();
    connection
}

#[track_caller]
fn expect_view(observer: &mut Connection, expected_cause: ViewCause) {
    let event = observer.receive(Some(TIMEOUT));
    assert!(matches!(&event, Ok(Event::View(view)) if view.cause == expected_cause), "{event:?}");
}

fn check_child_cannot_use_connection(options: &ConnectOptions, method: ForkMethod) {
    let daemon = TestDaemon::start("");
    let mut connection = connect_member(&daemon, options);
    for index in 0..100 {
        connection.send(Service::Agreed, &["g"], &[index]).unwrap();
    }
    connection.flush(Some(TIMEOUT)).unwrap();
    let mut slot = Some(connection);
    wait_for_success(start_child(method, || {
        let mut connection = slot.take().unwrap();
        let own_connection = matches!(method, ForkMethod::Library).then(|| options.connect(&daemon.socket_path));
        connection.check_daemon();
        let errors = [
            connection.send(Service::Agreed, &["g"], b"x").err(),
            connection.leave("g").err(),
            connection.flush(Some(TIMEOUT)).err(),
            connection.is_sendable().err(),
            connection.try_receive().err(),
            connection.receive(Some(TIMEOUT)).err(),
            connection.get_descriptor().err(),
        ];
        assert!(errors.iter().all(|error| matches!(error, Some(Error::InheritedConnection))), "{errors:?}");
        match own_connection {
            Some(own_connection) => {
                own_connection.unwrap().join("other").unwrap();
                connection.close(None).unwrap();
            }
            None => std::mem::forget(connection),
        }
    }));
    let mut connection = slot.unwrap();
    connection.send(Service::Agreed, &["g"], &[100]).unwrap();
    for index in 0..=100 {
        assert!(matches!(connection.receive(Some(TIMEOUT)), Ok(Event::Message(message)) if message.payload == [index]));
    }
}

fn check_drop_disconnects_while_child_lives(options: &ConnectOptions, method: ForkMethod) {
    let daemon = TestDaemon::start("");
    let mut observer = connect_member(&daemon, options);
    let connection = connect_member(&daemon, options);
    expect_view(&mut observer, ViewCause::Join);
    let (child, mut exit_socket) = start_idle_child(method);
    drop(connection);
    expect_view(&mut observer, ViewCause::Disconnect);
    exit_socket.write_all(&[0]).unwrap();
    wait_for_success(child);
}

fn check_exit_disconnects_while_child_lives(options: &ConnectOptions, method: ForkMethod) {
    let daemon = TestDaemon::start("");
    let mut observer = connect_member(&daemon, options);
    let (mut exit_socket, mut child_end) = UnixStream::pair().unwrap();
    child_end.set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    wait_for_success(start_child(ForkMethod::Library, || {
        std::mem::forget(connect_member(&daemon, options));
        start_child(method, || child_end.read_exact(&mut [0]).unwrap());
    }));
    expect_view(&mut observer, ViewCause::Join);
    expect_view(&mut observer, ViewCause::Disconnect);
    exit_socket.write_all(&[0]).unwrap();
}

fn check_child_drop_keeps_tokio_registration(options: &ConnectOptions) {
    let daemon = TestDaemon::start("");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut slot = Some(runtime.block_on(AsyncConnection::connect(&daemon.socket_path, options.clone())).unwrap());
    wait_for_success(start_child(ForkMethod::Library, || drop(slot.take())));
    let mut connection = slot.unwrap();
    runtime.block_on(async {
        for _ in 0..100 {
            connection.send(Service::Agreed, &["g"], b"").await.unwrap();
            tokio::select! {
                biased;
                () = tokio::time::sleep(TIMEOUT) => panic!("flush got no wake-up within {TIMEOUT:?}"),
                result = connection.flush() => result.unwrap(),
            }
        }
    });
}

fn check_child_cannot_reconnect(options: &ConnectOptions) {
    let daemon = TestDaemon::start("");
    let mut connection = ReconnectingConnection::new(&daemon.socket_path, options.clone()).unwrap();
    connection.join_election("e", Duration::from_secs(1)).unwrap();
    for _ in 0..2 {
        wait_for_success(start_child(ForkMethod::Library, || {
            assert!(matches!(connection.try_receive(), Err(Error::InheritedConnection)));
            assert!(matches!(connection.join("g"), Err(Error::InheritedConnection)));
            assert_eq!(connection.get_fencing_token("e"), None);
        }));
        while connection.get_fencing_token("e").is_none() {
            connection.receive(Some(TIMEOUT)).unwrap();
        }
    }
}

#[test]
fn child_neither_uses_nor_keeps_inherited_connection() {
    for transport in [Transport::SharedMemory, Transport::Socket] {
        let options = ConnectOptions::new().transport(transport).timeout(TIMEOUT);
        for method in [ForkMethod::Library, ForkMethod::SystemCall] {
            check_child_cannot_use_connection(&options, method);
            check_drop_disconnects_while_child_lives(&options, method);
            check_exit_disconnects_while_child_lives(&options, method);
        }
        check_child_cannot_reconnect(&options);
        check_child_drop_keeps_tokio_registration(&options);
    }
}
