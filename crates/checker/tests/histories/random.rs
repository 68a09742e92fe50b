//! Random valid histories pass, and each fails after one random mutation.

use fastrand::Rng;
use ordercast_checker::{End, FaultKind};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service;

use crate::history::{Client, Item, check_clients};
use crate::model::{DAEMON_COUNT, Model, SECOND_NS, format_daemon_name};

const GROUPS: [&str; 5] = ["a", "b", "c", "d", DAEMON_GROUP];

/// `ORDERCAST_CHECKER_SEED_COUNT` sets a longer campaign.
fn get_seed_count() -> u64 {
    std::env::var("ORDERCAST_CHECKER_SEED_COUNT").map_or(1_000, |count| count.parse().unwrap())
}

fn list_open_clients(model: &Model) -> Vec<usize> {
    (0..model.clients.len()).filter(|&client| model.clients[client].is_open()).collect()
}

/// Runs requests of clients that are not on `failed_daemon`.
fn run_requests(model: &mut Model, rng: &mut Rng, failed_daemon: Option<usize>) {
    for _ in 0..rng.usize(..12) {
        let daemon = rng.usize(..DAEMON_COUNT);
        let is_running = |client: &usize| {
            Some(&model.clients[*client].daemon_name) != failed_daemon.map(format_daemon_name).as_ref()
        };
        let clients: Vec<usize> = list_open_clients(model).into_iter().filter(is_running).collect();
        let (client, opens_connection) = (rng.choice(&clients), rng.usize(..clients.len() + 3) < 2);
        let Some(&client) = client.filter(|_| !opens_connection) else {
            if Some(daemon) != failed_daemon {
                let client = model.open_connection(daemon);
                model.clients[client].receives_own_messages = rng.u8(..5) > 0;
                model.clients[client].is_slow_reader = rng.u8(..5) == 0;
            }
            continue;
        };
        let (group, service) =
            (GROUPS[rng.usize(..GROUPS.len())], if rng.bool() { Service::Safe } else { Service::Agreed });
        let address = model.format_direct_address(rng.usize(..model.clients.len()));
        match rng.u8(..12) {
            0..4 => _ = model.join_group(client, group),
            4 => _ = model.leave_group(client, group),
            5 => _ = model.submit_message(client, service, &[group], true),
            6 => _ = model.send_message(client, service, &[&address]),
            7 => _ = model.send_message(client, service, &[group, GROUPS[rng.usize(..4)], &address]),
            _ => _ = model.send_message(client, service, &[group]),
        }
    }
}

/// Removes the events that an ended connection had not yet read: any suffix of them.
fn truncate_events(client: &mut Client, rng: &mut Rng) {
    let read_count = rng.usize(..=client.items.len());
    let unread = client.items.split_off(read_count);
    client.items.extend(unread.into_iter().filter(|(_, item)| item.get_position().is_none()));
}

fn run_fault(model: &mut Model, rng: &mut Rng) {
    let daemon = rng.usize(..DAEMON_COUNT);
    let client = rng.choice(list_open_clients(model));
    match (rng.u8(..9), client) {
        (0..2, _) => {
            model.start_fault(FaultKind::Kill, &[daemon]);
            for client in list_open_clients(model) {
                if model.clients[client].daemon_name == format_daemon_name(daemon) && rng.bool() {
                    model.push_item(client, Item::Join("a".into()));
                    model.submit_message(client, Service::Safe, &["a"], false);
                }
            }
            model.end_daemon_connections(&[daemon], End::ConnectionLost);
            model.order_daemon_views(daemon, ViewCause::Suspended);
            run_requests(model, rng, Some(daemon));
            model.order_daemon_views(daemon, ViewCause::DaemonFailed);
            model.end_fault(SECOND_NS);
            model.admit_daemon(daemon);
        }
        (2, _) => {
            model.start_fault(FaultKind::Stop, &[daemon]);
            model.end_daemon_connections(&[daemon], End::Notice(NoticeReason::DaemonStopped));
            model.order_daemon_views(daemon, ViewCause::DaemonStopped);
            model.end_fault(SECOND_NS);
            model.admit_daemon(daemon);
        }
        (3..5, _) => {
            model.start_fault(if rng.bool() { FaultKind::Pause } else { FaultKind::Partition }, &[daemon]);
            model.order_daemon_views(daemon, ViewCause::Suspended);
            run_requests(model, rng, Some(daemon));
            model.end_fault(SECOND_NS);
            model.order_daemon_views(daemon, ViewCause::Resumed);
        }
        (5, _) if rng.u8(..4) == 0 => {
            model.start_fault(FaultKind::Kill, &[0, 1, 2]);
            model.end_daemon_connections(&[0, 1, 2], End::ConnectionLost);
            model.end_fault(SECOND_NS);
            model.end_daemon_connections(&[3, 4], End::Notice(NoticeReason::NoQuorum));
            model.start_generation();
        }
        (_, Some(client)) if model.clients[client].is_slow_reader => {
            model.push_item(client, Item::End(End::Notice(NoticeReason::SlowReader)));
            run_requests(model, rng, None);
            model.end_connection(client, End::Notice(NoticeReason::SlowReader), ViewCause::SlowReader);
        }
        (_, Some(client)) => {
            model.end_connection(client, End::Closed, ViewCause::Disconnect);
            let successor = model.open_connection(daemon);
            model.clients[successor].name = format!("reconnected-{}", model.clients[client].id);
            model.clients[client].name = model.clients[successor].name.clone();
        }
        (_, None) => {}
    }
    model.time_ns += rng.u64(..5 * SECOND_NS);
}

