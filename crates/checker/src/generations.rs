//! Finds the generation of each connection.
//!
//! Only views name a generation. A connection without one shares the generation of those with which it communicates.

use crate::faults::FaultIndex;
use crate::history::{History, NEVER};
use crate::violation::Findings;

/// Evidence that a connection is in the generation of `node`. Nodes number the generations, then the connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Link {
    pub connection: u32,
    pub node: u32,
}

/// Returns the node of the generation that the connection's views name, or else the connection's own node.
pub(crate) fn get_generation_node(history: &History, connection: usize) -> u32 {
    (match history.connections[connection].reported_generation {
        Some(generation_id) => history.generation_ids.partition_point(|&id| id < generation_id),
        None => history.generation_ids.len() + connection,
    }) as u32
}

fn find_root(parents: &mut [u32], mut node: u32) -> u32 {
    while parents[node as usize] != node {
        parents[node as usize] = parents[parents[node as usize] as usize];
        node = parents[node as usize];
    }
    node
}

/// Sets `Connection::generation`, and returns the number of identified generations.
pub(crate) fn assign_generations(
    history: &mut History,
    mut links: Vec<Link>,
    faults: &FaultIndex,
    findings: &mut Findings,
) -> u64 {
    for (index, connection) in history.connections.iter().enumerate() {
        let nodes = connection.changing_views.iter().map(|&view| history.get_generation(&history.views[view]));
        let own_node = get_generation_node(history, index);
        links.extend(nodes.filter(|&node| node != own_node).map(|node| Link { connection: index as u32, node }));
    }
    let mut parents: Vec<u32> = (0..(history.generation_ids.len() + history.infos.len()) as u32).collect();
    for Link { connection, node } in links {
        let roots = [get_generation_node(history, connection as usize), node].map(|node| find_root(&mut parents, node));
        let (low, high) = (roots[0].min(roots[1]), roots[0].max(roots[1]));
        if low != high && history.is_generation_identified(high) {
            history.has_invalid_positions = true;
            let info = &history.infos[connection as usize];
            findings
                .add_violation("P9.3", &[info.connection_id], &[], || format!("{info} has events in two generations"));
        } else {
            parents[high as usize] = low;
        }
    }
    // A connection is in the final generation if it survived, or if no fault after its start can end a generation.
    let survivors = (0..history.infos.len()).filter(|&index| history.infos[index].is_survivor());
    if let Some(final_root) = survivors.map(|index| find_root(&mut parents, get_generation_node(history, index))).min()
    {
        for (index, info) in history.infos.iter().enumerate() {
            let root = find_root(&mut parents, get_generation_node(history, index));
            if !history.is_generation_identified(root)
                && (info.is_survivor() || !faults.has_overrun(info.open_ns..NEVER))
            {
                parents[root as usize] = final_root;
            }
        }
    }
    for index in 0..history.infos.len() {
        history.connections[index].generation = find_root(&mut parents, get_generation_node(history, index));
    }
    history.generation_ids.len() as u64
}
