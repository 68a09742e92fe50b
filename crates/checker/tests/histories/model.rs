//! An ideal cluster that orders and delivers each request at once. Connections are indices in `clients`.

use std::collections::{BTreeMap, BTreeSet};

use ordercast_checker::{Analysis, End, Fault, FaultKind, Scenario};
use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::Prefix;

use crate::history::{Client, Item, SentMessage, ViewItem, ViewMember, check_clients};

pub const SECOND_NS: u64 = 1_000_000_000;
pub const DAEMON_COUNT: usize = 5;

pub struct Model {
    pub clients: Vec<Client>,
    pub scenario: Scenario,
    pub time_ns: u64,
    /// The position of the latest event.
    pub position: u64,
    /// The live subscriptions, each with its connection.
    pub prefixes: Vec<(usize, Prefix<'static>)>,
    generation: u64,
    last_id: u64,
    groups: BTreeMap<String, Vec<ViewMember>>,
}

pub fn format_daemon_name(daemon: usize) -> String {
    format!("daemon-{daemon}")
}

impl Model {
    pub fn new() -> Self {
        let (clients, scenario, groups) = (Vec::new(), Scenario::new(DAEMON_COUNT), BTreeMap::new());
        let mut model = Self {
            clients,
            scenario,
            time_ns: 0,
            position: 0,
            prefixes: Vec::new(),
            generation: 1_000,
            last_id: 0,
            groups,
        };
        model.start_generation();
        model
    }

    /// Removes all groups and starts a new order. Each generation's id is lower than the previous one.
    pub fn start_generation(&mut self) {
        (self.generation, self.position) = (self.generation - 1, 0);
        self.groups.clear();
        (0..DAEMON_COUNT).for_each(|daemon| self.admit_daemon(daemon));
    }

    pub fn admit_daemon(&mut self, daemon: usize) {
        self.last_id += 1;
        let member =
            ViewMember { id: self.last_id, name: format!("@{}", format_daemon_name(daemon)), is_suspended: false };
        self.order_view(DAEMON_GROUP, ViewCause::Join, vec![member]);
    }

    pub fn open_connection(&mut self, daemon: usize) -> usize {
        self.last_id += 1;
        self.time_ns += 1_000;
        self.clients.push(Client {
            id: self.last_id,
            name: format!("client-{}", self.clients.len()),
            daemon_name: format_daemon_name(daemon),
            receives_own_messages: true,
            is_slow_reader: false,
            open_ns: self.time_ns,
            items: Vec::new(),
        });
        self.clients.len() - 1
    }

    pub fn open_member(&mut self, daemon: usize, groups: &[&str]) -> usize {
        let client = self.open_connection(daemon);
        for group in groups {
            self.join_group(client, group);
        }
        client
    }

    /// Appends `item`, unless the connection has ended.
    pub fn push_item(&mut self, client: usize, item: Item) {
        self.time_ns += 1_000;
        if self.clients[client].is_open() {
            self.clients[client].items.push((self.time_ns, item));
        }
    }

    pub fn get_member(&self, client: usize) -> ViewMember {
        let Client { id, name, daemon_name, .. } = &self.clients[client];
        ViewMember { id: *id, name: format!("{name}@{daemon_name}"), is_suspended: false }
    }

    pub fn format_direct_address(&self, client: usize) -> String {
        let ViewMember { id, name, .. } = self.get_member(client);
        Member { connection_id: id, is_suspended: false, name: &name }.format_direct_address()
    }

    fn is_member(&self, client: usize, group: &str) -> bool {
        self.groups.get(group).is_some_and(|members| members.iter().any(|member| member.id == self.clients[client].id))
    }

    pub fn join_group(&mut self, client: usize, group: &str) -> u64 {
        self.push_item(client, Item::Join(group.into()));
        if !self.is_member(client, group) {
            self.order_view(group, ViewCause::Join, vec![self.get_member(client)]);
        }
        self.position
    }

    pub fn leave_group(&mut self, client: usize, group: &str) -> u64 {
        self.push_item(client, Item::Leave(group.into()));
        if self.is_member(client, group) {
            self.order_view(group, ViewCause::Leave, vec![self.get_member(client)]);
        }
        self.position
    }

    pub fn order_view(&mut self, group: &str, cause: ViewCause, changed: Vec<ViewMember>) -> u64 {
        self.position += 2;
        let is_changed = |id: u64| changed.iter().any(|member| member.id == id);
        let members = self.groups.entry(group.into()).or_default();
        if cause == ViewCause::Join {
            members.retain(|member| !is_changed(member.id));
            members.extend(changed.clone());
        }
        let recipients = members.clone();
        members.retain(|member| !cause.is_removal() || !is_changed(member.id));
        for member in members.iter_mut().filter(|member| is_changed(member.id)) {
            member.is_suspended = cause == ViewCause::Suspended;
        }
        for member in &recipients {
            let Some(client) = self.clients.iter().position(|client| client.id == member.id) else { continue };
            let snapshot =
                if cause == ViewCause::Join && is_changed(member.id) { recipients.clone() } else { Vec::new() };
            let view = ViewItem {
                generation: self.generation,
                group: group.into(),
                cause,
                changed: changed.clone(),
                snapshot,
            };
            self.push_item(client, Item::View(self.position, view));
        }
        self.position
    }

