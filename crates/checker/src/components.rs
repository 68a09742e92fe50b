//! Checks that only one component of the cluster orders messages (P10.1).

use std::sync::atomic::Ordering::Relaxed;

use crate::FaultKind;
use crate::faults::FaultIndex;
use crate::history::{History, NEVER};
use crate::violation::Findings;

pub(crate) fn check_single_component(history: &History, faults: &FaultIndex, findings: &mut Findings) {
    if history.generation_ids.len() > 1 {
        check_survivor_generations(history, findings);
        check_generation_overlap(history, faults, findings);
    }
    check_partition_sides(history, faults, findings);
}

fn check_survivor_generations(history: &History, findings: &mut Findings) {
    let connections = history.infos.iter().zip(history.connections.iter().map(|connection| connection.generation));
    let mut survivors =
        connections.filter(|&(info, generation)| info.is_survivor() && history.is_generation_identified(generation));
    if let Some((first, first_generation)) = survivors.next()
        && let Some((second, _)) = survivors.find(|&(_, generation)| generation != first_generation)
    {
        findings.add_violation("P10.1", &[first.connection_id, second.connection_id], &[], || {
            format!("survivors {first} and {second} are in different generations")
        });
    }
}

/// Two generations overlap if each ordered a message that was sent after the other's first delivery.
///
/// Daemons that restart can leave a generation without its quorum, form another, and restart again to restore the first.
/// Each period between two restarts is therefore checked by itself.
fn check_generation_overlap(history: &History, faults: &FaultIndex, findings: &mut Findings) {
    let clock_error_ns = faults.scenario.clock_error_ns;
    let restarts = faults.entries.iter().filter(|fault| fault.ends_process() && fault.end_ns != NEVER);
    let mut restart_times: Vec<u64> = restarts.map(|fault| fault.end_ns).collect();
    restart_times.sort_unstable();
    let find_period = |time_ns: u64| restart_times.partition_point(|&restart_ns| restart_ns <= time_ns);
    // For each period and generation: the first delivery time, and the last send with its time.
    let mut periods = vec![vec![(NEVER, (0, 0, 0)); history.generation_ids.len()]; restart_times.len() + 1];
    for (sender, sends) in history.sends.iter().enumerate() {
        let generation = history.connections[sender].generation;
        for (send_index, send) in sends.iter().enumerate() {
            let delivery_ns = send.first_delivery_ns.load(Relaxed).saturating_add(clock_error_ns);
            let period = find_period(send.send_ns.saturating_sub(clock_error_ns));
            if send.get_position().is_some()
                && period == find_period(delivery_ns)
                && let Some((first_ns, last_send)) = periods[period].get_mut(generation as usize)
            {
                *first_ns = delivery_ns.min(*first_ns);
                *last_send = (send.send_ns, sender, send_index).max(*last_send);
            }
        }
    }
    for spans in periods {
        for (index, &(first_ns, last_send)) in spans.iter().enumerate() {
            for &(other_first_ns, other_last_send) in &spans[..index] {
                if last_send.0 > other_first_ns && other_last_send.0 > first_ns {
                    let messages = [last_send, other_last_send].map(|(_, sender, send_index)| (sender, send_index));
                    report_two_components(history, messages, "two concurrent generations", findings);
                }
            }
        }
    }
}

/// Within one generation, only one side can order a message that is both sent and delivered during a partition.
fn check_partition_sides(history: &History, faults: &FaultIndex, findings: &mut Findings) {
    for fault in faults.entries.iter().filter(|fault| fault.kind == FaultKind::Partition) {
        let mut witnesses = vec![[None; 2]; history.generation_ids.len()];
        for (sender, (connection, sends)) in history.connections.iter().zip(&history.sends).enumerate() {
            let Some(sides) = witnesses.get_mut(connection.generation as usize) else { continue };
            let witness = &mut sides[usize::from(fault.has_daemon(connection.daemon_key))];
            if witness.is_none() {
                let start = sends.partition_point(|send| send.send_ns <= fault.start_ns);
                let mut candidates = (start..sends.len()).take_while(|&index| sends[index].send_ns < fault.end_ns);
                *witness =
                    candidates.find(|&index| faults.is_within_fault(fault, &sends[index])).map(|index| (sender, index));
            }
        }
        for sides in witnesses {
            if let [Some(first), Some(second)] = sides {
                report_two_components(history, [first, second], "the two sides of a partition", findings);
            }
        }
    }
}

fn report_two_components(history: &History, messages: [(usize, usize); 2], components: &str, findings: &mut Findings) {
    let ids = messages.map(|(sender, send_index)| history.get_message_id(sender, send_index));
    findings.add_violation("P10.1", &ids.map(|id| id.connection_id), &ids, || {
        let [first, second] = messages.map(|(sender, send_index)| history.describe_message(sender, send_index));
        format!("{components} ordered {first} and {second}")
    });
}
