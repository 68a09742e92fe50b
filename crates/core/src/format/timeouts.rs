//! Every duration that scales with `suspicion_timeout`, and the relations between them.
//!
//! Each entry states its value at the default `suspicion_timeout` of 100 ms. The setting can change at run time, so call
//! [`Context::get_duration`](crate::transport::context::Context::get_duration) at each use, and do not store the result.

use std::time::Duration;

/// The backoff before a resumption doubles with each failure up to this one.
pub(crate) const MAX_BACKOFF_FAILURE_COUNT: u32 = 5;
const DEFAULT_SUSPICION_TIMEOUT_US: u64 = 100_000;

/// A multiple of `suspicion_timeout`.
#[derive(Clone, Copy)]
pub(crate) struct Timeout {
    default_us: u64,
}

impl Timeout {
    const fn from_micros(default_us: u64) -> Self {
        Self { default_us }
    }

    const fn from_millis(default_ms: u64) -> Self {
        Self::from_micros(1000 * default_ms)
    }

    #[inline]
    pub fn scale_to(self, suspicion_timeout: Duration) -> Duration {
        Duration::from_nanos(
            (suspicion_timeout.as_nanos() as u64).saturating_mul(self.default_us) / DEFAULT_SUSPICION_TIMEOUT_US,
        )
    }
}

/// The table.
pub(crate) struct Timeouts;

/// Silence.
impl Timeouts {
    /// The least silence after which a daemon is suspended, or the ring reforms.
    pub const MIN_SILENCE_LIMIT: Timeout = Timeout::from_millis(100);
    /// The highest value to which slow answers of the other daemons raise that limit.
    pub const MAX_SILENCE_LIMIT: Timeout = Timeout::from_millis(800);
    /// What one daemon's peak delay can add to the mean from which that limit derives.
    pub const MAX_PEAK_DELAY: Timeout = Timeout::from_millis(200);
    /// A daemon that returns from a shorter silence has a higher limit, up to this, for the lifetime below.
    pub const MAX_STALL: Timeout = Timeout::from_millis(400);
    pub const STALL_LIFETIME: Timeout = Timeout::from_millis(60_000);
    /// A ring member's stall above this raises the limit of all members, for the lifetime below.
    pub const MIN_MEMBER_STALL: Timeout = Timeout::from_millis(33);
    pub const MEMBER_STALL_LIFETIME: Timeout = Timeout::from_millis(3000);
    /// The least limit on a path that is younger than [`Self::NEW_PATH_AGE`].
    pub const NEW_PATH_SILENCE_LIMIT: Timeout = Timeout::from_millis(250);
    pub const NEW_PATH_AGE: Timeout = Timeout::from_millis(600);
    /// The silence of a leaf after which its upstream sends heartbeats. They are nearly the whole cost of an idle cluster.
    pub const IDLE_HEARTBEAT_DELAY: Timeout = Timeout::from_millis(75);
    /// The part of an idle leaf's silence that does not count.
    pub const IDLE_SILENCE: Timeout = Timeout::from_millis(50);
    /// How long a follower leaves data unanswered before its feeder sends heartbeats.
    pub const FEED_HEARTBEAT_DELAY: Timeout = Timeout::from_millis(33);
    /// The silence after which a follower's leaves and feeds move, unless its suspension is due within the lead.
    pub const RELIEF_SILENCE: Timeout = Timeout::from_millis(60);
    pub const MIN_RELIEF_LEAD: Timeout = Timeout::from_millis(50);
    /// How long bursts can go on after a busy ring or a late acknowledgement, and after the token last listed a learner.
    pub const BACKLOG_BURSTS: Timeout = Timeout::from_millis(3000);
    pub const LEARNER_BURSTS: Timeout = Timeout::from_millis(200);
    /// The upper limit of every retransmission timeout.
    pub const MAX_RETRY_INTERVAL: Timeout = Timeout::from_millis(20);
    /// Between the heartbeats to a daemon whose answer is overdue.
    pub const HEARTBEAT_INTERVAL: Timeout = Timeout::from_millis(10);
    /// A longer delay of this process's own event loop counts as a pause, which no timer includes.
    pub const MAX_POLL_DELAY: Timeout = Timeout::from_millis(10);
}

