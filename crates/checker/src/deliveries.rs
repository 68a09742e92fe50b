//! The second pass over the logs: matches each delivery with its send, and gives each message its position.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashSet;

use crate::faults::FaultIndex;
use crate::generations::{Link, get_generation_node};
use crate::history::{Delivery, History, NEVER};
use crate::violation::Findings;

/// Checks P1.1, P5.2 and the delivery delay of P10.4. Returns the links that deliveries make between generations.
pub(crate) fn check_deliveries(
    history: &mut History,
    faults: &FaultIndex,
    findings: &mut Findings,
) -> io::Result<Vec<Link>> {
    // A compact copy of the fields that every delivery reads.
    let summaries: Vec<(u32, bool)> = (0..history.infos.len())
        .map(|index| (get_generation_node(history, index), history.infos[index].is_survivor()))
        .collect();
    let clock_error_ns = faults.scenario.clock_error_ns;
    let liveness_timeout_ns = faults.scenario.liveness_timeout_ns.unwrap_or(NEVER);
    let results = history.map_logs(|log, connection_range| {
        let (mut findings, mut links, mut has_conflict) = (Findings::default(), HashSet::new(), false);
        history.visit_deliveries(log, connection_range.start, |delivery| {
            let Delivery { recipient, time_ns, id, content_hash, position, is_replayed, send } = *delivery;
            let mut report = |predicate, problem: &dyn Fn() -> String| {
                let info = &history.infos[recipient];
                findings.add_violation(predicate, &[info.connection_id, id.connection_id], &[id], || {
                    format!("{info} delivered message {id} at position {position} and {time_ns} ns, but {}", problem())
                });
            };
            let Some((sender, send)) = send else {
                return match history.find_connection(id.connection_id) {
                    Some(sender) if history.connections[sender].is_confirmed => {
                        report("P1.2", &|| "by that connection's outcome it was not ordered, and is resent".into())
                    }
                    _ => report("P1.1", &|| "it was never sent".into()),
                };
            };
            if send.content_hash != content_hash {
                report("P1.1", &|| "it was sent with another service, other groups or another payload".into());
            }
            if time_ns.saturating_add(clock_error_ns) < send.send_ns {
                report("P1.1", &|| format!("it was sent later, at {} ns", send.send_ns));
            }
            if send.is_refused {
                report("P5.2", &|| "it was refused".into());
            }
            // Loads come first, so that most deliveries write nothing to a shared cache line.
            if send.position.load(Relaxed) != position
                && let Err(other) = send.position.compare_exchange(NEVER, position, Relaxed, Relaxed)
                && other != position
            {
                has_conflict = true;
                report("P2.2", &|| format!("it was also delivered at position {other}"));
            }
            if time_ns < send.first_delivery_ns.load(Relaxed) {
                send.first_delivery_ns.fetch_min(time_ns, Relaxed);
            }
            let ((sender_node, _), (recipient_node, is_survivor)) = (summaries[sender], summaries[recipient]);
            if is_survivor && !send.has_survivor_delivery.load(Relaxed) {
                send.has_survivor_delivery.store(true, Relaxed);
            }
            if sender_node != recipient_node {
                links.insert(Link { connection: sender as u32, node: recipient_node });
            }
            if time_ns.saturating_sub(send.send_ns) > liveness_timeout_ns
                && !is_replayed
                && !history.infos[recipient].is_slow_reader
                && [sender, recipient].iter().all(|&index| {
                    !faults.is_disturbed(history.connections[index].daemon_key, time_ns, liveness_timeout_ns)
                })
            {
                report("P10.4", &|| format!("it was sent at {} ns, and no fault explains the delay", send.send_ns));
            }
        })?;
        Ok((findings, links, has_conflict))
    })?;
    let mut all_links = Vec::new();
    for (log_findings, links, has_conflict) in results {
        findings.merge_findings(log_findings);
        all_links.extend(links);
        history.has_invalid_positions |= has_conflict;
    }
    all_links.sort_unstable();
    Ok(all_links)
}
