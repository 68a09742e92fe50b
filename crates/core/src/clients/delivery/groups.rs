//! The groups and prefixes that have a recipient on this daemon, and the delivery of their messages and views.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;

use hashbrown::HashMap;
use ordercast_wire::event::{Members, View, ViewCause};
use ordercast_wire::frame::{HEADER_BYTES, split_frame};
use ordercast_wire::lease::is_election_group;
use ordercast_wire::limits::DAEMON_GROUP;
use smallvec::SmallVec;

use super::ItemError;
use super::prefix_load::{PrefixLoad, are_subscribers_dense};
use super::state_views::StateViews;
use super::{BYTES_PER_WORK_UNIT, MAX_PREFETCH_COUNT};
use crate::base::member_list::{MemberList, locate_members, sum_bytes};
use crate::clients::submission::ClientTable;
use crate::format::datagram::Malformed;
use crate::format::group_table::{GroupCursor, GroupTable};
use crate::format::item::MemberStateChange;
use crate::format::prefix_table::{LOOKUPS_PER_DELIVERY, OwnedPrefix, PrefixTable};
use crate::format::routing::{GroupName, Route, parse_direct_name};
use crate::format::status::GroupStatus;
use crate::{ClientKey, Output};

/// A message frame's sender follows its position.
const MESSAGE_BODY_OFFSET: usize = HEADER_BYTES + size_of::<u64>();

/// A local member. It repeats what delivery needs of the connection, so that delivery touches only the group.
#[derive(Clone, Copy, Default)]
struct Recipient {
    connection_id: u64,
    /// Meaningful unless [`Groups::closed_counts`] lists the connection.
    client: u32,
    receives_own_messages: bool,
}

impl Recipient {
    /// Returns `None` unless the connection is open.
    fn new(clients: &ClientTable, connection_id: u64) -> Option<Self> {
        let connection = clients.find_connection(connection_id)?;
        let client = connection.client? as u32;
        Some(Self { connection_id, client, receives_own_messages: connection.receives_own_messages })
    }

    /// Returns `None` unless `name` is the direct address of an open connection.
    fn from_address(clients: &ClientTable, name: &[u8]) -> Option<Self> {
        let (connection_id, daemon_name) = parse_direct_name(name)?;
        let is_own_name = clients.find_connection(connection_id)?.get_daemon_name() == daemon_name.as_bytes();
        Self::new(clients, connection_id).filter(|_| is_own_name)
    }

    #[inline]
    fn select_client(&self, sender_id: u64) -> Option<ClientKey> {
        (self.receives_own_messages || self.connection_id != sender_id).then_some(self.client as ClientKey)
    }
}

/// Those of one prefix.
#[derive(Default)]
struct Subscribers {
    recipients: Vec<Recipient>,
    /// The last [`Groups::selection_count`] that has taken them, so that a message to many groups does that only once.
    selection_number: Cell<u64>,
}

#[derive(Default)]
struct Group {
    recipients: SmallVec<[Recipient; 1]>,
    message_count: u64,
    /// Boxed, so that a bucket of the group table fills one cache line.
    membership: Box<Membership>,
}

#[derive(Default)]
struct Membership {
    /// The sequencer's index of the group.
    index: u32,
    members: MemberList,
    /// [`sum_bytes`] of `members`.
    checksum: Wrapping<u8>,
}

impl Membership {
    /// Precedes each view that is built from `members`.
    fn verify_members(&self) -> Result<(), ItemError> {
        if sum_bytes(&self.members.0) == self.checksum { Ok(()) } else { Err(ItemError::ChecksumMismatch) }
    }
}

/// The number of groups of each local connection that has any.
type MembershipCounts = HashMap<u64, usize>;

impl Group {
    #[inline]
    fn iterate_open_recipients(&self, closed_counts: &MembershipCounts) -> impl Iterator<Item = &Recipient> {
        self.recipients
            .iter()
            .filter(|each| closed_counts.is_empty() || !closed_counts.contains_key(&each.connection_id))
    }