/// Late leaves, and changes of a daemon's state.
impl Timeouts {
    /// A daemon gets offers of safe payloads if its acknowledgements are this much older than those of most others.
    pub const SAFE_OFFER_DELAY: Timeout = Timeout::from_millis(10);
    /// The least time between two offers to one daemon.
    pub const SAFE_OFFER_INTERVAL: Timeout = Timeout::from_millis(5);
    /// A leaf is late by this much more than twice the others' delay, and the length of its path.
    pub const LATE_MARGIN: Timeout = Timeout::from_millis(25);
    /// That margin for a leaf that has just lost data.
    pub const LOSSY_LATE_MARGIN: Timeout = Timeout::from_millis(5);
    /// The others' peak delay beyond the round trip and this is *jitter*, which raises a leaf's limits by up to the margin.
    pub const USUAL_PEAK_DELAY: Timeout = Timeout::from_millis(7);
    pub const MAX_JITTER_MARGIN: Timeout = Timeout::from_millis(120);
    /// A longer path makes a leaf late too, once that has failed.
    pub const MAX_PATH_DELAY: Timeout = Timeout::from_millis(40);
    /// A leaf that is late for this period is suspended. Only an interruption above the gap ends a period.
    pub const LATE_PERIOD: Timeout = Timeout::from_millis(600);
    pub const MAX_LATE_GAP: Timeout = Timeout::from_millis(150);
    /// How long a lag of many daemons explains that of one.
    pub const CLUSTER_LAG_LIFETIME: Timeout = Timeout::from_millis(1000);
    /// It doubles with each failure.
    pub const MIN_RESUMPTION_BACKOFF: Timeout = Timeout::from_millis(20);
    /// How long the leader holds a change for others that are imminent.
    pub const MAX_CHANGE_HOLD: Timeout = Timeout::from_millis(50);
    pub const MAX_RESUMPTION_HOLD: Timeout = Timeout::from_millis(300);
}

/// Backpressure and feeds.
impl Timeouts {
    /// The lag of a daemon that keeps up.
    pub const NORMAL_LAG: Timeout = Timeout::from_millis(50);
    /// The growing lag at which a daemon disconnects the prefix subscribers that cause it, and the interval of its samples.
    pub const MAX_PREFIX_LAG: Timeout = Timeout::from_millis(200);
    pub const LAG_SAMPLE_INTERVAL: Timeout = Timeout::from_millis(100);
    /// How long the copies for dense prefixes can keep a daemon behind, before it disconnects their subscribers.
    pub const MAX_PREFIX_BACKLOG_TIME: Timeout = Timeout::from_millis(1000);
    /// A daemon that is busy with its clients slows the senders by its lag beyond this.
    pub const MAX_BACKLOG_LAG: Timeout = Timeout::from_millis(100);
    /// The unit of a `QueueDelay`.
    pub const QUEUE_DELAY_UNIT: Timeout = Timeout::from_millis(2);
    /// The queueing delay that the intakes keep in an overload. It must stay far below the lags that cost a role.
    pub const TARGET_QUEUE_DELAY: Timeout = Timeout::from_millis(75);
    /// The time constant with which an intake's unused window returns to its base size.
    pub const WINDOW_LIFETIME: Timeout = Timeout::from_millis(1000);
    /// The least lag at which a follower is demoted.
    pub const MAX_FOLLOWER_LAG: Timeout = Timeout::from_millis(500);
    /// A follower is late if its acknowledgements queue for this much longer than twice the median, for the period below.
    pub const LATE_FOLLOWER_MARGIN: Timeout = Timeout::from_millis(25);
    pub const LATE_FOLLOWER_PERIOD: Timeout = Timeout::from_millis(40);
    /// How long a daemon that has moved can delay a demotion, and excuse a queue of its upstream.
    pub const MAX_CATCH_UP: Timeout = Timeout::from_millis(600);
    /// Between a feeder's statuses, while the token moves and otherwise.
    pub const STATUS_INTERVAL: Timeout = Timeout::from_millis(10);
    pub const IDLE_STATUS_INTERVAL: Timeout = Timeout::from_millis(50);
    /// Between a ring member's entries that no client waits for.
    pub const UNAWAITED_INTERVAL: Timeout = Timeout::from_millis(50);
    /// How long all rounds are urgent after a client has waited for one. Otherwise one is in that time.
    pub const ROUND_DEMAND_LIFETIME: Timeout = Timeout::from_millis(500);
}

