//! One daemon's part in a change of the host list. `sequencer/membership/quorum.rs` has the cluster's part.

use std::time::Duration;

use crate::clients::delivery::Delivery;
use crate::clients::submission::ClientTable;
use crate::format::datagram::{Suffix, append_encoded};
use crate::format::host_list::{HostList, HostListRecord};
use crate::format::item::QuorumState;
use crate::format::record::RecordType;
use crate::format::status::HostListMismatch;
use crate::node::participant::Participant;
use crate::transport::context::Context;
use crate::{Config, Host, Time};

/// How long an adoption waits for added hosts, once every active daemon has the list. It is limited because an operator
/// may start them only after `ordercast wait`, whose default timeout is 60 s.
const MAX_ADOPTION_DELAY: Duration = Duration::from_secs(10);
const DEFERRAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Why [`Node::set_hosts`](crate::Node::set_hosts) refuses a list: it and a list in use can have disjoint majorities.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostChangeError {
    #[error(
        "hosts adds {added:?} and removes {removed_count} of the cluster's {host_count} names; \
         to change more than one name, set previous_hosts to the list that the cluster uses; \
         if the cluster has already adopted these hosts, restart this daemon instead"
    )]
    SeveralNames { added: Vec<String>, removed_count: usize, host_count: usize },
    #[error("hosts: the cluster has not adopted the previous change; reload every daemon with that one first")]
    PendingChange,
}

/// What one incarnation has told the sequencer.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Proposal {
    incarnation: u64,
    own_digest: u64,
    cluster_digest: u64,
}

/// Present while the last record has [`HostListRecord::is_deferred`].
#[derive(Clone, Copy, Default)]
struct Deferral {
    check_at: Time,
    /// When every active daemon first had the list.
    agreed_at: Option<Time>,
}

impl Deferral {
    fn poll_end(&mut self, context: &mut Context, hosts: &HostList, delivery: &Delivery, quorum: &QuorumState) -> bool {
        if !context.check_interval(&mut self.check_at, DEFERRAL_CHECK_INTERVAL) {
            return false;
        }
        if matches!(&quorum.host_list_users[..], [users] if users.hosts_digest == hosts.digest) {
            self.agreed_at.get_or_insert(context.now);
        }
        self.has_expired(context.now) || !needs_added_hosts(context.config, hosts, delivery)
    }

    fn has_expired(&self, now: Time) -> bool {
        self.agreed_at.is_some_and(|time| now - time >= MAX_ADOPTION_DELAY)
    }
}

/// Whether an added host is not active, and the quorum tolerates fewer failures under `hosts` than under the cluster's list.
/// After a loss of the quorum, no majority could witness the admission of that host.
/// If it tolerates equally many and no added host is active, the cluster's list is still better as long as a suspended
/// retiring host can resume.
fn needs_added_hosts(config: &Config, hosts: &HostList, delivery: &Delivery) -> bool {
    let iterate_active_hosts = |list| {
        delivery
            .groups
            .iterate_daemons()
            .filter(move |&(name, is_suspended)| !is_suspended && HostList::contains(list, name))
    };
    let count_spare_hosts = |list| iterate_active_hosts(list).count() as isize - (list.len() / 2 + 1) as isize;
    let added_count = config.hosts.iter().filter(|host| !delivery.hosts.contains(&host.name)).count();
    let has_suspended_retiring_host = || {
        (delivery.groups.iterate_daemons())
            .any(|(name, is_suspended)| is_suspended && delivery.hosts.contains(name) && !hosts.contains(name))
    };
    let active_added_count = iterate_active_hosts(hosts).filter(|(name, _)| !delivery.hosts.contains(name)).count();
    let tie_breaker = isize::from(active_added_count == 0 && has_suspended_retiring_host());
    active_added_count < added_count && count_spare_hosts(hosts) < count_spare_hosts(&delivery.hosts) + tie_breaker
}

#[derive(Clone, Default)]
pub(crate) struct HostChange {
    /// The list of the last generation in which this daemon has seen a quorum, or else its initial list.
    pub cluster_hosts: HostList,
    /// Whether this daemon has loaded its list since `cluster_hosts` last changed. Otherwise it has missed a change.
    is_own_list_newer: bool,
    /// The last other list of a daemon that has refused this one for any reason, until this one sees a quorum. A refused
    /// daemon that has missed a change learns of the cluster's list only in this way.
    pub refuser_digest: Option<u64>,
    /// `None` until this process has seen a quorum.
    proposal: Option<Proposal>,
    deferral: Option<Deferral>,
}

