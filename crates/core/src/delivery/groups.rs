//! The groups that have a member on this daemon, and the delivery of their messages and views.

use hashbrown::{HashMap, HashSet};
use ordercast_wire::event::{Members, View, ViewCause};
use ordercast_wire::frame::{HEADER_BYTES, split_frame};
use ordercast_wire::limits::DAEMON_GROUP;
use smallvec::SmallVec;

use super::MAX_PREFETCH_COUNT;
use crate::datagram::Malformed;
use crate::member_list::{MemberList, locate_members};
use crate::routing::{GroupName, NameStack, Route, parse_direct_name, prefetch_buckets};
use crate::status::GroupStatus;
use crate::submission::Clients;
use crate::{ClientKey, Output};

/// A message frame's sender follows its position.
const MESSAGE_BODY_OFFSET: usize = HEADER_BYTES + size_of::<u64>();

/// A local member. It repeats what delivery needs of the connection, so that delivery touches only the group.
#[derive(Clone, Copy)]
struct Recipient {
    connection_id: u64,
    /// Meaningful while `is_open`.
    client: u32,
    is_open: bool,
    receives_own_messages: bool,
}

impl Recipient {
    fn new(clients: &Clients, connection_id: u64) -> Option<Self> {
        let connection = clients.find_connection(connection_id)?;
        let (client, is_open) = (connection.client.unwrap_or(0) as u32, connection.client.is_some());
        Some(Self { connection_id, client, is_open, receives_own_messages: connection.receives_own_messages })
    }

    #[inline]
    fn select_client(&self, sender_id: u64) -> Option<ClientKey> {
        (self.is_open && (self.receives_own_messages || self.connection_id != sender_id))
            .then_some(self.client as ClientKey)
    }
}

#[derive(Default)]
struct Group {
    recipients: SmallVec<[Recipient; 1]>,
    message_count: u64,
    /// Boxed, so that a bucket of the group table fills one cache line.
    members: Box<MemberList>,
}

#[derive(Default)]
pub(crate) struct Groups {
    groups: HashMap<GroupName, Group>,
    names_by_connection: HashMap<u64, HashSet<GroupName>>,
    pub membership_count: usize,
}

impl Groups {
    /// Stops the delivery to a connection that has ended. It stays a member until its disconnect is ordered.
    pub fn close_connection(&mut self, connection_id: u64) {
        for name in self.names_by_connection.get(&connection_id).into_iter().flatten() {
            let recipients = self.groups.get_mut(name).into_iter().flat_map(|group| &mut group.recipients);
            recipients
                .filter(|recipient| recipient.connection_id == connection_id)
                .for_each(|recipient| recipient.is_open = false);
        }
    }

    pub(super) fn insert_group(&mut self, name: &str, members: &[u8]) {
        self.groups.insert(
            name.as_bytes().into(),
            Group { members: Box::new(MemberList(members.to_vec())), ..Group::default() },
        );
    }

    /// Loads the groups in `names` and announces their clients, so that the cache misses of the coming deliveries
    /// overlap. See `journal/cache-misses.md`.
    pub(super) fn prefetch_recipients(&self, output: &mut dyn Output, names: &[&[u8]]) {
        prefetch_buckets(&self.groups, names.iter().copied(), |group| group.recipients.len());
        let groups = names.iter().filter_map(|&name| self.groups.get(name));
        let recipients = groups.flat_map(|group| &group.recipients).take(MAX_PREFETCH_COUNT);
        let open_recipients = recipients.filter(|recipient| recipient.is_open);
        let clients: SmallVec<[_; MAX_PREFETCH_COUNT]> =
            open_recipients.map(|recipient| recipient.client as ClientKey).collect();
        output.prefetch_clients(&clients);
    }

    /// Delivers a message frame, and returns the number of recipients.
    pub(super) fn deliver_message(
        &mut self,
        output: &mut dyn Output,
        clients: &mut Clients,
        frame: &[u8],
    ) -> Result<usize, Malformed> {
        let route = Route::decode(frame.get(MESSAGE_BODY_OFFSET..).ok_or(Malformed)?)?;
        let mut selected = SmallVec::<[ClientKey; 32]>::new();
        let mut source_count = 0;
        for name in route.iterate_names() {
            if let Some(group) = self.groups.get_mut(name) {
                group.message_count += 1;
                if let Some(traffic) = &mut clients.traffic {
                    traffic.count_delivery(clients.caller_time, name);
                }
                selected
                    .extend(group.recipients.iter().filter_map(|recipient| recipient.select_client(route.sender_id)));
            } else if let Some(recipient) =
                parse_direct_name(name).and_then(|(connection_id, _)| Recipient::new(clients, connection_id))
            {
                selected.extend(recipient.select_client(route.sender_id));
            } else {
                continue;
            }
            source_count += 1;
        }
        if source_count > 1 {
            selected.sort_unstable();
            selected.dedup();
        }
        selected.iter().for_each(|&client| output.deliver_frame(client, frame));
        if clients.is_local(route.sender_id) {
            clients.confirm_request(output, route.sender_id);
        }
        Ok(selected.len())
    }

