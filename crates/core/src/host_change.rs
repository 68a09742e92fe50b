//! One daemon's part in a change of the host list. `sequencer/quorum.rs` has the cluster's part.

use crate::host_list::HostList;
use crate::item::QuorumState;
use crate::status::HostListMismatch;

/// Returns the active daemons whose host list differs from `hosts`.
pub(crate) fn find_mismatch(quorum: &QuorumState, hosts: &HostList) -> Option<HostListMismatch> {
    let other_lists = quorum.host_list_users.iter().filter(|users| users.hosts_digest != hosts.digest);
    let daemon_count = other_lists.clone().map(|users| users.daemon_count).sum();
    let daemons = other_lists.flat_map(|users| users.names.iter().cloned()).collect();
    (daemon_count > 0).then_some(HostListMismatch { daemon_count, daemons })
}
