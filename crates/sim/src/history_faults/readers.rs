//! The clients of a history run: one dominant origin, resuming readers, and connections that replay once.

use fastrand::Rng;
use ordercast_core::Time;
use ordercast_core::status::State;
use ordercast_wire::cursor::Cursor;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use super::STEP_INTERVAL;
use crate::random::{draw_chance, draw_log_uniform, draw_weighted};
use crate::subscriber_frames::ReadPace;
use crate::subscribers::{COMMON_PREFIX, Subscriber, TargetChoice};
use crate::{Cluster, ConnectionIndex, HostIndex};

/// The indexes of the dominant origin's group, of the one that readers join and leave, and of the one that probes read.
const DOMINANT_GROUP: usize = 0;
const CHANGING_GROUP: usize = 1;
const PROBE_GROUP: usize = 2;
/// What a message adds to its payload in the history, and in a frame.
const MESSAGE_OVERHEAD_BYTES: usize = 50;
/// A responder sends one message for this many that it receives, and stops reading with this many unconfirmed.
const MESSAGES_PER_RESPONSE: usize = 8;
const SEND_WINDOW_COUNT: usize = 16;

/// The rates are scaled.
#[derive(Debug)]
pub(super) struct Load {
    pub reader_count: usize,
    pub group_count: usize,
    pub dominant_bytes_per_second: u64,
    pub total_bytes_per_second: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Behavior {
    Passive,
    Responding,
    ChangingMembership,
}

struct Reader {
    subscriber: Subscriber,
    behavior: Behavior,
    /// It makes no connection before this time.
    return_at: Time,
    /// Whether its last request for [`CHANGING_GROUP`] is a join, and the connection that has made or repeated that.
    membership_request: (bool, Option<ConnectionIndex>),
    /// The id of the connection that has first made a leave without an answer so far.
    leaving_id: Option<u64>,
}

pub(super) struct Readers {
    /// Set to end the sends and the changes of memberships.
    pub is_draining: bool,
    load: Load,
    groups: Vec<String>,
    readers: Vec<Reader>,
    origin_host: HostIndex,
    origin: Option<ConnectionIndex>,
    /// The bytes that the origin is ahead of its rate.
    origin_excess_bytes: f64,
    /// Each closes once it is live.
    probes: Vec<ConnectionIndex>,
    receive_limit_bytes: usize,
    rng: Rng,
}

/// Returns `None` unless the host's daemon is active.
fn connect_if_active(cluster: &mut Cluster, host: HostIndex, name: &str, is_slow: bool) -> Option<ConnectionIndex> {
    cluster.get_node(host).filter(|node| node.get_state() == State::Active && node.can_bind_connections())?;
    let name = format!("{name}{}", cluster.clients.connections.len());
    cluster.is_serving(host).then(|| cluster.connect_with_options(host, &name, true, is_slow).ok())?
}

fn is_usable(cluster: &Cluster, index: ConnectionIndex) -> bool {
    cluster.is_open(index) && cluster.is_serving(cluster.clients.connections[index].host)
}

impl Readers {
    pub fn new(load: Load, cluster: &Cluster, mut rng: Rng) -> Self {
        let (host_count, budget_bytes) = (cluster.hosts.len(), cluster.parameters.receive_budget_bytes);
        let receive_limit_bytes =
            cluster.parameters.tuning.scale_size(8 << 20).min(budget_bytes.unwrap_or(usize::MAX) / 16);
        let create_reader = |index| {
            let behavior = draw_weighted(
                &mut rng,
                &[(5, Behavior::Passive), (2, Behavior::Responding), (2, Behavior::ChangingMembership)],
            );
            let targets = match rng.u8(..8) {
                _ if behavior == Behavior::ChangingMembership => vec![TargetChoice::Group(DOMINANT_GROUP)],
                0 | 1 => vec![TargetChoice::Prefix(COMMON_PREFIX)],
                2 => (rng.usize(..=1)..load.group_count).map(TargetChoice::Group).collect(),
                _ => [DOMINANT_GROUP, rng.usize(..load.group_count)].map(TargetChoice::Group).into(),
            };
            let is_fast = draw_chance(&mut rng, 0.85);
            let percent = if is_fast { draw_log_uniform(&mut rng, 300, 5000) } else { rng.u64(30..200) };
            let pace = ReadPace {
                receive_limit_bytes,
                bytes_per_second: load.total_bytes_per_second * percent / 100,
                is_fast,
            };
            let host = rng.usize(..host_count);
            let subscriber = Subscriber::new(format!("reader{index}"), true, host, targets, Some(pace));
            Reader { subscriber, behavior, return_at: Time(0), membership_request: (false, None), leaving_id: None }
        };
        Self {
            is_draining: false,
            groups: (0..load.group_count).map(|index| format!("g{index}")).collect(),
            readers: (0..load.reader_count).map(create_reader).collect(),
            origin_host: rng.usize(..host_count),
            origin: None,
            origin_excess_bytes: 0.0,
            probes: Vec::new(),
            receive_limit_bytes,
            load,
            rng,
        }
    }