impl HostChange {
    pub fn new(hosts: &HostList) -> Self {
        Self { cluster_hosts: hosts.clone(), ..Self::default() }
    }

    /// Decides whether `hosts` and `previous_hosts` may replace those in `config`.
    pub fn accept_hosts(
        &mut self,
        config: &Config,
        hosts: &[Host],
        previous_hosts: &[Host],
    ) -> Result<(), HostChangeError> {
        let [own_list, own_previous_list, next_list, previous_list] =
            [&config.hosts, &config.previous_hosts, hosts, previous_hosts].map(HostList::new);
        if (next_list.digest, previous_list.digest) == (own_list.digest, own_previous_list.digest) {
            return Ok(());
        }
        if self.refuser_digest == Some(next_list.digest) {
            (self.cluster_hosts, self.is_own_list_newer) = (next_list.clone(), false);
        }
        // `cluster_hosts` is then only this process's first file, and a restart would accept any other.
        if self.proposal.is_none() {
            (self.cluster_hosts, self.is_own_list_newer) = (next_list.clone(), false);
        }
        let check_step = |list: &HostList| {
            let added: Vec<_> =
                hosts.iter().map(|host| host.name.clone()).filter(|name| !list.contains(name)).collect();
            let removed_count = list.len() + added.len() - hosts.len();
            if added.len() + removed_count <= 1 || previous_list.digest == list.digest {
                return Ok(());
            }
            Err(HostChangeError::SeveralNames { added, removed_count, host_count: list.len() })
        };
        let is_pending = self.is_own_list_newer && own_list.digest != self.cluster_hosts.digest;
        // Other daemons can have the pending list. A reload may revert it, and otherwise must be compatible with both.
        let is_third_list = ![own_list.digest, self.cluster_hosts.digest].contains(&next_list.digest);
        if is_pending && is_third_list && check_step(&own_list).and(check_step(&self.cluster_hosts)).is_err() {
            return Err(HostChangeError::PendingChange);
        }
        check_step(&self.cluster_hosts).inspect(|()| self.is_own_list_newer = true)
    }

    /// Tells the sequencer this daemon's list, if it has changed or differs from the cluster's, or the quorum is joint.
    #[inline]
    pub fn propose_hosts(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        participant: &Participant,
        clients: &mut ClientTable,
    ) {
        let Participant { identity, delivery, .. } = participant;
        let Some(quorum) = delivery.quorum.as_ref().filter(|quorum| quorum.has_quorum) else { return };
        self.refuser_digest = None;
        if self.cluster_hosts.digest != delivery.hosts.digest {
            (self.cluster_hosts, self.is_own_list_newer) = (delivery.hosts.clone(), false);
        }
        let (incarnation, own_digest, cluster_digest) = (identity.incarnation, hosts.digest, quorum.hosts_digest);
        let proposal = Proposal { incarnation, own_digest, cluster_digest };
        let previous = self.proposal.replace(proposal).filter(|previous| previous.incarnation == incarnation);
        let stated_digest = previous.map_or(identity.hosts_digest, |previous| previous.own_digest);
        let mut is_overdue = Suffix(false);
        let is_record_due = if previous == Some(proposal) {
            let ended = self.deferral.take_if(|deferral| deferral.poll_end(context, hosts, delivery, quorum));
            is_overdue.0 = ended.is_some_and(|deferral| deferral.has_expired(context.now));
            ended.is_some()
        } else {
            let is_deferred = own_digest != cluster_digest && needs_added_hosts(context.config, hosts, delivery);
            self.deferral = is_deferred.then(Deferral::default);
            own_digest != stated_digest || own_digest != cluster_digest || quorum.is_joint
        };
        if is_record_due {
            let (mut body, is_deferred) = (Vec::new(), Suffix(self.deferral.is_some()));
            append_encoded(&mut body, &HostListRecord { hosts: hosts.clone(), is_deferred, is_overdue });
            clients.origin.push_record(RecordType::HostList, &[&body]);
            context.wake_now();
        }
    }
}

/// Returns the active daemons whose host list differs from `hosts`.
pub(crate) fn find_mismatch(quorum: &QuorumState, hosts: &HostList) -> Option<HostListMismatch> {
    let other_lists = quorum.host_list_users.iter().filter(|users| users.hosts_digest != hosts.digest);
    let daemon_count = other_lists.clone().map(|users| users.daemon_count).sum();
    let daemons = other_lists.flat_map(|users| users.names.iter().cloned()).collect();
    (daemon_count > 0).then_some(HostListMismatch { daemon_count, daemons })
}
