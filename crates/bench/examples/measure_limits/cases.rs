//! The loads. Each reaches one limit at its default value.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::signal::Signal;
use ordercast::limits::{MAX_CLIENT_NAME_BYTES, MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use ordercast::wire::frame::write_header;
use ordercast::wire::session::SEND_FRAME;
use ordercast::wire::subscription;
use ordercast::{Prefix, Service, Start, Transport};
use ordercast_daemon::admin::{Query, query_daemon};

use crate::TIMEOUT;
use crate::clients::{Clients, MAX_RECEIVE_LIMIT_BYTES, build_options, subscribe_targets, wait_for_replay_end};

/// `max_client_count`, less the senders.
const CLIENT_COUNT: usize = 9980;
const MEMBERSHIP_COUNT: usize = 1_000_000;
const PREFIXES_PER_CONNECTION: usize = 4096;
const PREFIX_CONNECTION_COUNT: usize = 16;
const SHARDING_COUNT: usize = 32;
/// The most groups of 3 bytes in one SUBSCRIBE.
const MAX_TARGET_COUNT: usize = 209_000;
const THREAD_COUNT: usize = 64;
const OUTCOME_COUNT: usize = 131_072;
/// Their longest names fit one request.
const TARGETS_PER_REQUEST: usize = 3800;

pub struct Case {
    pub name: &'static str,
    pub description: &'static str,
    pub reach_limit: fn(&mut Clients) -> Result<()>,
}

const fn define_case(
    name: &'static str,
    description: &'static str,
    reach_limit: fn(&mut Clients) -> Result<()>,
) -> Case {
    Case { name, description, reach_limit }
}

pub const CASES: &[Case] = &[
    define_case("idle", "None", |_| Ok(())),
    define_case("clients", "`max_client_count` sockets with a group each, and every query", add_sockets),
    define_case("queues", "The same with shared memory, as far as the descriptors allow", add_queues),
    define_case("members", "2,000 members of one group, a flood, and messages of 1 MiB", |clients| {
        flood_recipients(clients, 2000, subscription::Target::Group("region"))
    }),
    define_case("subscribers", "The same with `max_client_count` subscribers of one prefix", |clients| {
        flood_recipients(
            clients,
            CLIENT_COUNT,
            subscription::Target::Prefix(subscription::Prefix { prefix: "region", shard_index: 0, shard_count: 1 }),
        )
    }),
    define_case("memberships", "One connection with `max_membership_count` groups, and every query", |clients| {
        join_groups(clients, 12)
    }),
    define_case("group_table", "The same with the longest names, which is `max_group_table_bytes`", |clients| {
        join_groups(clients, MAX_GROUP_NAME_BYTES)
    }),
    define_case("subscribe", "4 connections with a SUBSCRIBE of 1 MiB each, which has 209,000 groups", |clients| {
        subscribe_shortest_names(clients, 4, Start::Now)
    }),
    define_case("prefixes", "65,536 prefixes of 255 bytes", |clients| {
        add_prefixes(clients, |index| Prefix::new(build_name(index, MAX_GROUP_NAME_BYTES)))
    }),
    define_case("shards", "65,536 shards of one prefix of 255 bytes", |clients| {
        add_prefixes(clients, |index| {
            Prefix::new(build_name(0, MAX_GROUP_NAME_BYTES)).with_shard(index as u32, 1 << 16)
        })
    }),
    define_case("nested", "65,536 nested prefixes and shards, a flood to 64 such groups, and its replay", flood_nested),
    define_case("small_sends", "16 connections fill `send_buffer_bytes` with empty messages", |clients| {
        flood_groups(clients, Service::Agreed, 1, 0)
    }),
    define_case("safe_sends", "The same with safe messages", |clients| flood_groups(clients, Service::Safe, 1, 0)),
    define_case("wide_sends", "The same to 64 groups of 255 bytes", |clients| {
        flood_groups(clients, Service::Agreed, MAX_GROUPS_PER_SEND, 0)
    }),
    define_case("large_sends", "The same with safe messages of 1 MiB", |clients| {
        flood_groups(clients, Service::Safe, 1, MAX_PAYLOAD_BYTES)
    }),
    define_case("request_budget", "200 sockets with an incomplete send of 1 MiB", write_incomplete_sends),
    define_case("receive_limit", "A stalled socket exceeds `max_receive_limit_bytes` with empty messages", |clients| {
        stall_readers(clients, Transport::Socket, 1, 0)
    }),
    define_case("receive_budget", "12 stalled sockets exceed `receive_budget_bytes`", |clients| {
        stall_readers(clients, Transport::Socket, 12, 1000)
    }),
    define_case("queue_budget", "The same with shared memory", |clients| {
        stall_readers(clients, Transport::SharedMemory, 12, 1000)
    }),
    define_case("retention", "Small messages to a paused leaf exceed `retention_bytes`", fill_retention),
    define_case(
        "history",
        "Small messages exceed `history_bytes`, and a SUBSCRIBE of 1 MiB replays them",
        replay_history,
    ),
    define_case("outcomes", "131,072 ended connections with `resume`", end_resuming_connections),
];

fn build_name(index: usize, byte_count: usize) -> String {
    format!("{index:0byte_count$}")
}

/// Runs `function` on [`THREAD_COUNT`] threads at once.
fn run_threads(function: impl Fn() -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let threads = [(); THREAD_COUNT].map(|()| scope.spawn(&function));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread does not panic"))
    })
}

