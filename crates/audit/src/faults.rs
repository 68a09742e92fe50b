//! The fault driver. Every agent follows the same schedule, and acts on its own daemons.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::json;

use crate::agent::Agent;
use crate::cpu_quota::CpuQuota;
use crate::daemons::{Daemons, Roles};
use crate::history::{Fault, Record, Recorder};
use crate::link::impair_link;
use crate::scenario::{Action, FaultClass, Scenario, Target};

const LOSS_PERCENT: u32 = 15;
/// How long before a fault the agents first read the daemons' roles.
const PREPARATION_MS: u32 = 700;

struct ScheduledFault<'a> {
    class: &'a FaultClass,
    start_ms: u32,
    end_ms: u32,
    seed: u64,
}

fn build_schedule(scenario: &Scenario) -> Vec<ScheduledFault<'_>> {
    let mut rng = Rng::with_seed(!scenario.seed);
    let (mut schedule, mut start_ms) = (Vec::new(), scenario.get_load_start_ms() + 2000);
    let last_ms = scenario.get_load_end_ms() - scenario.recovery_s * 1000;
    let mut classes: Vec<_> = scenario.faults.iter().collect();
    while start_ms < last_ms && !classes.is_empty() {
        rng.shuffle(&mut classes);
        for &class in &classes {
            let end_ms = start_ms + rng.u32(class.duration_ms.0..=class.duration_ms.1);
            schedule.push(ScheduledFault { class, start_ms, end_ms, seed: rng.u64(..) });
            start_ms += rng.u32(class.interval_ms.0..=class.interval_ms.1);
        }
    }
    schedule.retain(|fault| fault.end_ms <= last_ms);
    schedule
}

/// Returns the target of the fault that is scheduled for `start_ms`.
pub fn find_scheduled_target(scenario: &Scenario, start_ms: u32) -> Option<Target> {
    build_schedule(scenario).iter().find(|fault| fault.start_ms == start_ms).map(|fault| fault.class.target)
}

/// Selects by the `roles` at the fault's start. During a promotion the agents can read different roles, and their
/// targets together could be the ring's majority. So a fault with several targets omits those that have just changed.
fn select_stable_targets(
    scenario: &Scenario,
    fault: &ScheduledFault,
    earlier_roles: &Roles,
    roles: &Roles,
) -> Vec<u32> {
    let earlier_targets = select_targets(scenario, fault, earlier_roles);
    let mut targets = select_targets(scenario, fault, roles);
    targets.retain(|target| fault.class.count == 1 || earlier_targets.contains(target));
    targets
}

fn select_targets(scenario: &Scenario, fault: &ScheduledFault, Roles { ring, replicas, .. }: &Roles) -> Vec<u32> {
    let (target, host_count) = (fault.class.target, scenario.hosts.len());
    let mut candidates: Vec<Vec<u32>> = match target {
        Target::Leaf | Target::Replica | Target::RingMember => {
            (0..scenario.daemon_count).map(|daemon| vec![daemon]).collect()
        }
        Target::Host => (0..host_count).map(|host| scenario.list_daemons(host).collect()).collect(),
        Target::UpperHost => (host_count / 2..host_count).map(|host| scenario.list_daemons(host).collect()).collect(),
    };
    // Filtering after the shuffle keeps agents in agreement even if one has slightly older roles.
    Rng::with_seed(fault.seed).shuffle(&mut candidates);
    candidates.retain(|daemons| match target {
        Target::Leaf => !ring.contains(&daemons[0]) && !replicas.contains(&daemons[0]),
        Target::Replica if !replicas.is_empty() => replicas.contains(&daemons[0]),
        Target::Replica | Target::RingMember => ring.contains(&daemons[0]),
        Target::Host | Target::UpperHost => true,
    });
    candidates.into_iter().take(fault.class.count).flatten().collect()
}

struct Driver<'a> {
    agent: &'a Agent,
    recorder: &'a Recorder,
    daemons: &'a Daemons<'a>,
    /// The daemons with a fault in force. Another fault skips them.
    busy_daemons: Mutex<BTreeSet<u32>>,
}