    fn deliver_view(
        &self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        closed_counts: &MembershipCounts,
        frame: &[u8],
    ) {
        self.iterate_open_recipients(closed_counts)
            .for_each(|each| clients.subscribers.deliver_event(output, each.client as ClientKey, frame));
    }
}

#[derive(Default)]
pub(crate) struct Groups {
    groups: GroupTable<Group>,
    names_by_index: BTreeMap<u32, GroupName>,
    /// The connection id and the group index of every member of `groups`, on any daemon.
    memberships: BTreeSet<(u64, u32)>,
    open_counts: MembershipCounts,
    /// An ended connection stays a member until its views arrive.
    closed_counts: MembershipCounts,
    /// The sum of `open_counts`.
    pub membership_count: usize,
    /// The members of the group of the daemons that are daemons.
    daemon_count: usize,
    /// They precede every further item.
    state_views: Option<StateViews>,
    /// The open connections that have subscribed to each prefix, and the prefixes of each of those.
    subscribers: PrefixTable<Subscribers>,
    /// The calls of [`Self::select_subscribers`].
    selection_count: u64,
    prefixes_by_connection: HashMap<u64, BTreeSet<OwnedPrefix>>,
    pub(super) prefix_load: PrefixLoad,
}

impl Groups {
    /// Stops the delivery to a connection that has ended.
    pub fn close_connection(&mut self, connection_id: u64) {
        if let Some(group_count) = self.open_counts.remove(&connection_id) {
            self.membership_count -= group_count;
            self.closed_counts.insert(connection_id, group_count);
        }
        for prefix in self.prefixes_by_connection.remove(&connection_id).unwrap_or_default() {
            self.remove_subscription(connection_id, &prefix);
        }
    }

    /// Returns whether the subscription is new.
    pub(super) fn add_subscription(&mut self, clients: &ClientTable, connection_id: u64, prefix: &OwnedPrefix) -> bool {
        let Some(recipient) = Recipient::new(clients, connection_id) else { return false };
        let is_new = self.prefixes_by_connection.entry(connection_id).or_default().insert(prefix.clone());
        self.subscribers.update_value(prefix, |Subscribers { recipients, .. }| {
            recipients.extend(is_new.then_some(recipient));
            true
        });
        is_new
    }

    /// Returns whether the connection had the subscription.
    pub(super) fn remove_subscription(&mut self, connection_id: u64, prefix: &OwnedPrefix) -> bool {
        self.prefix_load.restart_sample();
        self.subscribers.update_value(prefix, |Subscribers { recipients, .. }| {
            recipients.retain(|recipient| recipient.connection_id != connection_id);
            !recipients.is_empty()
        });
        self.prefixes_by_connection.get_mut(&connection_id).is_some_and(|prefixes| prefixes.remove(prefix))
    }

    /// For tests.
    pub fn corrupt_member_list(&mut self, name: &str) {
        let group = self.groups.find_group_mut(name.as_bytes()).expect("the group has a local member");
        group.membership.members.0[0] ^= 1;
    }

    pub(super) fn insert_group(&mut self, index: u32, name: &str, members: &[u8]) {
        self.names_by_index.insert(index, name.as_bytes().into());
        self.memberships.extend(locate_members(members).map(|(id, _)| (id, index)));
        *self.groups.find_or_insert_group(name.as_bytes(), Group::default).membership =
            Membership { index, members: MemberList(members.to_vec()), checksum: sum_bytes(members) };
        if name == DAEMON_GROUP {
            self.daemon_count = self.iterate_daemons().count();
        }
    }

