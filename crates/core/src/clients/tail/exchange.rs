//! Merges a daemon's [`TailLog`] with those of the other survivors, from the ring's silence until after the notices.
//!
//! A daemon asks those whose addresses it has, in turn. Each of them refers it to the last daemons that have asked, even
//! after a restart, so any two non-voters meet through a host. Only the asking daemon keeps state for a transfer.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use super::log::{TailLog, can_supply};
use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::tail_exchange::{LogReply, LogRequest};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The configured peers that a daemon asks in each round.
const PEERS_PER_ROUND: usize = 16;
/// The limit of the referrals in a reply, and of those that a daemon follows in each round.
const MAX_REFERRAL_COUNT: usize = 8;
const MAX_PAGE_BYTES: usize = 8 << 10;

pub(crate) struct LogExchange {
    pub generation: u64,
    pub log: TailLog,
    /// The daemons with a known address. `None` if the generation's protocol version has no exchange.
    peers: Option<Vec<SocketAddr>>,
    /// Where the rounds continue in `peers`.
    peer_index: usize,
    referrals: Vec<SocketAddr>,
    round_at: Time,
    /// The daemon that has sent the last page in this round, and when to ask it again.
    supplier: Option<(SocketAddr, Time)>,
    /// When the exchange began, or a page last extended `log`.
    pub progress_at: Time,
}

/// The generations and addresses of the last daemons that have sent a request, latest first.
#[derive(Default)]
pub(super) struct RecentRequesters(VecDeque<(u64, SocketAddr)>);

impl RecentRequesters {
    /// Records `source`, and returns the others that have asked about `generation`.
    pub fn record_request(&mut self, generation: u64, source: SocketAddr) -> Vec<SocketAddr> {
        self.0.retain(|&(_, address)| address != source);
        self.0.truncate(MAX_REFERRAL_COUNT);
        let referrals = self.0.iter().filter(|each| each.0 == generation).map(|&(_, address)| address).collect();
        self.0.push_front((generation, source));
        referrals
    }
}

fn get_round_interval(context: &Context) -> Duration {
    context.get_duration(Timeouts::TAIL_EXCHANGE_INTERVAL).min(context.get_absence_limit() / 16)
}

impl LogExchange {
    pub fn new(now: Time, generation: u64, log: TailLog, peers: Option<Vec<SocketAddr>>) -> Self {
        let (round_at, progress_at) = (Time(0), now);
        Self { generation, log, peers, peer_index: 0, referrals: Vec::new(), round_at, supplier: None, progress_at }
    }

    pub fn is_enabled(&self) -> bool {
        self.peers.is_some()
    }

    /// Continues with `log`, which has a later state of this daemon's stream.
    pub fn rebase_log(&mut self, mut log: TailLog) {
        log.merge_log(&self.log);
        self.log = log;
    }

    fn add_referral(&mut self, address: SocketAddr) {
        if !self.referrals.contains(&address) {
            self.referrals.truncate(MAX_REFERRAL_COUNT - 1);
            self.referrals.insert(0, address);
        }
    }

    pub(super) fn answer_request(&mut self, source: SocketAddr, request: &LogRequest, reply: &mut LogReply) {
        self.log.merge_summary(&request.summary);
        if can_supply(&request.summary, &self.log.summary) {
            self.add_referral(source);
        }
        reply.summary = Some(self.log.summary);
        reply.page = self.log.read_page(&request.summary, request.partial_payload, MAX_PAGE_BYTES);
    }

    pub(super) fn handle_reply(&mut self, context: &mut Context, source: SocketAddr, reply: LogReply) {
        reply.referrals.into_iter().for_each(|address| self.add_referral(address));
        let Some(summary) = reply.summary else { return };
        self.log.merge_summary(&summary);
        if reply.page.is_some_and(|page| self.log.apply_page(&summary, page)) {
            self.supplier = can_supply(&summary, &self.log.summary).then_some((source, context.now));
            self.progress_at = context.now;
        }
    }

    pub(super) fn is_round_due(&self, now: Time) -> bool {
        self.round_at <= now
    }

    /// Returns whether `log` has all of the cut, or has stopped growing. Without a known cut, there may be no other survivor,
    /// so the timeout is one round for the peers and one for their referrals.
    pub(super) fn check_completion(&self, context: &mut Context) -> bool {
        let has_cut = self.log.summary.cut.is_some();
        let timeout = if has_cut { context.get_recovery_delay() } else { 2 * get_round_interval(context) };
        !self.is_enabled()
            || self.log.find_deliverable_cut().is_some()
            || context.check_deadline(self.progress_at + timeout)
    }

    pub(super) fn poll_requests(&mut self, context: &mut Context) {
        let is_new_round = context.check_interval(&mut self.round_at, get_round_interval(context));
        let Some(peers) = &self.peers else { return };
        let mut destinations = Vec::new();
        if let Some((supplier, request_at)) = &mut self.supplier
            && (context.check_interval(request_at, context.get_max_retry_interval()) || is_new_round)
        {
            destinations.push(*supplier);
        }
        if is_new_round {
            self.supplier = None;
            destinations.append(&mut self.referrals);
            for _ in 0..peers.len().min(PEERS_PER_ROUND) {
                destinations.push(peers[self.peer_index]);
                self.peer_index = (self.peer_index + 1) % peers.len();
            }
            destinations.sort_unstable();
            destinations.dedup();
        }
        let (generation, partial_payload) = (self.generation, self.log.get_partial_payload());
        let request = LogRequest { generation, summary: self.log.summary, partial_payload };
        context.broadcast_control(&destinations, &Control::LogRequest(request));
    }
}
