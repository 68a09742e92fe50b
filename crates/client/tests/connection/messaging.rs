//! Messages, views and the library's argument checks.

use std::thread;
use std::time::Duration;

use ordercast::limits::{MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use ordercast::{Connection, Error, Event, JoinRefusal, Service, ViewCause};

use crate::support::*;

fn list_member_names(connection: &Connection, group: &str) -> Option<Vec<String>> {
    let mut names: Vec<_> = connection.get_members(group)?.map(|member| member.name.clone()).collect();
    names.sort();
    Some(names)
}

#[test]
fn message_to_two_joined_groups_arrives_once_with_its_fields() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("name = 'd'");
        let mut receiver = daemon.connect_member(&options, "a");
        receiver.join("b").unwrap();
        receiver.flush(Some(TIMEOUT)).unwrap();
        let mut sender = daemon.connect(&options.name("sender"));
        sender.send(Service::Safe, &["a", "b", "größe"], b"first").unwrap();
        sender.send(Service::Agreed, &["b"], b"").unwrap();
        let (first, second) = (receive_message(&mut receiver), receive_message(&mut receiver));
        assert_eq!((first.service, &first.payload[..]), (Service::Safe, &b"first"[..]));
        assert_eq!(first.groups, ["a", "b", "größe"]);
        assert_eq!((first.sender.name.as_str(), first.sender.connection_id), ("sender@d", sender.get_connection_id()));
        assert!(second.payload.is_empty() && second.position > first.position);
        assert!(matches!(receiver.receive(Some(Duration::from_millis(1))), Err(Error::Timeout)));
    });
}

#[test]
fn payloads_of_every_size_class_arrive_intact_and_in_order() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut receiver = daemon.connect_member(&options.clone().receive_limit_bytes(64 << 20), "g");
        let mut sender = daemon.connect(&options);
        let sizes = [8, 4000, 32_700, 32_768, 65_400, 65_536, 300_000, MAX_PAYLOAD_BYTES].repeat(12);
        thread::scope(|scope| {
            scope.spawn(|| (0..).zip(&sizes).for_each(|(index, &size)| send_payload(&mut sender, "g", index, size)));
            for (index, &size) in (0..).zip(&sizes) {
                assert!(receive_message(&mut receiver).payload == create_payload(index, size), "message {index}");
            }
        });
    });
}

#[test]
fn members_follow_the_views() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("name = 'd'");
        let mut first = daemon.connect_member(&options.clone().name("first"), "g");
        let second = daemon.connect_member(&options.clone().name("second"), "g");
        assert_eq!(list_member_names(&second, "g").unwrap(), ["first@d", "second@d"]);
        assert_eq!(list_member_names(&first, "g").unwrap(), ["first@d"]);
        assert_eq!(receive_view(&mut first).cause, ViewCause::Join);
        assert_eq!(list_member_names(&first, "g"), list_member_names(&second, "g"));
        drop(second);
        assert_eq!(receive_view(&mut first).cause, ViewCause::Disconnect);
        assert_eq!(list_member_names(&first, "g").unwrap(), ["first@d"]);
        first.leave("g").unwrap();
        assert_eq!(receive_view(&mut first).cause, ViewCause::Leave);
        assert_eq!(list_member_names(&first, "g"), None);
        assert_eq!(list_member_names(&daemon.connect_member(&options.track_views(false), "g"), "g"), None);
    });
}

#[test]
fn direct_message_reaches_a_client_that_receives_no_own_messages() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut server = daemon.connect_member(&options, "g");
        let mut client = daemon.connect_member(&options.receive_own_messages(false), "g");
        client.send(Service::Agreed, &["g"], b"question").unwrap();
        let address = receive_message(&mut server).sender.format_direct_address();
        server.send(Service::Agreed, &[address], b"answer").unwrap();
        assert_eq!(receive_message(&mut client).payload, b"answer");
    });
}

#[test]
fn arguments_outside_the_limits_fail_and_leave_the_connection_usable() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut connection = daemon.connect_member(&options, "g");
        let long_name = "n".repeat(MAX_GROUP_NAME_BYTES + 1);
        let results = [
            connection.send(Service::Agreed, &["g"; 0], b""),
            connection.send(Service::Agreed, &["g"; MAX_GROUPS_PER_SEND + 1], b""),
            connection.send(Service::Agreed, &["g", ""], b""),
            connection.send(Service::Agreed, &[&long_name], b""),
            connection.send(Service::Agreed, &["g"], &vec![0; MAX_PAYLOAD_BYTES + 1]),
            connection.send(Service::Agreed, &["g", "@typo"], b""),
            connection.join("@0@localhost"),
            connection.join(&long_name),
            connection.leave(""),
        ];
        assert!(results.iter().all(|result| matches!(result, Err(Error::InvalidArgument(_)))), "{results:?}");
        let mut groups: Vec<_> = (1..MAX_GROUPS_PER_SEND).map(|index| format!("{index:0255}")).collect();
        groups.push("g".into());
        connection.send(Service::Agreed, &groups, &vec![7; MAX_PAYLOAD_BYTES]).unwrap();
        assert_eq!(receive_message(&mut connection).groups, groups);
    });
}

#[test]
fn join_beyond_the_membership_limit_is_refused_explicitly() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("limits.max_membership_count = 1");
        let mut connection = daemon.connect_member(&options, "first");
        connection.join("second").unwrap();
        connection.flush(Some(TIMEOUT)).unwrap();
        let expected_event = Event::JoinRefused { group: "second".into(), reason: JoinRefusal::MembershipLimit };
        assert_eq!(connection.receive(Some(TIMEOUT)).unwrap(), expected_event);
    });
}

#[test]
fn client_statistics_count_sends_and_deliveries() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut connection = daemon.connect_member(&options.name("counted"), "g");
        for index in 0..3 {
            send_payload(&mut connection, "g", index, 100);
            receive_message(&mut connection);
        }
        let [client] = &daemon.list_clients()[..] else { panic!("a query registers no client") };
        assert_eq!(client["name"], "counted");
        assert_eq!(client["process_id"], std::process::id());
        assert_eq!([&client["sent_count"], &client["delivered_count"]], [3, 4]);
    });
}

#[test]
fn received_event_does_not_count_as_unread() {
    let daemon = TestDaemon::start("");
    let options = ordercast::ConnectOptions::new().receive_limit_bytes(4096);
    let (mut receiver, mut sender) = (daemon.connect_member(&options, "g"), daemon.connect(&options));
    for index in 0..4 {
        send_payload(&mut sender, "g", index, 8000);
        sender.flush(Some(TIMEOUT)).unwrap();
        wait_until(|| daemon.list_clients().iter().all(|client| client["delivered_count"] != index + 1));
        let event = if index % 2 == 0 { receiver.receive(Some(TIMEOUT)).map(Some) } else { receiver.try_receive() };
        assert!(matches!(event, Ok(Some(Event::Message(_)))), "{event:?}");
    }
}
