//! Who votes before, during and after a replacement.

/// The memberships of a replacement, in their order. The one between is joint.
pub type Members = u8;
pub const BEFORE: Members = 0;
pub const AFTER: Members = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Stays,
    Leaves,
    Joins,
}

impl Role {
    pub fn votes_in(self, members: Members) -> bool {
        !matches!((self, members), (Self::Joins, BEFORE) | (Self::Leaves, AFTER))
    }
}

/// Whether the nodes that say yes are a majority. A joint membership needs one of those before and one of those after.
pub fn majority(members: Members, nodes: impl Iterator<Item = (Role, bool)> + Clone) -> bool {
    [BEFORE, AFTER].into_iter().filter(|half| half.abs_diff(members) < 2).all(|half| {
        let voters = nodes.clone().filter(|(role, _)| role.votes_in(half));
        voters.clone().filter(|(_, yes)| *yes).count() > voters.count() / 2
    })
}
