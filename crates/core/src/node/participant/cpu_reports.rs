//! Carries each daemon's [`CpuMetrics`] to the leader.

use super::Participant;
use crate::CpuMetrics;
use crate::controller::placement::CpuMeter;
use crate::format::datagram::Control;
use crate::transport::context::Context;

impl Participant {
    #[inline]
    pub fn poll_cpu_report(&mut self, context: &mut Context, meter: &mut CpuMeter) {
        let host_count = context.config.hosts.len().max(self.delivery.groups.count_daemons());
        // A ring of all hosts leaves no choice.
        let has_choice = context.config.settings.ring_size < host_count;
        let leader = self.delivery.ring.as_ref().and_then(|ring| ring.members.first()).filter(|_| has_choice);
        let incarnation = self.identity.incarnation;
        let Some(&(_, leader)) = leader else { return };
        match meter.poll_report(context, leader, incarnation, host_count) {
            Some(metrics) if leader == self.identity.address => self.handle_cpu_report(incarnation, metrics),
            Some(metrics) => context.send_control(leader, &Control::CpuReport { incarnation, metrics }),
            None => {}
        }
    }

    pub(super) fn handle_cpu_report(&mut self, incarnation: u64, metrics: CpuMetrics) {
        if let Some(member) = self.replica.get_member_mut()
            && let Some(slot) = member.upstream.replicated.sequencer.find_slot(incarnation)
        {
            member.planner.scores.record_metrics(slot, incarnation, metrics);
        }
    }
}
