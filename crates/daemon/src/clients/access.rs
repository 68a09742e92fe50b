//! The rules that decide which groups a client may join and send to. See `journal/access-rules.md`.

use std::rc::Rc;

use hashbrown::HashMap;
use ordercast_wire::request::Request;
use ordercast_wire::subscription::{Prefix, Target};
use serde::{Deserialize, Serialize};

use super::credentials::Credentials;

/// One `[[access]]` table. It applies to a client with any of its ids, or to every client if it has neither key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessRule {
    pub uids: Option<Vec<u32>>,
    pub gids: Option<Vec<u32>>,
    /// Prefixes of the groups that the client may join.
    pub join: Vec<String>,
    /// Prefixes of the groups and direct addresses that it may send to.
    pub send: Vec<String>,
}

impl AccessRule {
    fn applies_to(&self, credentials: &Credentials) -> bool {
        (self.uids.is_none() && self.gids.is_none())
            || self.uids.iter().flatten().any(|&uid| uid == credentials.uid)
            || self.gids.iter().flatten().any(|gid| credentials.gids.contains(gid))
    }
}

/// Sorted, and none starts with another. Only the last that is not above a name can then be its prefix.
#[derive(Default)]
struct Prefixes(Vec<String>);

impl Prefixes {
    fn new<'a>(prefixes: impl Iterator<Item = &'a String>) -> Self {
        let mut prefixes = Vec::from_iter(prefixes.cloned());
        prefixes.sort_unstable();
        prefixes.dedup_by(|prefix, previous| prefix.starts_with(previous.as_str()));
        Self(prefixes)
    }

    #[inline]
    fn has_prefix_of(&self, name: &str) -> bool {
        self.0[..self.0.partition_point(|prefix| prefix.as_str() <= name)]
            .last()
            .is_some_and(|last| name.starts_with(last))
    }
}

/// What the rules that apply to a client allow together. The default allows nothing.
#[derive(Default)]
pub struct Permissions {
    join: Prefixes,
    send: Prefixes,
}

impl Permissions {
    /// Returns the first group of `request` that is not allowed.
    #[inline]
    pub fn find_denied_group<'a>(&self, request: Request<'a>) -> Option<&'a str> {
        match request {
            Request::Send(mut content) => content.groups.find(|group| !self.send.has_prefix_of(group)),
            Request::Join(group) => (!self.join.has_prefix_of(group)).then_some(group),
            Request::Leave(_) => None,
        }
    }

    /// A prefix needs one rule that allows a join of every name that starts with it, whatever its shard.
    pub fn allows_target(&self, target: Target) -> bool {
        let (Target::Group(text) | Target::Prefix(Prefix { prefix: text, .. })) = target;
        self.join.has_prefix_of(text)
    }
}

pub struct AccessPolicy {
    rules: Vec<AccessRule>,
    /// By the indexes of the rules that apply, so that the clients of one user share their prefixes.
    permissions: HashMap<Vec<usize>, Rc<Permissions>>,
}

impl AccessPolicy {
    pub fn new(rules: Vec<AccessRule>) -> Self {
        Self { rules, permissions: HashMap::new() }
    }

    pub fn get_permissions(&mut self, credentials: &Credentials) -> Rc<Permissions> {
        let indexes = (0..self.rules.len()).filter(|&index| self.rules[index].applies_to(credentials)).collect();
        let permissions = self.permissions.entry(indexes).or_insert_with_key(|indexes| {
            let rules = indexes.iter().map(|&index| &self.rules[index]);
            let join = Prefixes::new(rules.clone().flat_map(|rule| &rule.join));
            Rc::new(Permissions { join, send: Prefixes::new(rules.flat_map(|rule| &rule.send)) })
        });
        permissions.clone()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn search_agrees_with_a_scan(prefixes in prop::collection::vec("[abé]{0,3}", 0..6), name in "[abé]{1,4}") {
            let expected = prefixes.iter().any(|prefix| name.starts_with(prefix));
            prop_assert_eq!(Prefixes::new(prefixes.iter()).has_prefix_of(&name), expected);
        }
    }

    #[test]
    fn client_has_the_union_of_the_rules_that_apply() {
        let create_rule = |uids, gids, prefix: &str| AccessRule { uids, gids, join: vec![prefix.into()], send: vec![] };
        let mut policy = AccessPolicy::new(vec![
            create_rule(None, None, "everyone"),
            create_rule(Some(vec![]), None, "nobody"),
            create_rule(Some(vec![1]), None, "user"),
            create_rule(None, Some(vec![1]), "group"),
            create_rule(Some(vec![2]), Some(vec![3]), "either"),
        ]);
        let mut list_groups = |uid, gids: &[u32]| {
            let permissions = policy.get_permissions(&Credentials { uid, gids: gids.into() });
            let groups = ["everyone", "nobody", "user", "group", "either"].into_iter();
            Vec::from_iter(groups.filter(|group| permissions.find_denied_group(Request::Join(group)).is_none()))
        };
        assert_eq!(list_groups(0, &[0]), ["everyone"]);
        assert_eq!(list_groups(1, &[2]), ["everyone", "user"]);
        assert_eq!(list_groups(2, &[9, 1]), ["everyone", "group", "either"]);
        assert_eq!(list_groups(3, &[3]), ["everyone", "either"]);
    }
}