    /// Loads the groups in `names` and announces their clients, so that the cache misses of the coming deliveries
    /// overlap. See `journal/cache-misses.md`.
    pub(super) fn prefetch_recipients(&self, output: &mut dyn Output, names: &[&[u8]]) {
        let hashes: SmallVec<[_; MAX_PREFETCH_COUNT]> = names.iter().map(|name| self.groups.hash_name(name)).collect();
        self.groups.prefetch_buckets(&hashes, |group| group.recipients.len());
        let groups = names.iter().filter_map(|&name| self.groups.find_group(name));
        let recipients = groups.flat_map(|group| group.iterate_open_recipients(&self.closed_counts));
        let clients: SmallVec<[_; MAX_PREFETCH_COUNT]> =
            recipients.take(MAX_PREFETCH_COUNT).map(|recipient| recipient.client as ClientKey).collect();
        output.prefetch_clients(&clients);
    }

    /// Delivers a message frame, and returns the number of recipients.
    pub(super) fn deliver_message(
        &mut self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        frame: &[u8],
        confirms_request: bool,
    ) -> Result<usize, Malformed> {
        let route = Route::decode(frame.get(MESSAGE_BODY_OFFSET..).ok_or(Malformed)?)?;
        let mut selected = SmallVec::new();
        match self.select_recipients(clients, route, &mut selected) {
            None => self.prefix_load.record_message(&selected, frame.len()),
            Some(member_count) if are_subscribers_dense(selected.len(), member_count) => {
                self.record_dense_message(route, frame.len())
            }
            Some(_) => {}
        }
        selected.iter().for_each(|&client| clients.subscribers.deliver_event(output, client, frame));
        if confirms_request && clients.is_local(route.sender_id) {
            debug_assert!(
                clients.can_confirm_message(route.sender_id, route.is_safe),
                "a message confirms another request"
            );
            clients.confirm_request(output, route.sender_id);
        }
        Ok(selected.len())
    }

    /// Returns the work of the prefix table since the last call, in deliveries.
    #[inline]
    pub(super) fn take_prefix_work(&self) -> usize {
        self.subscribers.take_lookup_count() / LOOKUPS_PER_DELIVERY
    }

    /// Attributes a message that also has members here to its prefix subscribers.
    fn record_dense_message(&mut self, route: Route, byte_count: usize) {
        let mut subscribers = SmallVec::new();
        if self.prefix_load.has_sample() {
            self.select_subscribers(route, &mut subscribers);
            subscribers.sort_unstable();
            subscribers.dedup();
        }
        self.prefix_load.record_dense_message(&subscribers, byte_count);
    }

    /// Adds the clients with a prefix of a group of `route` to `selected`, and returns the number of those prefixes.
    #[inline]
    fn select_subscribers(&mut self, route: Route, selected: &mut SmallVec<[ClientKey; 32]>) -> usize {
        if self.subscribers.is_empty() {
            return 0;
        }
        self.selection_count += 1;
        let mut prefix_count = 0;
        for name in route.iterate_names().filter(|name| !is_election_group(name)) {
            self.subscribers.for_each_match(name, |Subscribers { recipients, selection_number }| {
                if selection_number.replace(self.selection_count) != self.selection_count {
                    selected.extend(recipients.iter().filter_map(|recipient| recipient.select_client(route.sender_id)));
                    prefix_count += 1;
                }
            });
        }
        prefix_count
    }

    /// Fills the empty `selected` with the clients that a message is for, and counts the message. Returns an upper bound of
    /// its recipients without the prefixes, or `None` if this daemon gets it only for those.
    #[inline]
    pub(super) fn select_recipients(
        &mut self,
        clients: &mut ClientTable,
        route: Route,
        selected: &mut SmallVec<[ClientKey; 32]>,
    ) -> Option<usize> {
        let (mut source_count, mut member_count) = (self.select_subscribers(route, selected), None);
        for name in route.iterate_names() {
            let previous_count = selected.len();
            if let Some(group) = self.groups.find_group_mut(name) {
                group.message_count += 1;
                if let Some(traffic) = &mut clients.traffic {
                    traffic.count_delivery(clients.caller_time, name);
                }
                let recipients = group.iterate_open_recipients(&self.closed_counts);
                selected.extend(recipients.filter_map(|recipient| recipient.select_client(route.sender_id)));
            } else if let Some(recipient) = Recipient::from_address(clients, name) {
                selected.extend(recipient.select_client(route.sender_id));
            } else {
                continue;
            }
            source_count += 1;
            *member_count.get_or_insert(0) += selected.len() - previous_count;
        }
        if source_count > 1 {
            selected.sort_unstable();
            selected.dedup();
        }
        member_count
    }

