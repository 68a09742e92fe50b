//! Ends one of two generations of a cluster that both have a quorum. See `journal/bug-117-overlapping-lists-and-clones.md`.
//!
//! Hosts with different lists can found two generations during a partition. The one with the lower [`Rank`] ends. The other
//! lists a majority of its hosts, and so at least one that is active in it. Probes in one direction therefore suffice:
//!
//! 1. The leader of a generation with a quorum lease sends a `Probe` to each absent host.
//! 2. A daemon with a lower rank answers with a `Reply`, if it has a quorum, or is searching and still superseded.
//! 3. The leader answers with `Supersede` if that daemon belongs to its cluster.
//! 4. That daemon has its generation ended. While it is superseded, it supports no founding, and asks the leader for admission.
//!
//! Invariant: a generation ends only if it had a quorum between two times at which one with a higher rank had one.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashSet;

use super::Admission;
use super::fingerprint::Membership;
use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::admission::{Rank, RivalMessage};
use crate::format::messages::host_sample::HostSample;
use crate::format::timeouts::Timeouts;
use crate::node::discovery::send_probe;
use crate::node::lifecycle::NodeState;
use crate::node::participant::Participant;
use crate::transport::context::Context;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a `Supersede` applies. It outlasts two lost exchanges.
const SUPERSEDED_DURATION: Duration = Duration::from_millis(3500);

#[derive(Clone, Copy)]
struct Successor {
    leader: SocketAddr,
    expires_at: Time,
}

#[derive(Default)]
pub(super) struct Rivals {
    probe_at: Time,
    /// Present while this daemon is superseded.
    successor: Option<Successor>,
    admission_request_at: Time,
}

fn find_generation_rank(participant: &Participant) -> Option<Rank> {
    let quorum = participant.delivery.quorum.as_ref().filter(|_| participant.has_quorum())?;
    Some(Rank { host_count: quorum.host_count, hosts_digest: quorum.hosts_digest, generation: participant.generation })
}

fn request_generation_end(context: &mut Context, participant: &mut Participant) {
    if let Some(upstream) = participant.get_upstream_address() {
        context.send_control(upstream, &Control::Rival(RivalMessage::EndGeneration(participant.generation)));
    } else if let Some(upstream) = participant.replica.get_upstream_mut() {
        upstream.request_generation_end();
    }
}

impl Rivals {
    #[inline]
    pub fn poll_probes(&mut self, context: &mut Context, participant: &Participant) {
        // After a pause, only the lease shows whether the quorum still exists.
        let is_leader = participant.replica.get_member().is_some_and(|member| member.is_leader_with_lease(context));
        if is_leader
            && context.check_interval(&mut self.probe_at, PROBE_INTERVAL)
            && let Some(rank) = find_generation_rank(participant)
        {
            let admitted_names: HashSet<_> =
                participant.delivery.groups.iterate_daemons().map(|(name, _)| name).collect();
            let absent_hosts = context.config.hosts.iter().filter(|host| !admitted_names.contains(host.name.as_str()));
            let addresses = Vec::from_iter(absent_hosts.filter_map(|host| host.address));
            context.broadcast_control(&addresses, &Control::Rival(RivalMessage::Probe(rank)));
        }
    }
}

impl Admission {
    /// Returns whether this searching daemon is superseded, and if so asks the successor for its admission.
    pub fn poll_successor(&mut self, context: &mut Context) -> bool {
        let Rivals { successor, admission_request_at, .. } = &mut self.rivals;
        successor.take_if(|successor| successor.expires_at <= context.now);
        if let Some(Successor { leader, .. }) = *successor
            && context.check_interval(admission_request_at, context.get_duration(Timeouts::DISCOVERY_INTERVAL))
        {
            send_probe(context, &self.join_request, &[leader]);
        }
        successor.is_some()
    }

    /// Returns `None` in a generation without a quorum, which ends by its own timeout.
    fn find_rank(&self, context: &Context, phase: &NodeState) -> Option<Rank> {
        match phase {
            NodeState::Participating(participant) => find_generation_rank(participant),
            // No generation with the same list supersedes it, because it cannot found a second one beside that.
            NodeState::Searching(_) if self.rivals.successor.is_some() => Some(Rank {
                host_count: context.config.hosts.len(),
                hosts_digest: self.join_request.hosts_digest,
                generation: u64::MAX,
            }),
            _ => None,
        }
    }

    pub(super) fn handle_rival_message(
        &mut self,
        context: &mut Context,
        phase: &mut NodeState,
        source: SocketAddr,
        message: RivalMessage,
    ) {
        let Some(own_rank) = self.find_rank(context, phase) else { return };
        match (message, phase) {
            (RivalMessage::Probe(rank), _) if own_rank < rank => {
                let hosts = HostSample::select_entries(&context.config.hosts, usize::MAX);
                context.send_control(source, &Control::Rival(RivalMessage::Reply(own_rank, hosts)));
            }
            (RivalMessage::Reply(rank, hosts), NodeState::Participating(_)) => {
                let is_rival = rank < own_rank && rank.generation != own_rank.generation;
                if is_rival && self.fingerprint.compare_entries(&hosts) == Membership::SameCluster {
                    context.send_control(source, &Control::Rival(RivalMessage::Supersede(rank)));
                }
            }
            (RivalMessage::Supersede(rank), phase) if rank == own_rank => {
                let expires_at = context.now + SUPERSEDED_DURATION;
                self.rivals.successor = Some(Successor { leader: source, expires_at });
                if let NodeState::Participating(participant) = phase {
                    request_generation_end(context, participant);
                }
            }
            (RivalMessage::EndGeneration(generation), NodeState::Participating(participant)) => {
                let upstream = participant.replica.get_upstream_mut().filter(|_| generation == own_rank.generation);
                upstream.into_iter().for_each(|upstream| upstream.request_generation_end());
            }
            _ => {}
        }
    }
}
