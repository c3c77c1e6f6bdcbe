//! Keeps, in memory, the positions that other members left when they stopped.
//!
//! A position is a floor only for the very next run that takes part. So it is handed only to the first run that asks,
//! however often, and is void as soon as that node may have been let in another way.
//!
//! A position also carries the [proof](crate::recovery::runs) of its run to a next run whose log ends just there. The stop
//! was then no more than a pause, unless another node has surveyed meanwhile: a run with an old disk may have answered it.

use std::collections::BTreeMap;

use super::messages::{Parting, Position, Ticket};
use super::types::LogId;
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
    parting: Parting,
}

impl Kept {
    /// Whether the stopped run's log surely held this entry, which is then older than any later run. One in the place of
    /// a committed entry is that entry, or is never committed and so lets nobody in.
    fn had_logged(&self, entry: Option<LogId>) -> bool {
        let both = entry.zip(self.position.floor.last);
        both.is_some_and(|(entry, last)| entry.leader_id == last.leader_id && entry.index <= last.index)
            || entry.is_some_and(|entry| self.parting.admissions.contains(&entry))
            || entry
                .zip(self.parting.committed)
                .is_some_and(|(entry, last)| entry <= last && entry.index <= last.index)
    }
}

impl Keeper {
    pub(super) fn new(boot: u64) -> Self {
        Self { boot, surveys: BTreeMap::new(), kept: BTreeMap::new() }
    }

    pub(super) fn ticket(&self, node: NodeId, admissions: &[Option<LogId>]) -> Ticket {
        Ticket {
            boot: self.boot,
            surveys: self.surveys.get(&node).copied().unwrap_or(0),
            admissions: admissions.len() as u64,
        }
    }

    /// The request may come late, after the node's next run has begun. Its ticket then shows that.
    pub(super) fn keep(&mut self, node: NodeId, ticket: Ticket, position: Position, parting: Parting) {
        self.kept.insert(node, Kept { position, ticket, owner: None, parting });
    }

    pub(super) fn has_proof(&self, node: NodeId) -> bool {
        self.kept.get(&node).is_some_and(|kept| kept.parting.is_proven)
    }

    pub(super) fn was_sound(&self, node: NodeId) -> bool {
        self.kept.get(&node).is_some_and(|kept| kept.parting.was_sound)
    }

