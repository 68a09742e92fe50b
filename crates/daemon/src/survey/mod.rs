//! Asks every daemon one question, directly and so also without a quorum. See `journal/diagnosis.md`.
//!
//! The messages are JSON inside the usual envelope. Nothing is sent unless an operator asks.

mod chunks;
mod round;

use std::collections::VecDeque;
use std::net::SocketAddr;

pub use chunks::CHUNK_MARKER;
use chunks::{Assembler, write_chunks};
pub use round::Round;
use serde::{Deserialize, Serialize};

use crate::admin::{Report, Topic};
use crate::clients::Query;
use crate::network::Outbound;

/// Further requests in one iteration are dropped, and their senders repeat them.
const MAX_REQUEST_COUNT: usize = 16;
/// Rounds overlap, because each one waits for the daemons that are down.
const MAX_ROUND_COUNT: usize = 16;
const MAX_CACHED_RESPONSE_COUNT: usize = MAX_ROUND_COUNT;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    /// The name that the requester has for the destination.
    pub addressee: String,
    pub topic: Topic,
    pub needs_non_voters: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Response {
    /// These two repeat the request.
    pub id: u64,
    pub addressee: String,
    pub name: String,
    /// The addresses that the cluster uses, including those of voters.
    pub non_voters: Vec<(String, SocketAddr)>,
    pub report: Report,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Request(Request),
    Response(Response),
}

/// An encoded message.
struct Transmission {
    destination: SocketAddr,
    message_id: u64,
    bytes: Vec<u8>,
}

impl Transmission {
    fn new(destination: SocketAddr, message_id: u64, message: &Message) -> Self {
        Self {
            destination,
            message_id,
            bytes: serde_json::to_vec(message).expect("a message is representable as JSON"),
        }
    }

    fn send_chunks(&self, sender: &mut Outbound, max_datagram_bytes: usize) {
        sender.begin_datagrams(&[self.destination]);
        write_chunks(self.message_id, &self.bytes, max_datagram_bytes, |header, body| {
            sender.push_datagram(header, body)
        });
    }
}

#[derive(Default)]
pub struct Surveys {
    /// The local clients' queries that have no round yet.
    pub queries: VecDeque<(Query, Topic)>,
    /// Each with the query that it answers.
    pub rounds: Vec<(Round, Option<Query>)>,
    /// Other daemons' requests, each with its source.
    pub requests: Vec<(SocketAddr, Request)>,
    /// A repeated request gets the same bytes, so that it repeats no effect and the chunks combine.
    responses: VecDeque<Transmission>,
    assembler: Assembler,
}

impl Surveys {
    pub fn has_work(&self) -> bool {
        !self.queries.is_empty() || !self.rounds.is_empty() || !self.requests.is_empty()
    }

    /// Only one round at a time sends its first requests, so that the responses stay paced.
    pub fn can_begin_round(&self) -> bool {
        !self.queries.is_empty()
            && self.rounds.len() < MAX_ROUND_COUNT
            && self.rounds.iter().all(|(round, _)| round.has_asked_every_daemon())
    }

    /// Ignores a message that does not decode, such as a topic of a later release.
    #[cold]
    pub fn handle_chunk(&mut self, source: SocketAddr, datagram: &[u8]) {
        self.rounds.iter_mut().for_each(|(round, _)| round.record_bytes(datagram.len()));
        let message = self.assembler.add_chunk(source, datagram).and_then(|bytes| serde_json::from_slice(&bytes).ok());
        match message {
            Some(Message::Request(request)) if self.requests.len() < MAX_REQUEST_COUNT => {
                self.requests.push((source, request))
            }
            Some(Message::Response(response)) => {
                let mut rounds = self.rounds.iter_mut().map(|(round, _)| round);
                if let Some(round) = rounds.find(|round| round.compute_request_id(&response.addressee) == response.id) {
                    round.handle_response(response);
                }
            }
            _ => {}
        }
    }

    pub fn send_request(sender: &mut Outbound, max_datagram_bytes: usize, destination: SocketAddr, request: Request) {
        Transmission::new(destination, request.id, &Message::Request(request)).send_chunks(sender, max_datagram_bytes);
    }

    /// Returns whether there is a cached response to the request `id` of `destination`.
    pub fn resend_response(
        &self,
        sender: &mut Outbound,
        max_datagram_bytes: usize,
        destination: SocketAddr,
        id: u64,
    ) -> bool {
        let response = self.responses.iter().find(|each| (each.destination, each.message_id) == (destination, !id));
        response.inspect(|response| response.send_chunks(sender, max_datagram_bytes)).is_some()
    }

    pub fn send_response(
        &mut self,
        sender: &mut Outbound,
        max_datagram_bytes: usize,
        destination: SocketAddr,
        response: Response,
    ) {
        let transmission = Transmission::new(destination, !response.id, &Message::Response(response));
        transmission.send_chunks(sender, max_datagram_bytes);
        self.responses.truncate(MAX_CACHED_RESPONSE_COUNT - 1);
        self.responses.push_front(transmission);
    }
}
