//! The wait until the recipients' upstreams have received a batch's pushes. Its descriptors are submitted only then.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use super::backups::MIN_BYPASS_DELAY;
use super::links::{LinkMessage, Links, Recipients, get_max_transfer_time};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// How long the pushes of `byte_count` bytes may take, besides their round trip.
pub(super) fn get_max_push_time(push_interval: Duration, byte_count: usize) -> Duration {
    push_interval + MIN_BYPASS_DELAY + get_max_transfer_time(byte_count) / 8
}

struct AwaitedLink {
    slot: Slot,
    address: SocketAddr,
    number: u64,
    /// The end of the pushes in the link's stream.
    offset: u64,
}

/// The pushes of one holder for one batch.
pub(super) struct PushWait {
    links: Vec<AwaitedLink>,
    started_at: Time,
    byte_count: usize,
    /// The replicas that have received them.
    pub confirmed_slots: Recipients,
}

impl PushWait {
    /// Waits for what has been queued for `slots`. A link whose window is full may have dropped a push.
    pub fn new(now: Time, sequencer: &Sequencer, links: &mut Links, slots: &[Slot], byte_count: usize) -> Self {
        let create_awaited = |&slot: &Slot| {
            let link = links.get_link(sequencer, slot);
            let (number, offset) = link.get_end();
            (!link.is_window_full()).then_some(AwaitedLink { slot, address: link.get_peer(), number, offset })
        };
        let links = slots.iter().filter(|&&slot| sequencer.replicas.all.contains(slot)).filter_map(create_awaited);
        Self { links: links.collect(), started_at: now, byte_count, confirmed_slots: Recipients::new() }
    }

    /// Returns whether each link has delivered its pushes or is late. A late one must not delay the other messages.
    pub fn poll_links(&mut self, context: &mut Context, links: &Links) -> bool {
        let deadline = self.started_at + get_max_push_time(links.push_interval, self.byte_count);
        self.links.retain(|awaited| {
            let Some(link) = links.find_link(awaited.address) else { return false };
            if link.has_delivered(awaited.number, awaited.offset) {
                self.confirmed_slots.push(awaited.slot);
                return false;
            }
            !link.is_silent(context) && !context.check_deadline(deadline + 2 * link.get_min_round_trip())
        });
        self.links.is_empty()
    }
}

/// A backup's waits, each with the upstream and the number of its batch. Their deadlines bound them.
#[derive(Default)]
pub(super) struct BackupPushes(VecDeque<(SocketAddr, u64, PushWait)>);

impl BackupPushes {
    pub fn add_wait(&mut self, upstream: SocketAddr, number: u64, wait: PushWait) {
        self.0.push_back((upstream, number, wait));
    }

    /// Tells the upstreams of the waits that have ended.
    pub fn send_acks(&mut self, context: &mut Context, links: &mut Links) {
        self.0.retain_mut(|(upstream, number, wait)| {
            let has_ended = wait.poll_links(context, links);
            if let Some(link) = links.find_link_mut(*upstream).filter(|_| has_ended) {
                link.send_now(&LinkMessage::PushAck(*number, std::mem::take(&mut wait.confirmed_slots)));
            }
            !has_ended
        });
    }
}