    /// Notes that run `boot` of `node` is surveying, and gives it its position if that still holds. A run that does not
    /// say which it is gets it once.
    pub(super) fn hand_back(
        &mut self,
        node: NodeId,
        boot: Option<u64>,
        admissions: &[Option<LogId>],
    ) -> Option<Position> {
        let present = self.ticket(node, admissions);
        *self.surveys.entry(node).or_default() += 1;
        self.kept.iter_mut().for_each(|(id, kept)| kept.parting.is_proven &= *id == node);
        let holds = |kept: &Kept| {
            let since = admissions.get(kept.ticket.admissions as usize..);
            kept.ticket == Ticket { admissions: kept.ticket.admissions, ..present }
                && since.is_some_and(|since| since.iter().all(|at| kept.had_logged(*at)))
                && kept.owner.is_none_or(|owner| Some(owner) == boot)
        };
        let Kept { position, parting, .. } = self.kept.remove(&node).filter(holds)?;
        if boot.is_some() {
            let ticket = self.ticket(node, admissions);
            self.kept.insert(node, Kept { position: position.clone(), ticket, owner: boot, parting });
        }
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::messages::Floor;
    use crate::consensus::types::Ballot;

    #[test]
    fn a_position_is_handed_to_one_run_and_only_if_nothing_can_have_overtaken_it() {
        let position = Position { boot: 7, floor: Floor { ballot: None, last: None }, keepers: vec![0] };
        let mut keeper = Keeper::new(1);
        keeper.keep(2, keeper.ticket(2, &[]), position.clone(), Parting::default());
        assert_eq!(keeper.hand_back(1, Some(8), &[]), None, "another node");
        assert_eq!(
            [8, 8, 9, 8].map(|run| keeper.hand_back(2, Some(run), &[]).is_some()),
            [true, true, false, false]
        );

        keeper.keep(2, keeper.ticket(2, &[]), position.clone(), Parting::default());
        assert_eq!([(); 2].map(|()| keeper.hand_back(2, None, &[])), [Some(position.clone()), None]);

        keeper.keep(2, keeper.ticket(2, &[]), position.clone(), Parting::default());
        assert_eq!(
            [&[][..], &[None]].map(|admissions| keeper.hand_back(2, Some(8), admissions).is_some()),
            [true, false]
        );

        keeper.keep(2, keeper.ticket(2, &[]), position.clone(), Parting::default());
        assert_eq!(keeper.hand_back(2, Some(8), &[None]), None, "a boot id was logged");

        let late = keeper.ticket(2, &[None]);
        keeper.hand_back(2, Some(8), &[None]);
        keeper.keep(2, late, position.clone(), Parting::default());
        assert_eq!(keeper.hand_back(2, Some(8), &[None]), None, "the next run had asked already");

        let mut restarted = Keeper::new(2);
        restarted.keep(2, Keeper::new(1).ticket(2, &[]), position, Parting::default());
        assert_eq!(restarted.hand_back(2, Some(8), &[]), None, "the keeper has forgotten who asked");
    }

    #[test]
    fn a_keeper_that_only_catches_up_with_the_stopped_run_keeps_its_position() {
        let at = |term, index| Some(LogId::new(Ballot { term, node_id: 2 }, index));
        let position = Position { boot: 7, floor: Floor { ballot: None, last: at(3, 20) }, keepers: vec![0] };
        let holds_after = |admissions: &[Option<LogId>]| {
            let mut keeper = Keeper::new(1);
            keeper.keep(2, keeper.ticket(2, &[]), position.clone(), Parting::default());
            keeper.hand_back(2, Some(8), admissions).is_some()
        };
        assert!(holds_after(&[at(3, 12), at(3, 20)]));
        for unknown in [at(3, 21), at(4, 15), at(2, 15), None] {
            assert!(!holds_after(&[unknown, at(3, 12)]), "{unknown:?}");
        }
    }

    #[test]
    fn so_does_one_that_catches_up_with_an_earlier_leaders_committed_entries() {
        let at = |term, index| Some(LogId::new(Ballot { term, node_id: 2 }, index));
        let position = Position { boot: 7, floor: Floor { ballot: None, last: at(3, 20) }, keepers: vec![0] };
        let holds_after = |admission| {
            let (mut keeper, parting) =
                (Keeper::new(1), Parting { committed: at(2, 17), ..Parting::default() });
            keeper.keep(2, keeper.ticket(2, &[]), position.clone(), parting);
            keeper.hand_back(2, Some(8), &[admission]).is_some()
        };
        assert_eq!(
            [at(1, 5), at(2, 17), at(2, 18), at(1, 18), at(4, 15), None].map(holds_after),
            [true, true, false, false, false, false]
        );
    }

    /// The stopped run had just been elected, and had not yet seen the entry committed.
    #[test]
    fn and_one_that_gets_any_other_entry_which_the_stopped_run_had() {
        let at = |term, index| LogId::new(Ballot { term, node_id: 2 }, index);
        let position =
            Position { boot: 7, floor: Floor { ballot: None, last: Some(at(3, 20)) }, keepers: vec![0] };
        let holds_after = |admission| {
            let (mut keeper, parting) =
                (Keeper::new(1), Parting { admissions: vec![at(2, 18)], ..Parting::default() });
            keeper.keep(2, keeper.ticket(2, &[]), position.clone(), parting);
            keeper.hand_back(2, Some(8), &[Some(admission)]).is_some()
        };
        assert_eq!([at(2, 18), at(2, 19)].map(holds_after), [true, false]);
    }

    #[test]
    fn a_position_loses_its_proof_once_another_node_surveys() {
        let position = Position { boot: 7, floor: Floor { ballot: None, last: None }, keepers: vec![0] };
        let mut keeper = Keeper::new(1);
        keeper.keep(2, keeper.ticket(2, &[]), position, Parting { is_proven: true, ..Parting::default() });
        assert!(keeper.hand_back(2, Some(8), &[]).is_some() && keeper.has_proof(2));
        keeper.hand_back(1, Some(9), &[]);
        assert!(keeper.hand_back(2, Some(8), &[]).is_some() && !keeper.has_proof(2));
    }
}
