//! `Node::handle_datagram` in a small cluster. Random bytes rarely pass a header, so most inputs are changed copies of
//! the cluster's own datagrams, at any point of its formation.
#![no_main]

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use ordercast_core::status::Event;
use ordercast_core::{ClientKey, Config, Host, Node, Output, Settings, Time, Tuning};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::request::{Content, Request, Service};

const NODE_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 64;
const MAX_QUEUED_DATAGRAM_COUNT: usize = 4096;

#[derive(Arbitrary, Debug)]
enum Step {
    /// Delivers datagrams, and advances the clock when there is none.
    Run {
        iteration_count: u8,
    },
    Pause {
        duration_ms: u8,
    },
    Drop,
    Truncate {
        byte_count: u8,
    },
    Overwrite {
        offset: u8,
        bytes: Vec<u8>,
    },
    Inject {
        source: u8,
        destination: u8,
        bytes: Vec<u8>,
    },
    Send {
        node: u8,
        payload_bytes: u16,
        is_safe: bool,
    },
}

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + index as u16).into()
}

#[derive(Default)]
struct Network {
    source_index: usize,
    destinations: Vec<SocketAddr>,
    datagrams: VecDeque<(usize, SocketAddr, Vec<u8>)>,
    is_client_ended: [bool; NODE_COUNT],
}

impl Output for Network {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.destinations = destinations.to_vec();
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        for &destination in &self.destinations {
            self.datagrams.push_back((self.source_index, destination, [header, body].concat()));
        }
        self.datagrams.truncate(MAX_QUEUED_DATAGRAM_COUNT);
    }

    fn end_client(&mut self, _: ClientKey, _: NoticeReason) {
        self.is_client_ended[self.source_index] = true;
    }

    fn flush_datagrams(&mut self) {}
    fn deliver_frame(&mut self, _: ClientKey, _: &[u8]) {}
    fn confirm_request(&mut self, _: ClientKey, _: usize) {}
    fn report_event(&mut self, _: Event) {}
    fn record_token_visit(&mut self, _: Time, _: Duration) {}
}

struct Cluster {
    nodes: Vec<Node>,
    deadlines: [Time; NODE_COUNT],
    network: Network,
    now: Time,
}

impl Cluster {
    fn new() -> Self {
        let hosts: Vec<_> =
            (0..NODE_COUNT).map(|index| Host { name: format!("d{index}"), address: get_address(index) }).collect();
        let create_node = |(seed, host): (u64, &Host)| {
            let config = Config {
                name: host.name.clone(),
                address: host.address,
                failure_domain: String::new(),
                hosts: hosts.clone(),
                settings: Settings { ring_size: 3, commit_copies: 2, ..Settings::default() },
                tuning: Tuning::default(),
                initial_counter: 0,
            };
            let mut node = Node::new(config, seed, Time(0));
            node.connect_client(0, "client", true).unwrap();
            node.submit_request(0, Request::Join("g")).unwrap();
            node
        };
        let nodes = (1..).zip(&hosts).map(create_node).collect();
        Self { nodes, deadlines: Default::default(), network: Network::default(), now: Time(0) }
    }

    fn run_iteration(&mut self) {
        let index = match self.network.datagrams.pop_front() {
            Some((source_index, destination, datagram)) => {
                let Some(index) = (0..NODE_COUNT).find(|&index| get_address(index) == destination) else { return };
                self.network.source_index = index;
                self.nodes[index].handle_datagram(self.now, get_address(source_index), &datagram, &mut self.network);
                index
            }
            None => {
                let index = (0..NODE_COUNT).min_by_key(|&index| self.deadlines[index]).unwrap();
                self.now = self.deadlines[index].clamp(self.now, self.now + Duration::from_secs(1));
                index
            }
        };
        self.now = self.now + Duration::from_micros(20);
        self.network.source_index = index;
        self.deadlines[index] = self.nodes[index].poll_output(self.now, &mut self.network);
    }

    fn apply_step(&mut self, step: Step) {
        let datagrams = &mut self.network.datagrams;
        match step {
            Step::Run { iteration_count } => (0..iteration_count).for_each(|_| self.run_iteration()),
            Step::Pause { duration_ms } => self.now = self.now + Duration::from_millis(duration_ms.into()),
            Step::Drop => drop(datagrams.pop_front()),
            Step::Truncate { byte_count } => {
                datagrams.front_mut().into_iter().for_each(|(.., datagram)| datagram.truncate(byte_count.into()));
            }
            Step::Overwrite { offset, bytes } => {
                let old_bytes = datagrams.front_mut().into_iter().flat_map(|(.., datagram)| datagram);
                old_bytes.skip(offset.into()).zip(bytes).for_each(|(old_byte, byte)| *old_byte = byte);
            }
            Step::Inject { source, destination, bytes } => {
                let destination = get_address(usize::from(destination) % NODE_COUNT);
                datagrams.push_front((usize::from(source) % (NODE_COUNT + 1), destination, bytes));
            }
            Step::Send { node, payload_bytes, is_safe } => {
                let index = usize::from(node) % NODE_COUNT;
                if !self.network.is_client_ended[index] {
                    let (mut encoded, service) = (Vec::new(), if is_safe { Service::Safe } else { Service::Agreed });
                    Content::write(&mut encoded, service, &["g"], &vec![0; payload_bytes.into()]);
                    self.nodes[index].submit_request(0, Request::Send(Content::decode(&encoded).unwrap())).unwrap();
                    self.deadlines[index] = self.now;
                }
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut cluster = Cluster::new();
    steps.into_iter().take(MAX_STEP_COUNT).for_each(|step| cluster.apply_step(step));
    cluster.apply_step(Step::Run { iteration_count: u8::MAX });
});