fn generate_history(rng: &mut Rng) -> Model {
    let mut model = Model::new();
    for _ in 0..rng.usize(2..20) {
        run_requests(&mut model, rng, None);
        if rng.bool() {
            run_fault(&mut model, rng);
        }
    }
    model.clients.iter_mut().filter(|client| !client.is_open()).for_each(|client| truncate_events(client, rng));
    model.drain_connections();
    model
}

/// Applies one mutation that must violate a predicate. Returns its name, or `None` if it does not apply.
fn mutate_history(clients: &mut [Client], rng: &mut Rng) -> Option<&'static str> {
    let client_index = rng.choice(0..clients.len())?;
    let items = &clients[client_index].items;
    let event_indices: Vec<usize> = (0..items.len()).filter(|&index| items[index].1.get_position().is_some()).collect();
    let event_ordinal = rng.choice(0..event_indices.len())?;
    let (index, next_index) = (event_indices[event_ordinal], event_indices.get(event_ordinal + 1).copied());
    let event = items[index].1.clone();
    let is_survivor = items.last()?.1 == Item::End(End::Drained);
    let is_same_event = |(_, item): &(u64, Item)| match (item, &event) {
        (Item::View(position, view), Item::View(other_position, other)) => {
            (position, view.generation) == (other_position, other.generation)
        }
        _ => *item == event,
    };
    let has_event = |client: &Client| client.items.iter().any(is_same_event);
    // Without a view, an ended connection's events cannot be assigned to a generation.
    let has_view = |client: &Client| client.items.iter().any(|(_, item)| matches!(item, Item::View(..)));
    let is_shared = (0..clients.len())
        .any(|other| other != client_index && has_event(&clients[other]) && has_view(&clients[other]));
    let other_index = rng.usize(..clients.len());
    let is_direct =
        matches!(&event, Item::Delivery(_, message) if message.groups.iter().any(|group| group.starts_with('@')));
    let is_message = matches!(event, Item::Delivery(..));
    let items = &mut clients[client_index].items;
    match rng.u8(..7) {
        // A direct message is not due before the recipient's first event.
        0 if is_shared && (next_index.is_some() || is_survivor && is_message) && !(is_direct && event_ordinal == 0) => {
            items.remove(index);
            Some("remove an event")
        }
        1 => {
            items.insert(rng.usize(index..items.len()), items[index].clone());
            Some("duplicate an event")
        }
        2 => {
            items.swap(index, next_index?);
            Some("swap two events")
        }
        3 if is_message || is_shared => {
            match &mut items[index].1 {
                Item::Delivery(_, message) => message.payload.push(0),
                Item::View(_, view) => view.changed[0].id += 1,
                _ => return None,
            }
            Some("change an event")
        }
        4 if is_shared => {
            let (Item::Delivery(position, _) | Item::View(position, _)) = &mut items[index].1 else { return None };
            *position += 1;
            Some("change a position")
        }
        5 if is_survivor => {
            items.last_mut()?.1 = Item::End(End::DrainTimeout);
            Some("miss the final marker")
        }
        6 if is_message && !is_direct => {
            let (time_ns, other) = (items[index].0, &mut clients[other_index]);
            if has_event(other) || other.items.last()?.1 != Item::End(End::Drained) {
                return None;
            }
            let insert_index = other.items.partition_point(|&(other_ns, _)| other_ns < time_ns);
            other.items.insert(insert_index, (time_ns, event));
            Some("deliver to a connection that is not eligible")
        }
        _ => None,
    }
}

#[test]
fn accepts_valid_histories() {
    let (mut generation_count, mut safe_during_fault_count) = (0, 0);
    for seed in 0..get_seed_count() {
        let model = generate_history(&mut Rng::with_seed(seed));
        let summary = check_clients(&model.clients, &model.scenario, 1 + seed as usize % 3).summary;
        assert_eq!(summary.violations, [], "seed {seed}");
        generation_count = generation_count.max(summary.generation_count);
        safe_during_fault_count += summary.safe_during_fault_count;
    }
    assert!(generation_count > 1 && safe_during_fault_count > 0);
}

#[test]
fn rejects_mutated_histories() {
    let mut mutation_names = std::collections::BTreeSet::new();
    for seed in 0..get_seed_count() {
        let mut rng = Rng::with_seed(seed);
        let model = generate_history(&mut rng);
        for _ in 0..10 {
            let mut clients = model.clients.clone();
            let Some(name) = mutate_history(&mut clients, &mut rng) else { continue };
            assert_ne!(check_clients(&clients, &model.scenario, 1).summary.violation_count, 0, "seed {seed}: {name}");
            mutation_names.insert(name);
        }
    }
    assert_eq!(mutation_names.len(), 7);
}
