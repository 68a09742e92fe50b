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
use crate::daemons::Daemons;
use crate::history::{Fault, Record, Recorder};
use crate::scenario::{Action, FaultClass, Scenario, Target, parse_daemon_name};

const LOSS_PERCENT: u32 = 15;
/// How long before a fault the agents read the daemons' roles.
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

/// `replicas` are those outside the ring.
fn select_targets(scenario: &Scenario, fault: &ScheduledFault, ring: &[u32], replicas: &[u32]) -> Vec<u32> {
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
        let Some(status) = self.daemons.query_status() else { return Ok(()) };
        let names = status["ring"].as_array().context("the status has no ring")?;
        let ring: Vec<_> = names.iter().filter_map(|name| parse_daemon_name(name.as_str()?)).collect();
        let daemons = status["daemons"].as_array().context("the status has no daemons")?;
        let replicas = daemons.iter().filter(|daemon| daemon["role"] == "replica");
        let replicas: Vec<_> = replicas.filter_map(|daemon| parse_daemon_name(daemon["name"].as_str()?)).collect();
        let targets = &select_targets(scenario, fault, &ring, &replicas);
        self.recorder.sleep_until(fault.start_ms);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for &daemon in targets.iter().filter(|&&daemon| scenario.get_host_index(daemon) == self.agent.host_index) {
                if self.busy_daemons.lock().expect("no holder panics").insert(daemon) {
                    let is_ring_member = ring.contains(&daemon);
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

    fn select_sorted_targets(target: Target, replicas: &[u32]) -> Vec<u32> {
        let class = &FaultClass { action: Action::Kill, target, count: 6, duration_ms: (0, 0), interval_ms: (1, 1) };
        let scenario = Scenario { daemon_count: 6, ..Scenario::default() };
        let mut targets =
            select_targets(&scenario, &ScheduledFault { class, start_ms: 0, end_ms: 0, seed: 1 }, &[0, 1], replicas);
        targets.sort_unstable();
        targets
    }

    #[test]
    fn each_target_selects_its_role() {
        assert_eq!(select_sorted_targets(Target::RingMember, &[2, 4]), [0, 1]);
        assert_eq!(select_sorted_targets(Target::Replica, &[2, 4]), [2, 4]);
        assert_eq!(select_sorted_targets(Target::Leaf, &[2, 4]), [3, 5]);
        assert_eq!(select_sorted_targets(Target::Replica, &[]), [0, 1]);
    }
}
