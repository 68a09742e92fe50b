//! The inputs and the results of the hosts' scores.

use std::collections::BTreeMap;

use super::Node;
use crate::format::status::Role;
use crate::{CpuMetrics, CpuSample, Time};

impl Node {
    /// Call it before the first poll, and then about once per second. A daemon without samples counts as a median host.
    pub fn record_cpu_sample(&mut self, now: Time, sample: CpuSample) {
        self.lifecycle.cpu_meter.record_sample(now, sample);
        // A leaf has a lower priority, so its waits do not predict those after a promotion.
        if self.get_role() != Role::Leaf {
            self.batch_pacer.record_cpu_sample(sample, self.config.settings.suspicion_timeout);
        }
    }

    pub fn get_cpu_metrics(&self) -> Option<CpuMetrics> {
        self.lifecycle.cpu_meter.get_metrics()
    }

    /// Returns the scores by daemon name, if this daemon leads the ring. A median host has 100, and lower is better.
    pub fn get_host_scores(&self) -> BTreeMap<String, u32> {
        let member = self.lifecycle.get_participant().and_then(|participant| participant.replica.get_member());
        let Some(leader) = member.filter(|member| member.ring.index == Some(0)) else { return BTreeMap::new() };
        let (scores, daemons) = (&leader.planner.scores, leader.upstream.replicated.sequencer.iterate_daemons());
        let daemons = daemons.filter(|&(slot, _)| scores.has_report(slot));
        daemons.map(|(slot, daemon)| (daemon.identity.name.clone(), scores.get_score(slot))).collect()
    }
}