/// The ring.
impl Timeouts {
    /// A gap between two visits of this plus three rotations is a stall, which the detector clock omits.
    pub const MIN_RING_STALL: Timeout = Timeout::from_millis(50);
    /// How long the leader keeps an idle token.
    pub const IDLE_HOLD: Timeout = Timeout::from_millis(25);
    /// How long a member that is far from the token may leave its inputs unread.
    pub const MAX_INPUT_DEFERRAL: Timeout = Timeout::from_millis(20);
    /// A member whose token waits longer than this behind its entries sends fewer. Below half of it, it sends more.
    pub const QUEUED_TOKEN: Timeout = Timeout::from_millis(20);
    /// A member that has left the token unacknowledged for this long is reported in a reformation.
    pub const SUCCESSOR_SILENCE: Timeout = Timeout::from_millis(50);
    /// After a token timeout, the time for the promise of a member that is not known to be silent.
    pub const PROMISE_WAIT: Timeout = Timeout::from_millis(40);
}

/// Slow replicas.
impl Timeouts {
    pub const PING_INTERVAL: Timeout = Timeout::from_millis(10);
    pub const IDLE_PING_INTERVAL: Timeout = Timeout::from_millis(500);
    /// A ping counts as lost while it has had no reply for this much longer than the shortest round trip.
    pub const PING_TIMEOUT: Timeout = Timeout::from_millis(60);
    /// The mean delay of pings that each role tolerates among replicas that are not late at all.
    pub const FOLLOWER_LATENESS: Timeout = Timeout::from_millis(2);
    pub const MEMBER_LATENESS: Timeout = Timeout::from_millis(5);
    /// How long a member must be late if its score is below twice the threshold.
    pub const MARGINAL_LATENESS_DURATION: Timeout = Timeout::from_millis(2000);
    pub const LATENESS_REPORT_INTERVAL: Timeout = Timeout::from_millis(100);
    /// What a replica with an unusual load tolerates instead, once that load is longer than a burst.
    pub const LOADED_LATENESS: Timeout = Timeout::from_millis(25);
    pub const MAX_LOAD_BURST: Timeout = Timeout::from_millis(2000);
    /// The time that a replica's samples span under load.
    pub const PING_WINDOW: Timeout = Timeout::from_millis(700);
    /// While the token is this late, a member pings even without traffic.
    pub const LATE_TOKEN: Timeout = Timeout::from_millis(35);
    /// A promise states which part of the pings in the first period was late by the second.
    pub const RECENT_PING_PERIOD: Timeout = Timeout::from_millis(150);
    pub const LATE_PING: Timeout = Timeout::from_millis(20);
    /// How long a slow member stays for its replacement, if the ring can do without it.
    pub const REPLACEMENT_WAIT: Timeout = Timeout::from_millis(400);
    /// The first wait of a daemon that has lost its role.
    pub const MIN_PROMOTION_BACKOFF: Timeout = Timeout::from_millis(500);
}

/// The quorum lease.
impl Timeouts {
    pub const BASE_LEASE: Timeout = Timeout::from_millis(1200);
    /// The addition for every 8 ring members.
    pub const LEASE_STEP: Timeout = Timeout::from_millis(100);
    /// The lease of a ring that could run without the hosts of another generation's list.
    pub const REDUCED_LEASE: Timeout = Timeout::from_millis(400);
    pub const LEASE_ROUND_INTERVAL: Timeout = Timeout::from_millis(50);
    /// At the end of the wait after an admission, the daemon's echoes of older rounds than this are discarded.
    pub const MAX_FIRST_ECHO_AGE: Timeout = Timeout::from_millis(125);
}