    pub fn get_origin_cursor(&self, cluster: &Cluster) -> Option<Cursor> {
        cluster.get_cursor(self.origin.filter(|&index| cluster.is_open(index))?)
    }

    /// Closes the connection of each reader with the probability `share`.
    pub fn disconnect_readers(&mut self, cluster: &mut Cluster, share: f64, return_at: Time) {
        for reader in self.readers.iter_mut().filter(|_| draw_chance(&mut self.rng, share)) {
            reader.return_at = return_at;
            if let Some(index) = reader.subscriber.get_connection().filter(|&index| is_usable(cluster, index)) {
                cluster.close_connection(index);
            }
        }
    }

    fn subscribe_once(
        &self,
        cluster: &mut Cluster,
        index: ConnectionIndex,
        start: Start,
        (group, pace): (usize, ReadPace),
    ) {
        cluster.clients.connections[index].subscriber.set_read_pace(pace);
        let targets = vec![Target::Group(&self.groups[group])];
        cluster.request_subscription(index, &SubscriptionRequest::Subscribe { start, targets });
    }

    pub fn start_probe(&mut self, cluster: &mut Cluster, host: HostIndex, start: Start) {
        if let Some(index) = connect_if_active(cluster, host, "replay", true) {
            let pace =
                ReadPace { receive_limit_bytes: self.receive_limit_bytes, bytes_per_second: 1 << 30, is_fast: true };
            self.subscribe_once(cluster, index, start, (PROBE_GROUP, pace));
            self.probes.push(index);
        }
    }

    pub fn start_stalled_client(&mut self, cluster: &mut Cluster, host: HostIndex) {
        if let Some(index) = connect_if_active(cluster, host, "stalled", true) {
            let pace = ReadPace { receive_limit_bytes: usize::MAX, bytes_per_second: 100, is_fast: false };
            self.subscribe_once(cluster, index, Start::Now, (DOMINANT_GROUP, pace));
        }
    }

    /// Whether no reader awaits its registration or its outcome, or has requests to repeat.
    pub fn are_ready(&self, cluster: &Cluster) -> bool {
        self.readers.iter().all(|reader| reader.subscriber.is_ready() && cluster.now >= reader.return_at)
    }

    /// Whether every probe and every fast reader has finished its replay.
    pub fn have_caught_up(&self, cluster: &Cluster) -> bool {
        let is_live = |index| cluster.is_open(index) && cluster.get_replay_end(index).is_some();
        let mut fast_readers =
            self.readers.iter().filter(|reader| reader.subscriber.pace.is_some_and(|pace| pace.is_fast));
        self.probes.is_empty() && fast_readers.all(|reader| reader.subscriber.get_connection().is_some_and(is_live))
    }

    /// Follows each [`STEP_INTERVAL`].
    pub fn run_step(&mut self, cluster: &mut Cluster) {
        for host in 0..cluster.hosts.len() {
            if cluster.is_serving(host) {
                cluster.enforce_receive_limits(host, STEP_INTERVAL);
            }
        }
        self.probes.retain(|&index| {
            if is_usable(cluster, index) && cluster.get_replay_end(index).is_some() {
                cluster.close_connection(index);
            }
            cluster.is_open(index)
        });
        for reader in &mut self.readers {
            reader.poll_connection(cluster, &mut self.rng, &self.groups);
            let connection = reader.subscriber.get_connection().filter(|&index| is_usable(cluster, index));
            match (connection.filter(|_| reader.subscriber.is_ready() && !self.is_draining), reader.behavior) {
                (Some(index), Behavior::Responding) => send_responses(cluster, index),
                (Some(index), Behavior::ChangingMembership) => {
                    reader.change_membership(cluster, &mut self.rng, index, &self.groups[CHANGING_GROUP])
                }
                _ => {}
            }
        }
        self.send_dominant_messages(cluster);
    }