    /// Applies and delivers the view of a join or a removal, and returns the number of recipients.
    pub(super) fn deliver_view(
        &mut self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        frame: &[u8],
    ) -> Result<usize, ItemError> {
        let view = View::decode(split_frame(frame)?.1)?;
        let recipient_count = self.apply_view(output, clients, view, frame)?;
        if view.group == DAEMON_GROUP {
            // A count of the whole list for each admission would make a formation cubic in the number of daemons.
            let changed_count = filter_daemons(view.changed).count();
            self.daemon_count = match view.cause {
                ViewCause::Join => self.daemon_count + changed_count,
                _ => self.daemon_count.saturating_sub(changed_count),
            };
            clients.set_daemon_count(self.daemon_count);
        }
        Ok(recipient_count)
    }

    fn apply_view(
        &mut self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        view: View,
        frame: &[u8],
    ) -> Result<usize, ItemError> {
        let group = self.groups.find_group_mut(view.group.as_bytes()).ok_or(Malformed)?;
        group.membership.checksum += group.membership.members.apply_change(view.cause, view.changed.0);
        group.deliver_view(output, clients, &self.closed_counts, frame);
        let (recipient_count, index) = (group.recipients.len(), group.membership.index);
        let changed_ids = locate_members(view.changed.0).map(|(id, _)| id);
        let local_ids: SmallVec<[_; 1]> = changed_ids.clone().filter(|&id| clients.is_local(id)).collect();
        if local_ids.is_empty()
            && matches!(view.cause, ViewCause::Join | ViewCause::Leave)
            && let Some(recipient) = group.recipients.first()
        {
            let member_count = group.membership.members.0.len() / view.changed.0.len().max(1);
            clients.record_foreign_change(recipient.connection_id, member_count);
        }
        if view.cause == ViewCause::Join {
            if !local_ids.is_empty() {
                group.membership.verify_members()?;
            }
            self.memberships.extend(changed_ids.map(|id| (id, index)));
            for connection_id in local_ids {
                let recipient = Recipient::new(clients, connection_id);
                let counts = if recipient.is_some() { &mut self.open_counts } else { &mut self.closed_counts };
                *counts.entry(connection_id).or_default() += 1;
                if let Some(Recipient { client, .. }) = recipient {
                    self.membership_count += 1;
                    let mut frame = Vec::with_capacity(frame.len() + group.membership.members.0.len());
                    View { snapshot: group.membership.members.get_members(), ..view }.write(&mut frame);
                    clients.subscribers.deliver_event(output, client as ClientKey, &frame);
                }
                group.recipients.push(recipient.unwrap_or(Recipient { connection_id, ..Recipient::default() }));
            }
            return Ok(recipient_count);
        }
        changed_ids.for_each(|id| _ = self.memberships.remove(&(id, index)));
        if !local_ids.is_empty() {
            // Both lists are in join order.
            let mut removed_ids = local_ids.iter().peekable();
            group.recipients.retain(|recipient| removed_ids.next_if_eq(&&recipient.connection_id).is_none());
            if group.recipients.len() < group.recipients.capacity() / 4 {
                group.recipients.shrink_to_fit();
            }
        }
        for connection_id in local_ids {
            self.membership_count -= usize::from(decrement_count(&mut self.open_counts, connection_id));
            decrement_count(&mut self.closed_counts, connection_id);
        }
        if group.recipients.is_empty() && view.group != DAEMON_GROUP {
            locate_members(&group.membership.members.0).for_each(|(id, _)| _ = self.memberships.remove(&(id, index)));
            self.names_by_index.remove(&index);
            self.groups.remove_group(view.group.as_bytes());
        }
        Ok(recipient_count)
    }

