//! Five nodes, a ring of three with or without a follower, and a queue of the datagrams between them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::status::{Event, Role, State};
use ordercast_core::{ClientKey, Config, Host, Node, Output, Settings, Time, Tuning};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::request::Request;

pub const NODE_COUNT: usize = 5;
const MAX_QUEUED_DATAGRAM_COUNT: usize = 4096;
/// A busy token takes one iteration per hop, so this and the timeouts determine the cost of an input.
const ITERATION_DURATION: Duration = Duration::from_micros(200);
const CLIENT: ClientKey = 0;

#[derive(Clone)]
pub struct Datagram {
    pub source_index: usize,
    pub destination_index: usize,
    pub bytes: Vec<u8>,
}

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + index as u16).into()
}

#[derive(Default)]
pub struct Network {
    pub datagrams: VecDeque<Datagram>,
    /// The node whose datagrams are all lost, in both directions.
    pub isolated_index: Option<usize>,
    source_index: usize,
    destination_indices: Vec<usize>,
    has_client: [bool; NODE_COUNT],
    pushed_bytes: [u64; NODE_COUNT],
}

impl Output for Network {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        let is_reachable = |index| ![index, self.source_index].map(Some).contains(&self.isolated_index);
        let is_destination = |&index: &usize| is_reachable(index) && destinations.contains(&get_address(index));
        self.destination_indices.clear();
        self.destination_indices.extend((0..NODE_COUNT).filter(is_destination));
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        for &destination_index in &self.destination_indices {
            let bytes = [header, body].concat();
            self.pushed_bytes[self.source_index] += bytes.len() as u64;
            self.datagrams.push_back(Datagram { source_index: self.source_index, destination_index, bytes });
        }
        self.datagrams.truncate(MAX_QUEUED_DATAGRAM_COUNT);
    }

    fn get_pushed_bytes(&self) -> u64 {
        self.pushed_bytes[self.source_index]
    }

    fn end_client(&mut self, _: ClientKey, _: NoticeReason) {
        self.has_client[self.source_index] = false;
    }

    fn flush_datagrams(&mut self) {}
    fn deliver_frame(&mut self, _: ClientKey, _: &[u8]) {}
    fn confirm_request(&mut self, _: ClientKey, _: usize) {}
    fn report_event(&mut self, _: Event) {}
    fn record_token_visit(&mut self, _: Time, _: Duration) {}
}

pub struct Cluster {
    pub network: Network,
    pub now: Time,
    has_follower: bool,
    nodes: Vec<Node>,
    deadlines: [Time; NODE_COUNT],
}

fn create_node(index: usize, now: Time, has_follower: bool) -> Node {
    let create_host = |index| Host { name: format!("d{index}"), address: Some(get_address(index)) };
    let (name, address) = (create_host(index).name, get_address(index));
    let config = Config {
        name,
        address,
        failure_domain: String::new(),
        hosts: (0..NODE_COUNT).map(create_host).collect(),
        // The low limits bring fragments and removals within an input's reach.
        settings: Settings {
            ring_size: 3,
            commit_copies: 2,
            suspicion_timeout: Duration::from_millis(20),
            removal_timeout: Duration::from_millis(120),
            max_datagram_bytes: 512,
            ..Settings::default()
        },
        tuning: Tuning { replica_count: Some(3 + usize::from(has_follower)), ..Tuning::default() },
        previous_hosts: Vec::new(),
        initial_counter: 0,
        hash_seed: Some(0),
    };
    Node::new(config, now.0 + index as u64, now)
}

impl Cluster {
    pub fn new(has_follower: bool) -> Self {
        let nodes = (0..NODE_COUNT).map(|index| create_node(index, Time(0), has_follower)).collect();
        let mut cluster =
            Self { network: Network::default(), now: Time(0), has_follower, nodes, deadlines: Default::default() };
        (0..NODE_COUNT).for_each(|index| cluster.submit_request(index, Request::Join("g")));
        cluster
    }

    /// Runs until the first joins are ordered, which needs a quorum, and until the follower has its role.
    pub fn run_until_formed(&mut self) {
        while self.nodes.iter().any(|node| node.get_counters().send_buffer_bytes > 0)
            || self.nodes.iter().any(|node| node.get_role() == Role::Replica) != self.has_follower
        {
            (0..16).for_each(|_| self.run_iteration());
        }
    }

    /// Delivers one datagram, or advances the clock to the next deadline if there is none.
    pub fn run_iteration(&mut self) {
        let datagram = self.network.datagrams.pop_front();
        let next_index = (0..NODE_COUNT).min_by_key(|&index| self.deadlines[index]).unwrap();
        let index = datagram.as_ref().map_or(next_index, |datagram| datagram.destination_index);
        let node = &mut self.nodes[index];
        self.network.source_index = index;
        match datagram {
            Some(Datagram { source_index, bytes, .. }) => {
                node.handle_datagram(self.now, get_address(source_index), &bytes, &mut self.network)
            }
            None => self.now = self.deadlines[index].clamp(self.now, self.now + Duration::from_secs(1)),
        }
        self.now = self.now + ITERATION_DURATION;
        self.deadlines[index] = node.poll_output(self.now, &mut self.network);
        if node.get_state() == State::Stopped {
            self.restart_node(index);
        }
    }

    /// Connects the node's client first, if it has none.
    pub fn submit_request(&mut self, index: usize, request: Request<'_>) {
        let (node, has_client) = (&mut self.nodes[index], &mut self.network.has_client[index]);
        *has_client = *has_client || node.connect_client(CLIENT, "client", true).is_ok();
        if *has_client {
            node.submit_request(CLIENT, request).unwrap();
            self.deadlines[index] = self.now;
        }
    }

    pub fn disconnect_client(&mut self, index: usize) {
        if std::mem::take(&mut self.network.has_client[index]) {
            self.nodes[index].disconnect_client(CLIENT, ViewCause::Disconnect);
            self.deadlines[index] = self.now;
        }
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].begin_stop();
        self.deadlines[index] = self.now;
    }

    pub fn restart_node(&mut self, index: usize) {
        self.nodes[index] = create_node(index, self.now, self.has_follower);
        self.network.has_client[index] = false;
        self.deadlines[index] = self.now;
    }
}
