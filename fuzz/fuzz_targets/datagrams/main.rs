//! `Node::handle_datagram` in a small cluster. Random bytes rarely pass a header, so an input waits for one of the
//! cluster's own datagrams and changes it. Faults provoke the kinds of datagram that a healthy cluster does not send.
#![no_main]

mod cluster;
mod messages;

use std::time::Duration;

use arbitrary::Arbitrary;
use ordercast_core::{DATAGRAM_KINDS, get_datagram_kind};
use ordercast_wire::request::{Content, Request, Service};

use crate::cluster::{Cluster, Datagram, NODE_COUNT};
use crate::messages::{change_message, has_message};

const MAX_STEP_COUNT: usize = 24;
const MESSAGE_KINDS: [&str; 5] = ["Link", "FeedDown", "FeedUp", "Entry", "TransferDown"];
const MAX_WAIT_ITERATION_COUNT: usize = 400;

#[derive(Arbitrary, Debug)]
struct Input {
    is_formed: bool,
    has_follower: bool,
    steps: Vec<Step>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Run {
        iteration_count: u8,
    },
    Pause {
        duration_ms: u8,
    },
    /// Runs until the next datagram has the kind with this index in `DATAGRAM_KINDS`.
    WaitForKind {
        kind_index: u8,
    },
    ChangeDatagram(Change),
    /// Runs until the next datagram has a frame with a CRC, and the kind with this index in `MESSAGE_KINDS`, and changes that.
    ChangeMessage {
        kind_index: u8,
        message_index: u8,
        change: Change,
    },
    /// Keeps a copy of the next datagram.
    Record,
    /// Makes the last such copy the next datagram.
    Replay,
    Inject {
        source: u8,
        destination: u8,
        bytes: Vec<u8>,
    },
    ActOnNode {
        node: u8,
        action: Action,
    },
}

#[derive(Arbitrary, Debug)]
enum Change {
    Drop,
    Truncate {
        byte_count: u8,
    },
    Add {
        offset: u8,
        difference: u8,
    },
    Overwrite {
        offset: u8,
        bytes: Vec<u8>,
    },
    /// Replaces one byte by several, as a larger variable-length integer needs.
    Splice {
        offset: u8,
        bytes: Vec<u8>,
    },
    Redirect {
        source: u8,
        destination: u8,
    },
}

#[derive(Arbitrary, Debug)]
enum Action {
    Send { payload_bytes: u16, is_safe: bool },
    Join,
    Leave,
    Disconnect,
    Isolate,
    Heal,
    Stop,
    Restart,
}

/// One source is outside the cluster.
fn create_datagram(source: u8, destination: u8, bytes: Vec<u8>) -> Datagram {
    let (source_index, destination_index) =
        (usize::from(source) % (NODE_COUNT + 1), usize::from(destination) % NODE_COUNT);
    Datagram { source_index, destination_index, bytes }
}

fn apply_change(mut datagram: Datagram, change: Change) -> Option<Datagram> {
    let old_bytes = &mut datagram.bytes;
    let size = old_bytes.len();
    let get_index = |offset: u8| usize::from(offset).checked_rem(size);
    match change {
        Change::Drop => return None,
        Change::Truncate { byte_count } => old_bytes.truncate(byte_count.into()),
        Change::Add { offset, difference } => {
            let byte = &mut old_bytes[get_index(offset)?];
            *byte = byte.wrapping_add(difference);
        }
        Change::Overwrite { offset, bytes } => {
            old_bytes[get_index(offset)?..].iter_mut().zip(bytes).for_each(|(old_byte, byte)| *old_byte = byte);
        }
        Change::Splice { offset, bytes } => drop(old_bytes.splice(get_index(offset)?..=get_index(offset)?, bytes)),
        Change::Redirect { source, destination } => return Some(create_datagram(source, destination, datagram.bytes)),
    }
    Some(datagram)
}

fn apply_action(cluster: &mut Cluster, index: usize, action: Action) {
    match action {
        Action::Send { payload_bytes, is_safe } => {
            let (mut encoded, service) = (Vec::new(), if is_safe { Service::Safe } else { Service::Agreed });
            Content::write(&mut encoded, service, &["g"], &vec![0; payload_bytes.into()]);
            cluster.submit_request(index, Request::Send(Content::decode(&encoded).unwrap()));
        }
        Action::Join => cluster.submit_request(index, Request::Join("g")),
        Action::Leave => cluster.submit_request(index, Request::Leave("g")),
        Action::Disconnect => cluster.disconnect_client(index),
        Action::Isolate => cluster.network.isolated_index = Some(index),
        Action::Heal => cluster.network.isolated_index = None,
        Action::Stop => cluster.stop_node(index),
        Action::Restart => cluster.restart_node(index),
    }
}

fn wait_for_datagram(cluster: &mut Cluster, is_match: impl Fn(&[u8]) -> bool) {
    for _ in 0..MAX_WAIT_ITERATION_COUNT {
        if cluster.network.datagrams.front().is_some_and(|datagram| is_match(&datagram.bytes)) {
            return;
        }
        cluster.run_iteration();
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (mut cluster, mut recorded) = (Cluster::new(input.has_follower), None);
    if input.is_formed {
        cluster.run_until_formed();
    }
    for step in input.steps.into_iter().take(MAX_STEP_COUNT).chain([Step::Run { iteration_count: 128 }]) {
        let datagrams = &mut cluster.network.datagrams;
        let mut next_datagram = None;
        match step {
            Step::Run { iteration_count } => (0..iteration_count).for_each(|_| cluster.run_iteration()),
            Step::Pause { duration_ms } => cluster.now = cluster.now + Duration::from_millis(duration_ms.into()),
            Step::WaitForKind { kind_index } => {
                let kind = DATAGRAM_KINDS[usize::from(kind_index) % DATAGRAM_KINDS.len()];
                wait_for_datagram(&mut cluster, |bytes| get_datagram_kind(bytes) == kind)
            }
            Step::ChangeDatagram(change) => {
                next_datagram = datagrams.pop_front().and_then(|old| apply_change(old, change))
            }
            Step::ChangeMessage { kind_index, message_index, change } => {
                let kind = MESSAGE_KINDS[usize::from(kind_index) % MESSAGE_KINDS.len()];
                wait_for_datagram(&mut cluster, |bytes| get_datagram_kind(bytes) == kind && has_message(bytes));
                if let Some(datagram) = cluster.network.datagrams.front_mut() {
                    change_message(&mut datagram.bytes, usize::from(message_index % 4), |bytes| {
                        apply_change(create_datagram(0, 0, bytes), change).map_or(Vec::new(), |changed| changed.bytes)
                    });
                }
            }
            Step::Record => recorded = datagrams.front().cloned(),
            Step::Replay => next_datagram = recorded.clone(),
            Step::Inject { source, destination, bytes } => {
                next_datagram = Some(create_datagram(source, destination, bytes))
            }
            Step::ActOnNode { node, action } => apply_action(&mut cluster, usize::from(node) % NODE_COUNT, action),
        }
        if let Some(datagram) = next_datagram {
            cluster.network.datagrams.push_front(datagram);
        }
    }
});