    /// Records a send without ordering it.
    pub fn submit_message(
        &mut self,
        client: usize,
        service: Service,
        groups: &[&str],
        is_refused: bool,
    ) -> SentMessage {
        let Client { id, items, .. } = &self.clients[client];
        let send_index = items.iter().filter(|(_, item)| matches!(item, Item::Send { .. })).count() as u32;
        let groups = groups.iter().map(|group| group.to_string()).collect();
        let message =
            SentMessage { sender_id: *id, send_index, service, groups, payload: send_index.to_le_bytes().into() };
        self.push_item(client, Item::Send { message: message.clone(), is_refused });
        message
    }

    pub fn order_message(&mut self, message: &SentMessage) -> u64 {
        self.position += 2;
        for client in 0..self.clients.len() {
            let is_addressed = |group: &String| {
                self.is_member(client, group)
                    || *group == self.format_direct_address(client)
                    || self.prefixes.iter().any(|(reader, prefix)| *reader == client && prefix.matches_group(group))
            };
            let is_ignored =
                self.clients[client].id == message.sender_id && !self.clients[client].receives_own_messages;
            if self.clients[client].is_open() && !is_ignored && message.groups.iter().any(is_addressed) {
                self.push_item(client, Item::Delivery(self.position, message.clone()));
            }
        }
        self.position
    }

    pub fn send_message(&mut self, client: usize, service: Service, groups: &[&str]) -> u64 {
        let message = self.submit_message(client, service, groups, false);
        self.order_message(&message)
    }

    /// Orders one view for each group with a selected member.
    pub fn order_member_views(&mut self, cause: ViewCause, is_selected: impl Fn(&ViewMember) -> bool) {
        for (group, mut members) in self.groups.clone() {
            members.retain(&is_selected);
            if !members.is_empty() {
                self.order_view(&group, cause, members);
            }
        }
    }

    pub fn order_daemon_views(&mut self, daemon: usize, cause: ViewCause) {
        let suffix = format!("@{}", format_daemon_name(daemon));
        self.order_member_views(cause, |member| member.name.ends_with(&suffix));
    }

    pub fn end_connection(&mut self, client: usize, end: End, cause: ViewCause) {
        self.push_item(client, Item::End(end));
        let id = self.clients[client].id;
        self.order_member_views(cause, |member| member.id == id);
    }

    /// Ends the connections of the daemons, without removing them from their groups.
    pub fn end_daemon_connections(&mut self, daemons: &[usize], end: End) {
        let names: BTreeSet<String> = daemons.iter().map(|&daemon| format_daemon_name(daemon)).collect();
        for client in 0..self.clients.len() {
            if names.contains(&self.clients[client].daemon_name) {
                self.push_item(client, Item::End(end));
            }
        }
    }

    pub fn start_fault(&mut self, kind: FaultKind, daemons: &[usize]) {
        self.time_ns += 1_000;
        let daemon_names = daemons.iter().map(|&daemon| format_daemon_name(daemon)).collect();
        self.scenario.faults.push(Fault { kind, daemon_names, start_ns: self.time_ns, end_ns: None });
    }

    /// Ends the latest fault after `delay_ns`.
    pub fn end_fault(&mut self, delay_ns: u64) {
        self.time_ns += delay_ns;
        self.scenario.faults.last_mut().unwrap().end_ns = Some(self.time_ns);
    }

    pub fn crash_daemon(&mut self, daemon: usize) {
        self.start_fault(FaultKind::Kill, &[daemon]);
        self.end_daemon_connections(&[daemon], End::ConnectionLost);
        self.order_daemon_views(daemon, ViewCause::DaemonFailed);
    }

    /// Replaces each position in every history.
    pub fn map_positions(&mut self, map: impl Fn(u64) -> u64) {
        for (_, item) in self.clients.iter_mut().flat_map(|client| &mut client.items) {
            if let Item::Delivery(position, _) | Item::View(position, _) = item {
                *position = map(*position);
            }
        }
    }

    pub fn drain_connections(&mut self) {
        for client in self.clients.iter_mut().filter(|client| client.is_open()) {
            client.items.push((self.time_ns + 1_000, Item::End(End::Drained)));
        }
    }

    /// A connection and its predecessors must be in one log.
    pub fn check_history_in_one_log(&mut self) -> Analysis {
        self.drain_connections();
        check_clients(&self.clients, &self.scenario, 1)
    }

    pub fn check_history(&mut self) -> Analysis {
        self.drain_connections();
        check_clients(&self.clients, &self.scenario, 2)
    }
}
