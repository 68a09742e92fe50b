//! Keepalives on the paths that a change of roles, a bypass or a fetch can need at any time. See `journal/keepalives.md`.
//!
//! The first datagram on an idle path can wait for address resolution, a tunnel's handshake or an entry of a flow table.
//! Each replica therefore pings one daemon after another, and the reply covers the opposite direction.

use std::time::Duration;

use crate::Time;
use crate::format::datagram::{Control, Identity};
use crate::format::messages::probes::Ping;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// Between two keepalives to one daemon. Neighbor caches and flow tables expire an entry after about 30 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// Between two keepalives of one replica, so that it opens few paths at once.
const KEEPALIVE_SPACING: Duration = Duration::from_millis(30);
/// In a larger cluster only the replicas get keepalives. Linux starts to evict neighbor entries at this count.
const MAX_DAEMON_COUNT: usize = 512;

/// Belongs to one incarnation.
#[derive(Default)]
pub(super) struct Keepalives {
    /// By slot, the incarnation that has had the last keepalive, and when its next one is due.
    due_times: Vec<(u64, Time)>,
    poll_at: Time,
}

impl Keepalives {
    /// Sends the keepalive that has been due for longest. Of the daemons that have had none, the replicas come first.
    #[inline]
    pub fn poll_keepalive(&mut self, context: &mut Context, sequencer: &Sequencer, own_incarnation: u64) {
        // Without followers, a cluster uses nearly all of those paths anyway.
        if context.now >= self.poll_at && !sequencer.replicas.followers.is_empty() {
            self.poll_at = context.now + KEEPALIVE_SPACING;
            self.send_keepalive(context, sequencer, own_incarnation);
        }
    }

    fn send_keepalive(&mut self, context: &mut Context, sequencer: &Sequencer, own_incarnation: u64) {
        let is_large = sequencer.iterate_daemons().count() > MAX_DAEMON_COUNT;
        let peers = sequencer.iterate_daemons().filter(|&(slot, daemon)| {
            (!is_large || sequencer.replicas.all.contains(slot))
                && daemon.identity.address.ip() != context.config.address.ip()
        });
        let ranks = peers.map(|(slot, daemon)| {
            let Identity { incarnation, address, .. } = daemon.identity;
            let entry = self.due_times.get(usize::from(slot)).filter(|entry| entry.0 == incarnation);
            // Each replica has another order, so that no daemon gets all first keepalives at once.
            let order = incarnation.wrapping_mul(own_incarnation | 1);
            (entry.map_or(Time(0), |entry| entry.1), !sequencer.replicas.all.contains(slot), order, slot, address)
        });
        let Some((due_at, _, _, slot, address)) = ranks.min() else { return };
        if due_at <= context.now {
            self.due_times.resize(self.due_times.len().max(usize::from(slot) + 1), (0, Time(0)));
            let incarnation = sequencer.get_daemon(slot).identity.incarnation;
            self.due_times[usize::from(slot)] = (incarnation, context.now + KEEPALIVE_INTERVAL);
            // The pings of a `LatenessMeter` have positive numbers.
            context.send_control(address, &Control::Ping(Ping { is_reply: false, number: 0, padding: Vec::new() }));
        }
    }
}