    pub(super) fn begin_state_views(&mut self, change: MemberStateChange) {
        self.state_views = Some(StateViews::new(change, &self.memberships));
    }

    #[inline]
    pub(super) fn has_state_views(&self) -> bool {
        self.state_views.is_some()
    }

    /// Delivers the next view of a suspension or a resumption through the buffer `frame`, and returns its work.
    pub(super) fn deliver_state_view(
        &mut self,
        output: &mut dyn Output,
        clients: &mut ClientTable,
        frame: &mut Vec<u8>,
    ) -> Result<usize, ItemError> {
        let Some((index, views)) = self.state_views.as_mut().and_then(|views| Some((views.pop_group_index()?, views)))
        else {
            self.state_views = None;
            return Ok(0);
        };
        let name = self.names_by_index.get(&index).ok_or(Malformed)?;
        let group = self.groups.find_group_mut(name).ok_or(Malformed)?;
        group.membership.verify_members()?;
        views.apply_view(index, str::from_utf8(name).map_err(|_| Malformed)?, &mut group.membership.members, frame);
        group.membership.checksum = sum_bytes(&group.membership.members.0);
        group.deliver_view(output, clients, &self.closed_counts, frame);
        let scanned_bytes = group.membership.members.0.len();
        Ok(group.recipients.len() * (1 + frame.len() / BYTES_PER_WORK_UNIT) + scanned_bytes / BYTES_PER_WORK_UNIT)
    }

    /// Iterates over the name of each daemon, and whether it is suspended.
    pub fn iterate_daemons(&self) -> impl Iterator<Item = (&str, bool)> {
        let group = self.groups.find_group(DAEMON_GROUP.as_bytes());
        filter_daemons(group.map_or(Members::default(), |group| group.membership.members.get_members()))
    }

    #[inline]
    pub fn count_daemons(&self) -> usize {
        self.daemon_count
    }

    pub fn has_member(&self, name: &str, connection_id: u64) -> bool {
        let group = self.groups.find_group(name.as_bytes());
        group.is_some_and(|group| self.memberships.contains(&(connection_id, group.membership.index)))
    }

    pub fn count_local_members(&self, name: &str) -> usize {
        self.groups.find_group(name.as_bytes()).map_or(0, |group| group.recipients.len())
    }

    pub fn begin_listing(&self) -> GroupCursor {
        self.groups.create_cursor()
    }

    pub fn describe_next_group(&self, cursor: &mut GroupCursor) -> Option<GroupStatus> {
        loop {
            if let Some(group) = self.describe_group(&self.groups.advance_cursor(cursor)?) {
                return Some(group);
            }
        }
    }

    pub fn describe_group(&self, name: &[u8]) -> Option<GroupStatus> {
        let group = self.groups.find_group(name).filter(|group| !group.recipients.is_empty())?;
        Some(GroupStatus {
            name: String::from_utf8_lossy(name).into(),
            members: group.membership.members.get_members().flatten().map(|member| member.name.into()).collect(),
            local_member_count: group.recipients.len(),
            message_count: group.message_count,
        })
    }
}

/// Returns whether `counts` had the connection.
fn decrement_count(counts: &mut MembershipCounts, connection_id: u64) -> bool {
    let Some(count) = counts.get_mut(&connection_id) else { return false };
    *count -= 1;
    if *count == 0 {
        counts.remove(&connection_id);
    }
    true
}

/// Iterates over the name of each daemon among `members` of [`DAEMON_GROUP`], and whether it is suspended.
fn filter_daemons(members: Members<'_>) -> impl Iterator<Item = (&str, bool)> {
    members.flatten().filter_map(|member| Some((member.name.strip_prefix('@')?, member.is_suspended)))
}