fn send_queries(clients: &Clients) -> Result<()> {
    let path = clients.cluster.get_socket_path(clients.member_index);
    query_daemon(&path, &Query::Groups, TIMEOUT)?;
    let queries = [Query::Status, Query::Clients, Query::Metrics];
    run_threads(|| queries.iter().try_for_each(|query| query_daemon(&path, query, TIMEOUT).map(drop)))
}

fn add_sockets(clients: &mut Clients) -> Result<()> {
    (0..CLIENT_COUNT)
        .try_for_each(|index| clients.add_subscribed_stream(subscription::Target::Group(&build_name(index, 12))))?;
    send_queries(clients)
}

fn add_queues(clients: &mut Clients) -> Result<()> {
    let count = CLIENT_COUNT.min(getrlimit(Resource::RLIMIT_NOFILE)?.0 as usize / 6);
    clients
        .add_subscribers(count, &build_options(Transport::SharedMemory), |index| vec![build_name(index, 12).into()])?;
    send_queries(clients)
}

fn flood_recipients(clients: &mut Clients, count: usize, target: subscription::Target) -> Result<()> {
    (0..count).try_for_each(|_| clients.add_subscribed_stream(target))?;
    clients.flood_groups(1, Service::Agreed, &["region".into()], 1000)?;
    clients.send_messages(2, Service::Agreed, &["region"], MAX_PAYLOAD_BYTES)
}

fn join_groups(clients: &mut Clients, name_bytes: usize) -> Result<()> {
    let options = build_options(Transport::SharedMemory).name(build_name(0, MAX_CLIENT_NAME_BYTES));
    let connection = clients.add_connection(&options)?;
    let mut refusal_count = 0;
    for start in (0..=MEMBERSHIP_COUNT).step_by(TARGETS_PER_REQUEST) {
        let names = (start..start + TARGETS_PER_REQUEST).map(|index| build_name(index, name_bytes).into());
        refusal_count += subscribe_targets(connection, &Vec::from_iter(names))?;
    }
    ensure!(refusal_count > 0, "the joins have reached no limit");
    send_queries(clients)
}

/// Returns 3 bytes from `A` on.
fn build_short_name(index: usize) -> String {
    [index, index / 62, index / (62 * 62)].map(|digit| char::from(b'A' + (digit % 62) as u8)).iter().collect()
}

fn subscribe_shortest_names(clients: &mut Clients, connection_count: usize, start: Start) -> Result<()> {
    let targets = Vec::from_iter((0..MAX_TARGET_COUNT).map(|index| build_short_name(index).into()));
    let options = build_options(Transport::SharedMemory).receive_limit_bytes(MAX_RECEIVE_LIMIT_BYTES);
    (0..connection_count).try_for_each(|_| clients.add_connection(&options).map(drop))?;
    clients.connections.iter_mut().try_for_each(|connection| connection.subscribe(start, &targets))?;
    clients.connections.iter_mut().try_for_each(wait_for_replay_end)
}

fn add_prefixes(clients: &mut Clients, build_prefix: impl Fn(usize) -> Prefix) -> Result<()> {
    for start in (0..PREFIX_CONNECTION_COUNT).map(|index| index * PREFIXES_PER_CONNECTION) {
        let targets = Vec::from_iter((start..start + PREFIXES_PER_CONNECTION).map(|index| build_prefix(index).into()));
        let connection = clients.add_connection(&build_options(Transport::SharedMemory))?;
        for targets in targets.chunks(TARGETS_PER_REQUEST) {
            ensure!(subscribe_targets(connection, targets)? == 0, "a prefix within the limits was refused");
        }
    }
    Ok(())
}