/// A daemon's contact with its generation.
impl Timeouts {
    pub const JOIN_INTERVAL: Timeout = Timeout::from_millis(50);
    /// After each such period without its admission, a non-voter lengthens the intervals of its probes and joins.
    pub const NON_VOTER_BACKOFF_STEP: Timeout = Timeout::from_millis(200);
    /// After this silence of its contact, a joining daemon probes other hosts, and an admitted one refers nobody.
    pub const CONTACT_SILENCE: Timeout = Timeout::from_millis(100);
    /// How long a daemon that a founder admits submits nothing, unless the ring grows.
    pub const FOUNDING_HOLD: Timeout = Timeout::from_millis(150);
    /// How long an incarnation waits for its first quorum.
    pub const FIRST_QUORUM_WAIT: Timeout = Timeout::from_millis(3000);
    /// The range of the time for which a generation that is being founded may admit nobody.
    pub const MIN_GROWTH_WAIT: Timeout = Timeout::from_millis(200);
    pub const MAX_GROWTH_WAIT: Timeout = Timeout::from_millis(1000);
    /// After this silence of its upstream, or a gap of this age in its stream, a leaf asks for another upstream.
    pub const UPSTREAM_SILENCE: Timeout = Timeout::from_millis(200);
    pub const MAX_STREAM_GAP_AGE: Timeout = Timeout::from_millis(500);
    pub const REATTACHMENT_REQUEST_INTERVAL: Timeout = Timeout::from_millis(100);
    /// Replaces a shorter `removal_timeout`, within which a healthy leaf could not leave a faulty upstream.
    pub const MIN_ABSENCE_LIMIT: Timeout = Timeout::from_millis(500);
    /// After this silence of its upstream, a daemon asks other replicas for its last committed items, at this interval.
    pub const ITEM_RECOVERY_DELAY: Timeout = Timeout::from_millis(1000);
    pub const ITEM_RECOVERY_INTERVAL: Timeout = Timeout::from_millis(100);
    /// Between the rounds in which such a daemon compares its last safe messages with those of the others.
    pub const TAIL_EXCHANGE_INTERVAL: Timeout = Timeout::from_millis(200);
    /// How long a generation collects votes on the previous one's tail. The survivors' timeouts differ by less.
    pub const TAIL_VOTE_WAIT: Timeout = Timeout::from_millis(1000);
    /// How long a notice waits for that generation, and how much longer for its cut.
    pub const TAIL_WAIT: Timeout = Timeout::from_millis(3000);
    /// While its oldest request has this age, a leaf reads new requests only once per interval.
    pub const REQUEST_BACKLOG_AGE: Timeout = Timeout::from_millis(25);
    pub const REQUEST_BACKLOG_READ_INTERVAL: Timeout = Timeout::from_millis(10);
    /// While its oldest request is older, a daemon lowers its send buffer limit. See `journal/bursts.md`.
    pub const MAX_BACKLOG_AGE: Timeout = Timeout::from_millis(5000);
}

/// Payloads outside the log.
impl Timeouts {
    /// How long a push may take, and how long a replica that has been asked for a payload may be silent. With a shorter
    /// delay, fetches would duplicate the pushes of every busy link. See `journal/replicas.md`.
    pub const FETCH_DELAY: Timeout = Timeout::from_millis(25);
    /// After this wait for a payload, a daemon that was suspended for another reason counts for quorum again.
    pub const SUSPENDED_PAYLOAD_WAIT: Timeout = Timeout::from_millis(50);
}

/// Channels.
impl Timeouts {
    /// A round trip that exceeds the shortest by this shows a queue.
    pub const QUEUEING_DELAY: Timeout = Timeout::from_millis(10);
    /// A stream's window covers a leaf's stall of this period, for the lifetime below after a prompt acknowledgement.
    pub const STALL_WINDOW_PERIOD: Timeout = Timeout::from_millis(200);
    pub const STALL_WINDOW_LIFETIME: Timeout = Timeout::from_millis(1000);
    /// So does a request for missing data that is this late.
    pub const QUEUED_REQUEST_DELAY: Timeout = Timeout::from_millis(25);
    /// Between the probes of one of many senders to a peer that does not answer.
    pub const MAX_PROBE_INTERVAL: Timeout = Timeout::from_millis(500);
    /// A queue probe that is this late limits all retransmissions of its daemon to the least window.
    pub const LONG_QUEUE_DELAY: Timeout = Timeout::from_millis(200);
    /// One that is less late than this enlarges the window. It ends once no probe has renewed it for its lifetime.
    pub const SHORT_QUEUE_DELAY: Timeout = Timeout::from_millis(20);
    pub const RETRANSMISSION_WINDOW_LIFETIME: Timeout = Timeout::from_millis(5000);
    /// How long a stream treats its link as slow after the last sign of that.
    pub const SLOW_LINK_LIFETIME: Timeout = Timeout::from_millis(5000);
    /// How often its receiver tells the sender of such signs.
    pub const SLOW_LINK_REPORT_INTERVAL: Timeout = Timeout::from_millis(500);
}

