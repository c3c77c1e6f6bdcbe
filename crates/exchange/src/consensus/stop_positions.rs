//! Keeps, in memory, the positions that other members left when they stopped.
//!
//! A position is a floor only for the very next run that takes part. So it is handed only to the first run that asks,
//! however often, and is void as soon as that node may have been let in another way.
//!
//! A position also carries the [proof](crate::recovery::runs) of its run to a next run whose log ends just there. The stop
//! was then no more than a pause, unless another node has surveyed meanwhile: a run with an old disk may have answered it.

use std::collections::BTreeMap;

use super::messages::{Position, Ticket};
use crate::member::NodeId;

pub(super) struct Keeper {
    boot: u64,
    surveys: BTreeMap<NodeId, u64>,
    kept: BTreeMap<NodeId, Kept>,
}

struct Kept {
    position: Position,
    /// What the node's ticket must still be.
    ticket: Ticket,
    /// The run that has asked for it.
    owner: Option<u64>,
    has_proof: bool,
}

impl Keeper {
    pub(super) fn new(boot: u64) -> Self {
        Self { boot, surveys: BTreeMap::new(), kept: BTreeMap::new() }
    }

    pub(super) fn ticket(&self, node: NodeId, admissions: u64) -> Ticket {
        Ticket { boot: self.boot, surveys: self.surveys.get(&node).copied().unwrap_or(0), admissions }
    }

    /// The request may come late, after the node's next run has begun. Its ticket then shows that.
    pub(super) fn keep(&mut self, node: NodeId, ticket: Ticket, position: Position, has_proof: bool) {
        self.kept.insert(node, Kept { position, ticket, owner: None, has_proof });
    }

    pub(super) fn has_proof(&self, node: NodeId) -> bool {
        self.kept.get(&node).is_some_and(|kept| kept.has_proof)
    }

    /// Notes that run `boot` of `node` is surveying, and gives it its position if that still holds. A run that does not
    /// say which it is gets it once.
    pub(super) fn hand_back(&mut self, node: NodeId, boot: Option<u64>, admissions: u64) -> Option<Position> {
        let present = self.ticket(node, admissions);
        *self.surveys.entry(node).or_default() += 1;
        self.kept.iter_mut().for_each(|(id, kept)| kept.has_proof &= *id == node);
        let holds =
            |kept: &Kept| kept.ticket == present && kept.owner.is_none_or(|owner| Some(owner) == boot);
        let Kept { position, has_proof, .. } = self.kept.remove(&node).filter(holds)?;
        if boot.is_some() {
            let ticket = self.ticket(node, admissions);
            self.kept.insert(node, Kept { position: position.clone(), ticket, owner: boot, has_proof });
        }
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::messages::Floor;

    #[test]
    fn a_position_is_handed_to_one_run_and_only_if_nothing_can_have_overtaken_it() {
        let position = Position { boot: 7, floor: Floor { ballot: None, last: None }, keepers: vec![0] };
        let mut keeper = Keeper::new(1);
        keeper.keep(2, keeper.ticket(2, 0), position.clone(), false);
        assert_eq!(keeper.hand_back(1, Some(8), 0), None, "another node");
        assert_eq!(
            [8, 8, 9, 8].map(|run| keeper.hand_back(2, Some(run), 0).is_some()),
            [true, true, false, false]
        );

        keeper.keep(2, keeper.ticket(2, 0), position.clone(), false);
        assert_eq!([(); 2].map(|()| keeper.hand_back(2, None, 0)), [Some(position.clone()), None]);

        keeper.keep(2, keeper.ticket(2, 0), position.clone(), false);
        assert_eq!(
            [0, 1].map(|admissions| keeper.hand_back(2, Some(8), admissions).is_some()),
            [true, false]
        );

        keeper.keep(2, keeper.ticket(2, 0), position.clone(), false);
        assert_eq!(keeper.hand_back(2, Some(8), 1), None, "a boot id was logged");

        let late = keeper.ticket(2, 1);
        keeper.hand_back(2, Some(8), 1);
        keeper.keep(2, late, position.clone(), false);
        assert_eq!(keeper.hand_back(2, Some(8), 1), None, "the next run had asked already");

        let mut restarted = Keeper::new(2);
        restarted.keep(2, Keeper::new(1).ticket(2, 0), position, false);
        assert_eq!(restarted.hand_back(2, Some(8), 0), None, "the keeper has forgotten who asked");
    }

    #[test]
    fn a_position_loses_its_proof_once_another_node_surveys() {
        let position = Position { boot: 7, floor: Floor { ballot: None, last: None }, keepers: vec![0] };
        let mut keeper = Keeper::new(1);
        keeper.keep(2, keeper.ticket(2, 0), position, true);
        assert!(keeper.hand_back(2, Some(8), 0).is_some() && keeper.has_proof(2));
        keeper.hand_back(1, Some(9), 0);
        assert!(keeper.hand_back(2, Some(8), 0).is_some() && !keeper.has_proof(2));
    }
}