    /// Applies and delivers a view frame, and returns the number of recipients.
    pub(super) fn deliver_view(
        &mut self,
        output: &mut dyn Output,
        clients: &Clients,
        frame: &[u8],
    ) -> Result<usize, Malformed> {
        let view = View::decode(split_frame(frame)?.1)?;
        let group = self.groups.get_mut(view.group.as_bytes()).ok_or(Malformed)?;
        group.members.apply_change(view.cause, view.changed.0);
        let recipient_count = group.recipients.len();
        for recipient in group.recipients.iter().filter(|recipient| recipient.is_open) {
            output.deliver_frame(recipient.client as ClientKey, frame);
        }
        let local_ids: SmallVec<[_; 1]> =
            locate_members(view.changed.0).map(|(id, _)| id).filter(|&id| clients.is_local(id)).collect();
        if view.cause.is_removal() && !local_ids.is_empty() {
            // Both lists are in join order.
            let mut removed_ids = local_ids.iter().peekable();
            group.recipients.retain(|recipient| removed_ids.next_if_eq(&&recipient.connection_id).is_none());
            if group.recipients.len() < group.recipients.capacity() / 4 {
                group.recipients.shrink_to_fit();
            }
        }
        for connection_id in local_ids {
            if view.cause == ViewCause::Join {
                let recipient = Recipient::new(clients, connection_id).ok_or(Malformed)?;
                if recipient.is_open {
                    let mut frame = Vec::with_capacity(frame.len() + group.members.0.len());
                    View { snapshot: group.members.get_members(), ..view }.write(&mut frame);
                    output.deliver_frame(recipient.client as ClientKey, &frame);
                }
                group.recipients.push(recipient);
                self.names_by_connection.entry(connection_id).or_default().insert(view.group.as_bytes().into());
                self.membership_count += 1;
            } else if view.cause.is_removal() {
                let names = self.names_by_connection.get_mut(&connection_id).ok_or(Malformed)?;
                self.membership_count -= usize::from(names.remove(view.group.as_bytes()));
                if names.is_empty() {
                    self.names_by_connection.remove(&connection_id);
                } else if names.len() < names.capacity() / 8 {
                    names.shrink_to_fit();
                }
            }
        }
        if group.recipients.is_empty() && view.group != DAEMON_GROUP {
            self.groups.remove(view.group.as_bytes());
        }
        Ok(recipient_count)
    }

    /// Iterates over the name of each daemon, and whether it is suspended.
    pub fn iterate_daemons(&self) -> impl Iterator<Item = (&str, bool)> {
        let members =
            self.groups.get(DAEMON_GROUP.as_bytes()).map_or(Members::default(), |group| group.members.get_members());
        members.flatten().filter_map(|member| Some((member.name.strip_prefix('@')?, member.is_suspended)))
    }

    pub fn count_local_members(&self, name: &str) -> usize {
        self.groups.get(name.as_bytes()).map_or(0, |group| group.recipients.len())
    }

    pub fn begin_listing(&self) -> GroupCursor {
        GroupCursor(self.groups.keys().collect())
    }

    pub fn describe_next_group(&self, GroupCursor(names): &mut GroupCursor) -> Option<GroupStatus> {
        loop {
            let name = names.pop_name()?;
            if let Some(group) = self.groups.get(&name).filter(|group| !group.recipients.is_empty()) {
                return Some(GroupStatus {
                    name: String::from_utf8_lossy(&name).into(),
                    members: group.members.get_members().flatten().map(|member| member.name.into()).collect(),
                    local_member_count: group.recipients.len(),
                    message_count: group.message_count,
                });
            }
        }
    }
}

/// The groups that a listing has yet to describe.
#[derive(Debug, Default)]
pub struct GroupCursor(NameStack);
