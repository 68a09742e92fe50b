//! Tells a restarted daemon from a second daemon with the same name or address.
//!
//! Both apply while the daemon table still has another process, the *holder*. The ring member sends the holder a
//! [`Claim`], and admits nobody while the holder is active. A denial proves that both processes run at once.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::admission::{Claim, JoinRequest};
use crate::format::status::RefusalReason;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

pub(super) enum Verdict {
    Admit,
    /// Until the holder denies the claim or is suspended.
    Wait,
    Refuse(RefusalReason),
}

/// The claims that a holder has denied, by `process_id`, each with the time of its last announcement to the ring.
#[derive(Default)]
pub(super) struct Duplicates(BTreeMap<u64, (Time, Claim)>);

impl Duplicates {
    /// Returns whether the denial is due for an announcement. The interval is below the shortest promotion backoff.
    pub fn record_denial(&mut self, context: &Context, claim: &Claim) -> bool {
        let interval = context.get_duration(Timeouts::DUPLICATE_REPORT_INTERVAL);
        if self.0.get(&claim.process_id).is_some_and(|&(time, _)| context.now - time < interval) {
            return false;
        }
        if self.0.len() >= MAX_DAEMON_COUNT {
            let oldest_time = self.0.values().map(|&(time, _)| time).min();
            self.0.retain(|_, (time, _)| Some(*time) != oldest_time);
        }
        self.0.insert(claim.process_id, (context.now, claim.clone()));
        true
    }

    /// Whether two processes have used `address` recently.
    pub fn is_address_shared(&self, context: &Context, address: SocketAddr) -> bool {
        self.0.values().any(|(time, claim)| {
            (claim.address, claim.reason) == (address, RefusalReason::DuplicateAddress)
                && context.now - *time < context.get_duration(Timeouts::DUPLICATE_REPORT_LIFETIME)
        })
    }

    /// Decides on the joining daemon at `address`, and sends the claim if there is a holder.
    pub fn assess_join_request(
        &self,
        context: &mut Context,
        generation: u64,
        sequencer: &Sequencer,
        address: SocketAddr,
        join_request: &JoinRequest,
    ) -> Verdict {
        let JoinRequest { name, process_id, .. } = join_request;
        let is_duplicate = join_request.is_duplicate || self.0.contains_key(process_id);
        let listed_address = context.config.hosts.iter().find(|host| host.name == *name).and_then(|host| host.address);
        let name_holder = sequencer.iterate_daemons().find(|(_, daemon)| daemon.identity.name == *name);
        // At another address, the process has either moved or been copied with its memory.
        let is_same_process = name_holder.is_some_and(|(_, daemon)| daemon.identity.process_id == *process_id);
        if is_same_process && name_holder.is_some_and(|(_, daemon)| daemon.identity.address == address) {
            return Verdict::Admit;
        }
        if name_holder.is_none() && sequencer.iterate_daemons().count() >= MAX_DAEMON_COUNT {
            return Verdict::Refuse(RefusalReason::DaemonLimit);
        }
        // The name stays reserved while the listed host restarts.
        if name_holder.is_none() && is_duplicate && listed_address.is_some_and(|listed| listed != address) {
            return Verdict::Refuse(RefusalReason::DuplicateName);
        }
        let find_address_holder = || sequencer.iterate_daemons().find(|(_, daemon)| daemon.identity.address == address);
        let Some((slot, holder)) = name_holder.or_else(find_address_holder) else { return Verdict::Admit };
        let (holder, holder_address) = (holder.identity.incarnation, holder.identity.address);
        let reason =
            if holder_address == address { RefusalReason::DuplicateAddress } else { RefusalReason::DuplicateName };
        let claim = Claim { holder, process_id: *process_id, name: name.clone(), address, reason };
        context.send_control(holder_address, &Control::Claim(claim));
        let was_replaced =
            name_holder.is_some() && !is_same_process && join_request.last_generation == Some(generation);
        let has_holder_ended =
            name_holder.is_some_and(|(_, daemon)| Some(daemon.identity.process_id) == join_request.ended_process_id);
        match () {
            // The holder has replaced a process that still runs, and the two must not evict each other in turn.
            _ if is_duplicate || was_replaced => Verdict::Refuse(reason),
            // Nothing shows that the host has moved, and a paused holder cannot deny the claim.
            _ if holder_address != address
                && listed_address != Some(address)
                && !is_same_process
                && !has_holder_ended =>
            {
                Verdict::Refuse(RefusalReason::NameInUse)
            }
            _ if sequencer.suspended_daemons.contains(slot) => Verdict::Admit,
            _ => Verdict::Wait,
        }
    }
}