/// Streams and delivery.
impl Timeouts {
    /// How long an item or a pushed payload may wait for its batch.
    pub const MAX_BATCH_DELAY: Timeout = Timeout::from_micros(16_666);
    /// How long an upstream counts as a sender to dense groups.
    pub const DENSE_ACTIVITY_LIFETIME: Timeout = Timeout::from_millis(100);
    /// A daemon with an older undelivered item reports that it is behind.
    pub const MAX_DELIVERY_BACKLOG_AGE: Timeout = Timeout::from_millis(5);
    /// How long a message that fills its group's window keeps that after it is ordered. Its recipients report in that
    /// time that they are behind.
    pub const EXCLUSIVE_WINDOW_HOLD: Timeout = Timeout::from_millis(10);
    pub const COPY_BACKLOG_POLL_INTERVAL: Timeout = Timeout::from_micros(500);
    /// Between the checkpoints at which replicas compare their state.
    pub const DIGEST_INTERVAL: Timeout = Timeout::from_millis(50);
}

/// Payloads.
impl Timeouts {
    /// How long a batch without a position counts toward the intake's window.
    pub const UNORDERED_BATCH_LIFETIME: Timeout = Timeout::from_millis(300);
    /// How long a late backup is the last choice.
    pub const BACKUP_AVOIDANCE: Timeout = Timeout::from_millis(300);
    /// How long a batch waits for its first answer before it bypasses its backups.
    pub const FIRST_BACKUP_WAIT: Timeout = Timeout::from_millis(100);
    /// From the loss of a holder until the search for the payloads that need another.
    pub const HOLDER_SCAN_DELAY: Timeout = Timeout::from_millis(200);
    pub const PAYLOAD_SWEEP_INTERVAL: Timeout = Timeout::from_millis(50);
    /// Between the passes in which an origin frees its copies, with and without a large growth of those.
    pub const MIN_RELEASE_INTERVAL: Timeout = Timeout::from_millis(20);
    pub const MAX_RELEASE_INTERVAL: Timeout = Timeout::from_millis(1000);
    /// Between the repetitions of a request about those copies.
    pub const ORIGIN_RETRY_INTERVAL: Timeout = Timeout::from_millis(100);
}

/// Reformation.
impl Timeouts {
    /// The least range over which the members' token timeouts are spread.
    pub const COORDINATOR_SPREAD: Timeout = Timeout::from_millis(10);
    pub const MIN_PHASE_TIMEOUT: Timeout = Timeout::from_millis(50);
    /// The further time for the answer of a member that was just promoted, or whose link is queueing.
    pub const PROMOTED_MEMBER_CATCH_UP: Timeout = Timeout::from_millis(100);
    pub const MAX_QUEUED_REPLY_DELAY: Timeout = Timeout::from_millis(100);
    /// What each attempt that fails for a long round trip adds to the retry interval, and the limit of that.
    pub const RETRY_MARGIN_STEP: Timeout = Timeout::from_millis(10);
    pub const MAX_RETRY_MARGIN: Timeout = Timeout::from_millis(200);
    /// How long entries must need repair before the ring abandons multicast.
    pub const MULTICAST_FAILURE_PERIOD: Timeout = Timeout::from_millis(200);
    /// The window of a slower rotation shrinks.
    pub const MAX_GROWING_ROTATION: Timeout = Timeout::from_micros(66_666);
}