    fn send_dominant_messages(&mut self, cluster: &mut Cluster) {
        let group = self.groups[DOMINANT_GROUP].as_str();
        if self.origin.is_none_or(|index| !cluster.is_open(index)) {
            self.origin = connect_if_active(cluster, self.origin_host, "origin", false);
            self.origin.inspect(|&index| cluster.join_group(index, group));
        }
        let Some(index) = self.origin.filter(|&index| is_usable(cluster, index)) else { return };
        self.origin_excess_bytes -= self.load.dominant_bytes_per_second as f64 * STEP_INTERVAL.as_secs_f64();
        while self.origin_excess_bytes < 0.0 {
            let byte_count = self.rng.usize(100..600);
            cluster.send_message(index, Service::Agreed, &[group], byte_count);
            self.origin_excess_bytes += (byte_count + MESSAGE_OVERHEAD_BYTES) as f64;
        }
    }
}

fn send_responses(cluster: &mut Cluster, index: ConnectionIndex) {
    let (now, is_blocked) = (cluster.now, cluster.get_unconfirmed_count(index) >= SEND_WINDOW_COUNT);
    let state = &mut cluster.clients.connections[index].subscriber;
    if is_blocked && state.read_at > now {
        (state.read_at, state.was_blocked) = (state.read_at + STEP_INTERVAL, true);
    }
    while cluster.get_unconfirmed_count(index) < SEND_WINDOW_COUNT
        && let state = &mut cluster.clients.connections[index].subscriber
        && let Some(remaining_count) = state.unanswered_count.checked_sub(MESSAGES_PER_RESPONSE)
    {
        state.unanswered_count = remaining_count;
        cluster.send_message(index, Service::Agreed, &["responses"], 8);
    }
}

impl Reader {
    /// Like a library, it replays the groups of which it was a member at its cursor.
    fn poll_connection(&mut self, cluster: &mut Cluster, rng: &mut Rng, groups: &[String]) {
        let (group, target) = (&groups[CHANGING_GROUP], TargetChoice::Group(CHANGING_GROUP));
        if self.behavior == Behavior::ChangingMembership
            && let Some(index) = self.subscriber.get_connection()
            && let Some(&is_member) = cluster.clients.connections[index].subscriber.memberships.get(group)
        {
            self.subscriber.targets.retain(|other| *other != target);
            self.subscriber.targets.extend(is_member.then_some(target));
            self.leaving_id = self.leaving_id.filter(|_| is_member);
            self.subscriber.unanswered_leave.take_if(|_| !is_member);
        }
        if cluster.now >= self.return_at {
            self.subscriber.poll_connection(cluster, rng, groups);
        }
        if let Some(index) = self.subscriber.get_connection() {
            cluster.clients.connections[index].subscriber.pending_leave = self.leaving_id.map(|id| (id, group.clone()));
        }
    }

    /// Makes about two requests in each second, and repeats one that an earlier connection has left unanswered.
    fn change_membership(&mut self, cluster: &mut Cluster, rng: &mut Rng, index: ConnectionIndex, group: &str) {
        let is_member = self.subscriber.targets.contains(&TargetChoice::Group(CHANGING_GROUP));
        let (is_join, requester) = self.membership_request;
        let is_due = if is_join == is_member { draw_chance(rng, 0.02) } else { requester != Some(index) };
        if is_due && cluster.can_change_membership(index) {
            self.membership_request = (!is_member, Some(index));
            if is_member {
                let connection_id = *self.leaving_id.get_or_insert(cluster.clients.connections[index].connection_id);
                let new_leave = (CHANGING_GROUP, connection_id.rotate_left(32) ^ cluster.now.0);
                let (_, leave_id) = *self.subscriber.unanswered_leave.get_or_insert(new_leave);
                cluster.leave_target(index, Target::Group(group), leave_id);
            } else {
                cluster.join_group(index, group);
            }
        }
    }
}