/// Every length has every `shard_count`, which gives a name the most lookups.
fn build_nested_prefix(index: usize) -> Prefix {
    let (byte_count, number) = (index % (MAX_GROUP_NAME_BYTES + 1), index / (MAX_GROUP_NAME_BYTES + 1));
    let shard_count = (number % SHARDING_COUNT + 1) as u32;
    Prefix::new("0".repeat(byte_count)).with_shard((number / SHARDING_COUNT) as u32 % shard_count, shard_count)
}

fn list_longest_names(count: usize) -> Vec<String> {
    (0..count).map(|index| build_name(index, MAX_GROUP_NAME_BYTES)).collect()
}

fn flood_nested(clients: &mut Clients) -> Result<()> {
    add_prefixes(clients, build_nested_prefix)?;
    clients.flood_groups(1, Service::Agreed, &list_longest_names(MAX_GROUPS_PER_SEND), 0)?;
    clients.connections.pop();
    let connection = clients.add_connection(&build_options(Transport::SharedMemory))?;
    connection.subscribe(
        Start::Oldest,
        &Vec::from_iter((0..PREFIXES_PER_CONNECTION).map(|index| build_nested_prefix(index).into())),
    )?;
    wait_for_replay_end(connection)
}

fn flood_groups(clients: &mut Clients, service: Service, group_count: usize, payload_bytes: usize) -> Result<()> {
    let groups = if group_count == 1 { vec!["depot".into()] } else { list_longest_names(group_count) };
    let options = build_options(Transport::SharedMemory).receive_limit_bytes(MAX_RECEIVE_LIMIT_BYTES);
    clients.add_subscribers(1, &options, |_| groups.iter().map(|group| group.as_str().into()).collect())?;
    clients.flood_groups(16, service, &groups, payload_bytes)
}

fn write_incomplete_sends(clients: &mut Clients) -> Result<()> {
    let mut bytes = Vec::new();
    write_header(&mut bytes, SEND_FRAME, MAX_PAYLOAD_BYTES);
    bytes.resize(MAX_PAYLOAD_BYTES, 0);
    // At the limit, the daemon stops reading or rejects the connection.
    let failure_count = (0..200).filter(|_| clients.add_stream(&bytes, Duration::from_millis(50)).is_err()).count();
    ensure!(failure_count > 0, "the sends have reached no limit");
    Ok(())
}

fn stall_readers(clients: &mut Clients, transport: Transport, reader_count: usize, payload_bytes: usize) -> Result<()> {
    let options = build_options(transport).receive_limit_bytes(MAX_RECEIVE_LIMIT_BYTES);
    clients.add_subscribers(reader_count, &options, |index| vec![build_name(index, 2).into()])?;
    // An event has more than 40 bytes besides its payload.
    let message_count = MAX_RECEIVE_LIMIT_BYTES / (payload_bytes + 40) / if reader_count > 1 { 4 } else { 3 };
    for index in (0..3).flat_map(|_| 0..reader_count) {
        clients.send_messages(message_count, Service::Agreed, &[build_name(index, 2)], payload_bytes)?;
    }
    Ok(())
}

fn fill_retention(clients: &mut Clients) -> Result<()> {
    let mut recipient =
        build_options(Transport::Socket).connect(clients.cluster.get_socket_path(clients.leaf_index))?;
    subscribe_targets(&mut recipient, &["depot".into()])?;
    clients.cluster.pause_daemons(&[clients.leaf_index])?;
    clients.send_messages(2_000_000, Service::Agreed, &["depot"], 100)?;
    clients.cluster.send_signal(clients.leaf_index, Signal::SIGCONT)?;
    clients.cluster.wait_until_formed(TIMEOUT).map(drop)
}

fn replay_history(clients: &mut Clients) -> Result<()> {
    clients.send_messages(2_500_000, Service::Agreed, &[build_short_name(0)], 200)?;
    subscribe_shortest_names(clients, 1, Start::Oldest)
}

fn end_resuming_connections(clients: &mut Clients) -> Result<()> {
    let (options, path) =
        (build_options(Transport::Socket).resume(true), clients.cluster.get_socket_path(clients.member_index));
    run_threads(|| Ok((0..OUTCOME_COUNT / THREAD_COUNT).try_for_each(|_| options.connect(&path).map(drop))?))
}