/// Promotions.
impl Timeouts {
    pub const PLAN_INTERVAL: Timeout = Timeout::from_millis(10);
    /// After a token timeout, so that a snapshot does not compete with the backlog.
    pub const PROMOTION_DELAY: Timeout = Timeout::from_millis(300);
    /// How long the respread of a complete ring waits for new followers. The failure of one domain may stop that ring.
    pub const MAX_RESPREAD_DELAY: Timeout = Timeout::from_millis(3000);
    /// A daemon is promoted only within this time after an answer.
    pub const MAX_PROMOTION_ANSWER_AGE: Timeout = Timeout::from_millis(25);
    /// How long a learner that is ready waits for the others.
    pub const MIN_LEARNER_WAIT: Timeout = Timeout::from_millis(300);
    pub const MAX_LEARNER_LAG: Timeout = Timeout::from_millis(3000);
    /// The supported round trip of 60 ms between ring members, with a margin for the hosts' delays.
    pub const MAX_MEMBER_ROUND_TRIP: Timeout = Timeout::from_millis(65);
    pub const MAX_LEARNER_SILENCE: Timeout = Timeout::from_millis(1000);
    pub const LEARNER_CHECKPOINT_INTERVAL: Timeout = Timeout::from_millis(10);
    /// How much longer a member may stall while a snapshot shares the links.
    pub const TRANSFER_STALL: Timeout = Timeout::from_millis(500);
}

/// Admission and stop.
impl Timeouts {
    pub const DISCOVERY_INTERVAL: Timeout = Timeout::from_millis(25);
    /// After this silence of its upstream, a daemon reports that it cannot order.
    pub const UNAVAILABILITY_SILENCE: Timeout = Timeout::from_millis(500);
    /// Between the announcements that two processes use one address, and how long one counts.
    pub const DUPLICATE_REPORT_INTERVAL: Timeout = Timeout::from_millis(150);
    pub const DUPLICATE_REPORT_LIFETIME: Timeout = Timeout::from_millis(1000);
    pub const ISOLATION_PROBE_INTERVAL: Timeout = Timeout::from_millis(100);
    pub const STOP_REPORT_INTERVAL: Timeout = Timeout::from_millis(20);
    /// The gap between two signals up to which their daemons stop together.
    pub const MAX_SIGNAL_GAP: Timeout = Timeout::from_millis(100);
    /// Likewise, once the running daemons are no quorum.
    pub const MAX_MAJORITY_SIGNAL_GAP: Timeout = Timeout::from_millis(2000);
    /// How long the barrier waits for the report of a signal.
    pub const STOP_REPORT_MARGIN: Timeout = Timeout::from_millis(200);
}

/// The history.
impl Timeouts {
    /// Between the requests of a survey, of which there are three.
    pub const HISTORY_SURVEY_INTERVAL: Timeout = Timeout::from_millis(50);
    /// How long its answers are used for new rounds.
    pub const HISTORY_SURVEY_LIFETIME: Timeout = Timeout::from_millis(2000);
    /// The first timeout of a read, without its round trips.
    pub const HISTORY_READ_TIMEOUT: Timeout = Timeout::from_millis(40);
    /// How long a read waits for a replica to apply its positions.
    pub const HISTORY_APPLY_WAIT: Timeout = Timeout::from_millis(30);
    /// The longest time for which the next round waits until the readers have taken the result of a slow one.
    pub const HISTORY_RESULT_WAIT: Timeout = Timeout::from_millis(400);
    /// How long a range stays incomplete, although every daemon answers, before it counts as lost.
    pub const HISTORY_LOSS_WAIT: Timeout = Timeout::from_millis(1000);
    /// Between the repetitions of an offer, and the silence after which it goes to another daemon.
    pub const HISTORY_OFFER_INTERVAL: Timeout = Timeout::from_millis(50);
    pub const HISTORY_OFFER_TIMEOUT: Timeout = Timeout::from_millis(500);
    /// Between two passes of a former holder's backfill.
    pub const HISTORY_BACKFILL_INTERVAL: Timeout = Timeout::from_millis(200);
    /// From a change of the ring until its members fill the new ones.
    pub const HISTORY_REPAIR_DELAY: Timeout = Timeout::from_millis(500);
}

/// Asserts at compile time that the sum of the timeouts on the left is below the one on the right.
macro_rules! assert_shorter {
    ($($($count:literal *)? $term:ident),+ => $limit:ident) => {
        const _: () = assert!(0 $(+ $($count *)? Timeouts::$term.default_us)+ < Timeouts::$limit.default_us);
    };
}

