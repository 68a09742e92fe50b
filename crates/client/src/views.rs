//! The current members of each joined group.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;

use ordercast_wire::DecodeError;
use ordercast_wire::event::{Members, View, ViewCause};

use crate::Member;

#[derive(Debug, Default)]
pub struct Views(HashMap<String, BTreeMap<u64, Member>>);

impl Views {
    pub fn get_members(&self, group: &str) -> Option<impl ExactSizeIterator<Item = &Member> + use<'_>> {
        self.0.get(group).map(BTreeMap::values)
    }

    pub fn apply_view<'a>(&mut self, view: &View<'a>, own_connection_id: u64) -> Result<(), DecodeError> {
        let convert_members = |members: Members<'a>| members.map(|member| member.map(Member::from));
        let (changed, snapshot) = (convert_members(view.changed), convert_members(view.snapshot));
        self.update_group(view.group, view.cause, changed, snapshot, own_connection_id)
    }

    pub fn apply_owned_view(&mut self, view: &crate::View, own_connection_id: u64) {
        let [changed, snapshot] = [&view.changed, &view.snapshot].map(|members| members.iter().cloned().map(Ok));
        let Ok(()) = self.update_group::<Infallible, _>(&view.group, view.cause, changed, snapshot, own_connection_id);
    }

    fn update_group<E, I: Iterator<Item = Result<Member, E>>>(
        &mut self,
        group: &str,
        cause: ViewCause,
        changed: I,
        snapshot: I,
        own_connection_id: u64,
    ) -> Result<(), E> {
        let mut snapshot = snapshot.map(|member| member.map(|member| (member.connection_id, member))).peekable();
        if snapshot.peek().is_some() {
            self.0.insert(group.to_owned(), snapshot.collect::<Result<_, _>>()?);
            return Ok(());
        }
        let Some(members) = self.0.get_mut(group) else { return Ok(()) };
        for member in changed {
            let mut member = member?;
            if cause.is_removal() {
                members.remove(&member.connection_id);
                continue;
            }
            if cause != ViewCause::Join {
                member.is_suspended = cause == ViewCause::Suspended;
            }
            members.insert(member.connection_id, member);
        }
        if !members.contains_key(&own_connection_id) {
            self.0.remove(group);
        }
        Ok(())
    }
}
