//! Keeps, in memory, the positions that other members left when they stopped.
//!
//! A position is a floor only for the very next run that takes part. So it is handed out once, and is void as soon
//! as that node may have been let in another way.

use std::collections::BTreeMap;

use super::messages::{Position, Ticket};
use crate::member::NodeId;

pub(super) struct Keeper {
    boot: u64,
    surveys: BTreeMap<NodeId, u64>,
    kept: BTreeMap<NodeId, (Ticket, Position)>,
}

impl Keeper {
    pub(super) fn new(boot: u64) -> Self {
        Self { boot, surveys: BTreeMap::new(), kept: BTreeMap::new() }
    }

    pub(super) fn ticket(&self, node: NodeId, admissions: u64) -> Ticket {
        Ticket { boot: self.boot, surveys: self.surveys.get(&node).copied().unwrap_or(0), admissions }
    }

    /// The request may come late, after the node's next run has begun. Its ticket then shows that.
    pub(super) fn keep(&mut self, node: NodeId, ticket: Ticket, position: Position) {
        self.kept.insert(node, (ticket, position));
    }

    /// Notes that `node` is surveying, and gives it its position if that still holds.
    pub(super) fn hand_back(&mut self, node: NodeId, admissions: u64) -> Option<Position> {
        let present = self.ticket(node, admissions);
        *self.surveys.entry(node).or_default() += 1;
        self.kept.remove(&node).filter(|(ticket, _)| *ticket == present).map(|(_, position)| position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::messages::Floor;

    #[test]
    fn a_position_is_handed_back_once_and_only_if_nothing_can_have_overtaken_it() {
        let position = Position { boot: 7, floor: Floor { ballot: None, last: None }, keepers: vec![0] };
        let mut keeper = Keeper::new(1);
        keeper.keep(2, keeper.ticket(2, 0), position.clone());
        assert_eq!(keeper.hand_back(1, 0), None, "another node");
        assert_eq!([(); 2].map(|()| keeper.hand_back(2, 0)), [Some(position.clone()), None]);

        keeper.keep(2, keeper.ticket(2, 0), position.clone());
        assert_eq!(keeper.hand_back(2, 1), None, "a boot id was logged");

        let late = keeper.ticket(2, 1);
        keeper.hand_back(2, 1);
        keeper.keep(2, late, position.clone());
        assert_eq!(keeper.hand_back(2, 1), None, "the next run had asked already");

        let mut restarted = Keeper::new(2);
        restarted.keep(2, Keeper::new(1).ticket(2, 0), position);
        assert_eq!(restarted.hand_back(2, 0), None, "the keeper has forgotten who asked");
    }
}