// Several attempts precede a suspicion.
assert_shorter!(4 * MAX_RETRY_INTERVAL => MIN_SILENCE_LIMIT);
assert_shorter!(8 * HEARTBEAT_INTERVAL => MIN_SILENCE_LIMIT);
assert_shorter!(FEED_HEARTBEAT_DELAY, 6 * HEARTBEAT_INTERVAL => MIN_SILENCE_LIMIT);
assert_shorter!(IDLE_SILENCE => IDLE_HEARTBEAT_DELAY);
assert_shorter!(IDLE_HEARTBEAT_DELAY => MIN_SILENCE_LIMIT);
assert_shorter!(MAX_STALL => LATE_PERIOD);
assert_shorter!(2 * MAX_STALL, 2 * LEASE_ROUND_INTERVAL => BASE_LEASE);
assert_shorter!(MAX_STALL => MAX_FOLLOWER_LAG);
assert_shorter!(NEW_PATH_SILENCE_LIMIT => MAX_SILENCE_LIMIT);
// A stall that is too short for a suspension as silent does not start a late period that the next one completes.
assert_shorter!(2 * NEW_PATH_SILENCE_LIMIT => LATE_PERIOD);
// The longest backoff outlasts a late period, so a leaf resumes on more evidence than it was suspended on.
const _: () = assert!(
    Timeouts::LATE_PERIOD.default_us < Timeouts::MIN_RESUMPTION_BACKOFF.default_us << MAX_BACKOFF_FAILURE_COUNT
);
assert_shorter!(IDLE_HOLD => MIN_RING_STALL);
// Neither an idle ring nor deferred input looks like a failure, or gets a pre-vote granted.
assert_shorter!(IDLE_HOLD, MAX_INPUT_DEFERRAL => SUCCESSOR_SILENCE);
assert_shorter!(SUCCESSOR_SILENCE => MIN_SILENCE_LIMIT);
// An idle ring causes no pings, and a stalled one has enough of them by its reformation.
assert_shorter!(IDLE_HOLD => LATE_TOKEN);
assert_shorter!(LATE_TOKEN, 4 * PING_INTERVAL, LATE_PING => MIN_SILENCE_LIMIT);
// A lease outlasts the longest silence limit, the reformation that follows, and the two rounds that renew it.
assert_shorter!(MAX_SILENCE_LIMIT, 2 * MIN_SILENCE_LIMIT, 2 * LEASE_ROUND_INTERVAL => BASE_LEASE);
assert_shorter!(2 * MIN_SILENCE_LIMIT, 2 * LEASE_ROUND_INTERVAL => REDUCED_LEASE);
assert_shorter!(REDUCED_LEASE => BASE_LEASE);
// A suspended daemon is not moved before its upstream has noticed that it only waits for a payload.
assert_shorter!(SUSPENDED_PAYLOAD_WAIT => MIN_SILENCE_LIMIT);
assert_shorter!(UPSTREAM_SILENCE, 2 * REATTACHMENT_REQUEST_INTERVAL => MIN_ABSENCE_LIMIT);
assert_shorter!(JOIN_INTERVAL => CONTACT_SILENCE);
assert_shorter!(FOUNDING_HOLD => REDUCED_LEASE);
assert_shorter!(MAX_GROWTH_WAIT => FIRST_QUORUM_WAIT);
// No daemon leaves without knowing of the next stop, even after a reformation and the loss of several reports.
assert_shorter!(MIN_SILENCE_LIMIT, 4 * STOP_REPORT_INTERVAL => STOP_REPORT_MARGIN);
assert_shorter!(2 * PLAN_INTERVAL => MAX_PROMOTION_ANSWER_AGE);
// A shared address is never promoted between two reports, each of which also waits for a request of a non-voter's backoff.
assert_shorter!(3 * DUPLICATE_REPORT_INTERVAL => MIN_PROMOTION_BACKOFF);
// A replica refuses a read before that is repeated, and an exiting daemon is found before its segments count as lost.
assert_shorter!(HISTORY_APPLY_WAIT => HISTORY_READ_TIMEOUT);
assert_shorter!(6 * HISTORY_SURVEY_INTERVAL, HISTORY_OFFER_TIMEOUT => HISTORY_LOSS_WAIT);
assert_shorter!(4 * HISTORY_BACKFILL_INTERVAL => HISTORY_LOSS_WAIT);
// Batching alone makes no daemon lag.
assert_shorter!(2 * MAX_BATCH_DELAY => NORMAL_LAG);