pub fn run_schedule(agent: &Agent, recorder: &Recorder, daemons: &Daemons) -> Result<()> {
    let driver = &Driver { agent, recorder, daemons, busy_daemons: Mutex::default() };
    // The daemons of an agent that starts late need time to open their sockets.
    let first_ms = recorder.get_time_ms() + 2000;
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for fault in build_schedule(&agent.scenario).into_iter().filter(|fault| fault.start_ms >= first_ms) {
            recorder.sleep_until(fault.start_ms - PREPARATION_MS);
            threads.push(scope.spawn(move || driver.run_fault(&fault)));
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}

impl Driver<'_> {
    fn run_fault(&self, fault: &ScheduledFault) -> Result<()> {
        let scenario = &self.agent.scenario;
        let Some(earlier_roles) = self.daemons.query_roles() else { return Ok(()) };
        self.recorder.sleep_until(fault.start_ms);
        let is_by_role = !matches!(fault.class.target, Target::Host | Target::UpperHost);
        let later_roles = is_by_role.then(|| self.daemons.query_roles()).flatten();
        let roles = later_roles.as_ref().unwrap_or(&earlier_roles);
        let targets = &select_stable_targets(scenario, fault, &earlier_roles, roles);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for &daemon in targets.iter().filter(|&&daemon| scenario.get_host_index(daemon) == self.agent.host_index) {
                if self.busy_daemons.lock().expect("no holder panics").insert(daemon) {
                    let is_ring_member = roles.ring.contains(&daemon);
                    threads.push(scope.spawn(move || self.affect_daemon(fault, daemon, is_ring_member, targets)));
                }
            }
            threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
        })
    }

    fn affect_daemon(&self, fault: &ScheduledFault, daemon: u32, is_ring_member: bool, targets: &[u32]) -> Result<()> {
        let action = fault.class.action;
        let hold_fault = |peers: &[u32]| {
            let (scheduled_ms, start_ms, end_ms) = (fault.start_ms, self.recorder.get_time_ms(), fault.end_ms);
            let peers = peers.iter().copied().filter(|&peer| peer != daemon).collect();
            let record = Fault { scheduled_ms, action, daemon, is_ring_member, peers, start_ms, end_ms };
            self.recorder.append_record(Record::Fault(record));
            self.recorder.sleep_until(end_ms);
        };
        match action {
            Action::Pause => {
                self.daemons.send_signal(daemon, Signal::STOP)?;
                hold_fault(&[]);
                self.daemons.send_signal(daemon, Signal::CONT)?;
            }
            Action::Kill | Action::Stop => {
                let signal = if action == Action::Kill { Signal::KILL } else { Signal::TERM };
                let wait_for_exit = self.daemons.end_daemon(daemon, signal)?;
                hold_fault(&[]);
                wait_for_exit()?;
                self.daemons.start_daemon(daemon)?;
                // Until the new process has its socket and signal handlers, a fault would not act as recorded.
                self.recorder.sleep_until(self.recorder.get_time_ms() + 1000);
            }
            Action::Partition | Action::DropInbound | Action::DropOutbound | Action::Loss => {
                self.set_network_fault(daemon, Some((action, targets)))?;
                hold_fault(targets);
                self.set_network_fault(daemon, None)?;
            }
            Action::CpuQuota(percent) => {
                let process_id = self.daemons.get_process_id(daemon);
                let _quota = process_id.map(|id| CpuQuota::limit_process(id, percent)).transpose()?;
                hold_fault(&[]);
            }
            Action::Throttle(_) | Action::Delay(_) | Action::Reorder(_) => {
                let port = self.agent.scenario.get_daemon_address(daemon).port();
                impair_link(port, action, fault.seed, || hold_fault(&[]))?;
            }
        }
        self.busy_daemons.lock().expect("no holder panics").remove(&daemon);
        Ok(())
    }

    /// Impairs the traffic between `daemon` and the daemons that are not targets of the fault, or ends that.
    fn set_network_fault(&self, daemon: u32, fault: Option<(Action, &[u32])>) -> Result<()> {
        let scenario = &self.agent.scenario;
        let (action, targets) = fault.unzip();
        let addresses: Vec<_> =
            targets.into_iter().flatten().map(|&target| scenario.get_daemon_address(target)).collect();
        let loss_percent = if action == Some(Action::Loss) { LOSS_PERCENT } else { 100 };
        let directions: &[_] = match action {
            None => &[],
            Some(Action::DropInbound) => &["inbound"],
            Some(Action::DropOutbound) => &["outbound"],
            Some(_) => &["inbound", "outbound"],
        };
        if !scenario.uses_nftables {
            let build_rule = |direction| json!({ "direction": direction, "peers": { "all_except": addresses }, "loss_percent": loss_percent });
            let query = json!({ "set_shaper_rules": directions.iter().map(build_rule).collect::<Vec<_>>() });
            return self.daemons.query_daemon(daemon, &query, Duration::from_secs(30)).map(drop);
        }
        let own_port = scenario.get_daemon_address(daemon).port();
        let ports = addresses.iter().map(|address| address.port().to_string()).collect::<Vec<_>>().join(", ");
        let mut script = format!("add table inet audit{daemon}\ndelete table inet audit{daemon}\n");
        for &direction in directions {
            let (hook, own, peer) =
                if direction == "inbound" { ("input", "dport", "sport") } else { ("output", "sport", "dport") };
            script += &format!(
                "table inet audit{daemon} {{ chain {direction} {{ type filter hook {hook} priority 0; \
                 udp {own} {own_port} udp {peer} != {{ {ports} }} numgen random mod 100 <= {} drop; }}; }}\n",
                loss_percent - 1
            );
        }
        let mut nft = Command::new("nft").args(["-f", "-"]).stdin(Stdio::piped()).spawn().context("cannot run nft")?;
        nft.stdin.take().expect("stdin is piped").write_all(script.as_bytes())?;
        ensure!(nft.wait()?.success(), "nft refused the script {script:?}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_sorted_targets(target: Target, count: usize, earlier_roles: &Roles, roles: &Roles) -> Vec<u32> {
        let class = &FaultClass { action: Action::Kill, target, count, duration_ms: (0, 0), interval_ms: (1, 1) };
        let scenario = Scenario { daemon_count: 6, ..Scenario::default() };
        let fault = ScheduledFault { class, start_ms: 0, end_ms: 0, seed: 1 };
        let mut targets = select_stable_targets(&scenario, &fault, earlier_roles, roles);
        targets.sort_unstable();
        targets
    }

    fn build_roles(ring: &[u32], replicas: &[u32]) -> Roles {
        Roles { ring: ring.to_vec(), replicas: replicas.to_vec(), ..Roles::default() }
    }

    #[test]
    fn each_target_selects_its_role() {
        let (roles, ring_only) = (&build_roles(&[0, 1], &[2, 4]), &build_roles(&[0, 1], &[]));
        assert_eq!(select_sorted_targets(Target::RingMember, 6, roles, roles), [0, 1]);
        assert_eq!(select_sorted_targets(Target::Replica, 6, roles, roles), [2, 4]);
        assert_eq!(select_sorted_targets(Target::Leaf, 6, roles, roles), [3, 5]);
        assert_eq!(select_sorted_targets(Target::Replica, 6, ring_only, ring_only), [0, 1]);
    }

    #[test]
    fn daemon_that_has_just_been_promoted_is_no_target_in_its_former_role() {
        let (earlier_roles, roles) = (&build_roles(&[0], &[2, 4]), &build_roles(&[0, 2, 3], &[4]));
        assert_eq!(select_sorted_targets(Target::Replica, 2, earlier_roles, roles), [4]);
        assert_eq!(select_sorted_targets(Target::Replica, 1, earlier_roles, roles), [4]);
        assert_eq!(select_sorted_targets(Target::Leaf, 3, earlier_roles, roles), [1, 5]);
    }

    #[test]
    fn agents_that_read_different_rings_together_exceed_no_count() {
        for promoted in 0..6 {
            let earlier_roles = &build_roles(&Vec::from_iter((0..6).filter(|&daemon| daemon != promoted)), &[]);
            let targets = [earlier_roles, &build_roles(&[0, 1, 2, 3, 4, 5], &[])]
                .map(|roles| select_sorted_targets(Target::RingMember, 2, earlier_roles, roles));
            assert_eq!(BTreeSet::from_iter(targets.concat()).len(), 2, "promoted = {promoted}");
        }
    }
}
