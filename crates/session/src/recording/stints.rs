//! The stints that a recording has shown, as a tree. Every election begins a stint, so a long recording has thousands, and
//! nothing here may walk them one by one.

use std::collections::HashMap;

use tickproof_core::{Epoch, Stint};

/// A hash links each stint to the one before, so a stint needs no other proof, and one that is made up leads to no signed one.
#[derive(Debug)]
pub(super) struct Stints {
    /// Stints that follow each other, oldest first. The first of a run may follow any stint of another.
    runs: Vec<Vec<Stint>>,
    /// By the link that names each stint.
    places: HashMap<[u8; 14], Place>,
}

/// A run, and an index in it.
type Place = (usize, usize);

/// A stint and the known ones before it.
pub(super) struct Lineage<'a> {
    /// The beginnings of runs, newest first, each with its run's number.
    pieces: Vec<(usize, &'a [Stint])>,
}

impl Default for Stints {
    fn default() -> Self {
        Self { runs: vec![vec![Stint::default()]], places: [(Stint::default().link_to(), (0, 0))].into() }
    }
}

impl Stints {
    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn all(&self) -> impl Iterator<Item = &Stint> {
        self.runs.iter().flatten()
    }

    /// Runs stay few if older stints come first.
    pub fn note(&mut self, stint: Stint) {
        if self.places.contains_key(&stint.link_to()) {
            return;
        }
        let run = self.before(&stint).filter(|(run, at)| at + 1 == self.runs[*run].len());
        let run = run.map_or(self.runs.len(), |(run, _)| run);
        self.runs.resize_with(self.runs.len().max(run + 1), Vec::new);
        self.places.insert(stint.link_to(), (run, self.runs[run].len()));
        self.runs[run].push(stint);
    }

    fn before(&self, stint: &Stint) -> Option<Place> {
        self.places
            .get(&stint.link())
            .copied()
            .filter(|(run, at)| self.runs[*run][*at].resumed() < stint.resumed())
    }

    /// That of a stint that need not have been noted.
    pub fn lineage<'a>(&'a self, stint: &'a Stint) -> Lineage<'a> {
        let piece = |(run, at): Place| (run, &self.runs[run][..=at]);
        // Its own link finds most stints without a hash.
        let next = self.before(stint).map(|(run, at)| (run, at + 1));
        let own = next.filter(|(run, at)| self.runs[*run].get(*at) == Some(stint));
        let own = own.or_else(|| self.places.get(&stint.link_to()).copied());
        let own = own.map_or((usize::MAX, std::slice::from_ref(stint)), piece);
        Lineage {
            pieces: std::iter::successors(Some(own), |(_, it)| self.before(&it[0]).map(piece)).collect(),
        }
    }
}

impl Lineage<'_> {
    /// Newest first.
    pub fn stints(&self) -> impl Iterator<Item = Stint> {
        self.pieces.iter().flat_map(|(_, stints)| stints.iter().rev().copied())
    }

    pub fn oldest(&self) -> Stint {
        self.pieces[self.pieces.len() - 1].1[0]
    }

    /// The newest stint that both have.
    pub fn common(&self, other: &Lineage<'_>) -> Option<Stint> {
        let (mut ours, mut theirs) = (self.pieces.iter().rev(), other.pieces.iter().rev());
        let pairs = std::iter::from_fn(|| ours.next().zip(theirs.next()));
        let alike = pairs.take_while(|((run, ours), (other, theirs))| run == other && ours[0] == theirs[0]);
        alike.last().map(|((_, ours), (_, theirs))| ours[ours.len().min(theirs.len()) - 1])
    }

    pub fn has(&self, stint: &Stint) -> bool {
        let holds = |stints: &[Stint]| {
            stints.binary_search_by_key(&stint.resumed(), Stint::resumed).is_ok_and(|at| stints[at] == *stint)
        };
        self.pieces.iter().any(|(_, stints)| holds(stints))
    }

    /// The first epoch of its stints that resumed after `since`, if it has any.
    pub fn first_after(&self, since: Option<Epoch>) -> Option<Epoch> {
        let later =
            |stints: &[Stint]| stints.get(stints.partition_point(|it| Some(it.resumed()) <= since)).copied();
        self.pieces.iter().filter_map(|(_, stints)| later(stints)).map(|stint| stint.first()).min()
    }
}

/// Every tree of five stints is noted in every order, whole or in part, and compared with a walk along the links.
#[test]
fn lineages_are_those_that_the_links_give_in_whatever_order_stints_come() {
    use super::search::follows;
    for (shape, order) in (0..120).flat_map(|shape| (0..120).map(move |order| (shape, order))) {
        let (mut all, mut shape, mut order) = (vec![Stint::default()], shape, order);
        for count in 1..=5 {
            all.push(all[shape % count].next(Epoch(2 * count as u64), Epoch(2 * count as u64 + 1)).unwrap());
            shape /= count;
        }
        let (mut stints, mut rest, mut known) = (Stints::default(), all[1..].to_vec(), vec![all[0]]);
        for left in (2..=5).rev() {
            known.push(rest.remove(order % left));
            order /= left;
            stints.note(known[known.len() - 1]);
        }
        if stints.runs.len().is_multiple_of(2) {
            known.push(rest[0]);
            stints.note(rest[0]);
        }
        let before = |later: &Stint| known.iter().find(|earlier| follows(later, earlier)).copied();
        let walks =
            Vec::from_iter(all.iter().map(|it| Vec::from_iter(std::iter::successors(Some(*it), before))));
        for (ours, theirs) in walks.iter().flat_map(|ours| walks.iter().map(move |theirs| (ours, theirs))) {
            let (lineage, since) = (stints.lineage(&ours[0]), theirs[0].resumed());
            assert!(lineage.stints().eq(ours.iter().copied()) && Some(&lineage.oldest()) == ours.last());
            assert_eq!(lineage.has(&theirs[0]), ours.contains(&theirs[0]));
            assert_eq!(
                lineage.common(&stints.lineage(&theirs[0])),
                ours.iter().copied().find(|it| theirs.contains(it))
            );
            assert_eq!(
                lineage.first_after(Some(since)),
                ours.iter().filter(|it| it.resumed() > since).map(Stint::first).min()
            );
        }
    }
}
