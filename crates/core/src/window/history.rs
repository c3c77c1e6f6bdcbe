//! Which history a subscription's results came from, and whether an update continues it.
//!
//! Every signature names its history: a [`Timeline`] for each recovery, and within that a [`Stint`] for each stop.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Subscription;
use crate::advance::Advance;
use crate::stint::Branch;
use crate::{Answer, Content, Epoch, Event, QueryId, Rejection, Stint, Timeline};

/// Stands for the key of a mark whose timeline is not known.
const ANY_SERIAL: u32 = u32::MAX;
/// How many stints a query remembers of those that began before its last result. A rollback of more restarts than that is told with no epoch.
const STINTS_KEPT: usize = 64;

/// What a result shows of the history that it came from. A query that [resumes](crate::Start::Resume) with it is told
/// if that history has been given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u64>", into = "Vec<u64>")]
pub struct HistoryMark {
    /// The newest key that has signed for the query.
    serial: u32,
    /// Where the query's furthest result ends, or 0 before any. An earlier run may have got further than this one.
    edge: u64,
    /// The newest stint that has signed for it, if that is known.
    stint: Option<Stint>,
    /// If an earlier stint than that began after the result, the first such. It shows that the result has outlived the loss of both.
    successor: Option<Stint>,
}

/// That some of a query's results came from a history that was given up. See [`Event::Rewritten`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rewrite {
    /// The first epoch that may differ, if that is known.
    pub from: Option<Epoch>,
}

impl Rewrite {
    /// The event that tells of it.
    pub fn event(self, query: QueryId) -> Event {
        Event::Rewritten { query, from: self.from }
    }
}

impl HistoryMark {
    /// For a result of which only the epoch and the timeline are known. Any stint may have proven it, so it counts as lost
    /// if it lies within a stop of the exchange.
    pub fn new(epoch: Epoch, timeline: Timeline) -> Self {
        let serial = timeline.0.saturating_mul(Timeline::SERIALS);
        Self { serial, edge: 0, stint: Some(Stint::default()), successor: None }.at(epoch)
    }

    /// Like [`Self::new`], if not even the timeline is known.
    pub fn of_any_timeline(epoch: Epoch) -> Self {
        Self { serial: ANY_SERIAL, ..Self::new(epoch, Timeline(0)) }
    }

    /// For the `earlier` result of the same query, if any, which this one has followed with no rewrite.
    pub fn back_at(self, earlier: Option<Self>) -> Self {
        Self { edge: earlier.map_or(0, |earlier| earlier.edge), ..self }
    }

    /// For another result of the same query and timeline, of which only the epoch is known.
    pub fn at(self, epoch: Epoch) -> Self {
        Self { edge: epoch.0.saturating_add(1), ..self }
    }

    /// Whether the result comes before `epoch`.
    pub fn is_before(&self, epoch: Epoch) -> bool {
        self.edge <= epoch.0
    }

    /// The first epoch on which the result does not depend, given the edge of its query's `AS OF`.
    fn reach(&self, as_of: u64) -> Epoch {
        Epoch(if self.edge == 0 { 0 } else { self.edge.max(as_of) })
    }

    /// The timeline that proved the result.
    pub fn timeline(&self) -> Timeline {
        Timeline::of(self.known_serial().unwrap_or(0))
    }

    /// Its timeline, and the epoch at which its stint resumed. Both rise as history goes on.
    pub fn generation(&self) -> (Timeline, Epoch) {
        (self.timeline(), self.stint.unwrap_or_default().resumed())
    }

    /// The newest stint that has signed for the result, if that is known.
    pub fn stint(&self) -> Option<Stint> {
        self.stint
    }

    /// Puts marks in the order in which the exchange signed them: by key, and then by stint.
    pub fn era(&self) -> (u32, Epoch) {
        (self.known_serial().unwrap_or(0), self.generation().1)
    }

    fn enter(&mut self, stint: Option<Stint>) {
        if std::mem::replace(&mut self.stint, stint) != stint {
            self.successor = None;
        }
    }

    fn known_serial(&self) -> Option<u32> {
        (self.serial != ANY_SERIAL).then_some(self.serial)
    }
}

impl TryFrom<Vec<u64>> for HistoryMark {
    type Error = &'static str;

    fn try_from(numbers: Vec<u64>) -> Result<Self, Self::Error> {
        const DAMAGED: &str = "a mark is damaged";
        let (&[serial, edge], rest) = numbers.split_first_chunk().ok_or(DAMAGED)?;
        let [stint, successor] = match rest.as_chunks() {
            // A mark from before stints has four counts.
            ([], [] | [_, _, _, _]) => [None; 2],
            (stints @ ([_] | [_, _]), []) => {
                [0, 1].map(|at| stints.get(at).copied().map(Stint::from_numbers))
            }
            _ => return Err(DAMAGED),
        };
        Ok(Self { serial: serial.try_into().map_err(|_| DAMAGED)?, edge, stint, successor })
    }
}

impl From<HistoryMark> for Vec<u64> {
    fn from(HistoryMark { serial, edge, stint, successor }: HistoryMark) -> Self {
        [serial.into(), edge]
            .into_iter()
            .chain(stint.into_iter().chain(successor).flat_map(Stint::to_numbers))
            .collect()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    /// That of the last result. `None` while any history will do.
    mark: Option<HistoryMark>,
    /// What the next result follows.
    rewrite: Option<Rewrite>,
    /// Whether the mark's stint is of an earlier timeline than its key.
    is_crossing: bool,
    /// Whether it has crossed without the key that tells the branch, so that the stints must.
    lacks_branch: bool,
    /// The stints that it has left or been shown, newest first. Only their hashes say which of them the mark's follows.
    earlier: Option<Arc<Vec<Stint>>>,
}

impl Subscription {
    /// The mark of its last result, or of the history that it is in.
    pub(crate) fn mark(&self) -> Option<HistoryMark> {
        self.history.mark
    }

    /// The epoch of the first result that it has passed over, until it has the next.
    pub(crate) fn skipped(&self) -> Option<Epoch> {
        self.skipped
    }

    /// See [`Series::skip`](crate::Series::skip).
    pub(crate) fn skip(
        &mut self,
        from: Epoch,
        to: Epoch,
        dropped: Option<(Option<HistoryMark>, Option<Rewrite>)>,
    ) -> Option<Rewrite> {
        let History { mark, rewrite, .. } = &mut self.history;
        if let Some((taken, untold)) = dropped {
            *mark = mark.map(|mark| mark.back_at(taken));
            *rewrite = untold.into_iter().chain(*rewrite).min();
        }
        self.lose_aim();
        self.begin_anew(to);
        self.skipped = (from < to).then_some(from);
        self.history.rewrite
    }
}

impl History {
    /// That of the result with this mark. It keeps the stints that lead to its own, if the result is of that too.
    pub fn after(&self, mark: HistoryMark) -> Self {
        let earlier = self.earlier.clone().filter(|_| self.stint() == mark.stint);
        Self { mark: Some(mark), earlier, ..Self::default() }
    }

    pub fn timeline(&self) -> Option<Timeline> {
        self.mark?.known_serial().map(Timeline::of)
    }

    pub fn stint(&self) -> Option<Stint> {
        self.mark?.stint
    }

    /// Where the query's last result ends, if it has had one.
    pub fn last_end(&self) -> Option<u64> {
        Some(self.mark?.edge).filter(|edge| *edge > 0)
    }

    /// Whether only keys below `serial` have signed for it.
    pub fn predates_key(&self, serial: u32) -> bool {
        self.mark.is_some_and(|mark| mark.known_serial() < Some(serial))
    }

    /// Whether a result that has not been undone depends on `epoch`, given the edge of the query's `AS OF`.
    pub fn has_passed(&self, epoch: Epoch, as_of: u64) -> bool {
        self.mark.is_some_and(|mark| epoch < mark.reach(as_of))
            && self.rewrite.is_none_or(|told| Some(epoch) < told.from)
    }

    /// Goes on in `stint`, or else in any, and under the key with this serial if that is newer.
    pub fn follow(&mut self, serial: u32, stint: Option<Stint>) {
        let mark = self.mark.get_or_insert_default();
        mark.serial = mark.known_serial().unwrap_or(0).max(serial);
        mark.enter(stint);
        (self.is_crossing, self.lacks_branch) = (false, false);
    }

    /// Goes on in the timeline of key `serial`, whose stints are yet to be compared with `stint`.
    pub fn cross(&mut self, serial: u32, stint: Option<Stint>, lacks_branch: bool) {
        let lacks_branch = lacks_branch || self.lacks_branch;
        self.follow(serial, stint);
        (self.is_crossing, self.lacks_branch) = (true, lacks_branch);
    }

    /// Call after an update, with the stint that it had `before`, the stamps that the update showed, and its results.
    pub fn remember(
        &mut self,
        before: Option<Stint>,
        between: &[[u8; 32]],
        as_of: u64,
        answers: &mut [Answer],
    ) {
        let Some(mark @ HistoryMark { stint: Some(ours), .. }) = self.mark else { return };
        if !between.is_empty() || before.is_some_and(|before| before != ours) {
            let mut earlier = Vec::from_iter(self.leading_to(ours, between, before));
            let edge = answers.first().map_or(mark, Answer::mark).reach(as_of);
            earlier.truncate(earlier.partition_point(|stint| stint.first() >= edge) + STINTS_KEPT);
            self.earlier = Some(Arc::new(earlier));
        }
        let Some(earlier) = self.earlier.as_deref() else { return };
        for mark in answers.iter_mut().map(|answer| &mut answer.mark).chain(&mut self.mark) {
            let later = earlier.partition_point(|stint| stint.first() >= mark.reach(as_of));
            mark.successor = earlier[..later].last().copied().filter(|_| mark.edge > 0);
        }
    }

    /// The stints before `later`, newest first, as far as the stamps `between`, the stint `before` and its own lead.
    fn leading_to(
        &self,
        mut later: Stint,
        between: &[[u8; 32]],
        before: Option<Stint>,
    ) -> impl Iterator<Item = Stint> {
        let known =
            between.iter().flat_map(|stamp| Stint::from_stamp(stamp)).chain(before).chain(self.earlier());
        known.chain([Stint::default()]).filter(move |earlier| {
            let leads = later.link() == earlier.link_to();
            later = if leads { *earlier } else { later };
            leads
        })
    }

    /// Whether it could name every stint from the one that has signed the epoch before `edge` up to `stint`.
    pub fn can_trace(&self, stint: Stint, between: &[[u8; 32]], edge: Epoch) -> bool {
        stint.first() < edge || self.leading_to(stint, between, self.stint()).any(|it| it.first() < edge)
    }

    /// The stints that have resumed after this epoch lead back to its own, to that of its last result and to that of the one that
    /// is to end at `edge`.
    pub fn stints_since(&self, edge: Epoch, as_of: u64) -> Epoch {
        let last = self.mark.map(|mark| mark.reach(as_of)).filter(|last| last.0 > 0);
        let edge = last.map_or(edge, |last| last.min(edge));
        self.stint().filter(|ours| ours.first() < edge).map_or(Epoch(edge.0 - 1), |ours| ours.resumed())
    }

    fn earlier(&self) -> impl Iterator<Item = Stint> + Clone {
        self.earlier.iter().flat_map(|earlier| earlier.iter().copied())
    }

    /// Has the next result follow `rewrite`, in `stint` or else in any.
    pub fn give_up(&mut self, rewrite: Rewrite, stint: Option<Stint>) {
        self.mark.iter_mut().for_each(|mark| mark.enter(stint));
        (self.is_crossing, self.lacks_branch) = (false, self.lacks_branch && stint.is_none());
        self.rewrite = Some(self.rewrite.map_or(rewrite, |earlier| earlier.min(rewrite)));
    }

    /// Fails unless key `serial`, whose signature has verified, is of this timeline.
    pub fn check_timeline(&self, serial: u32) -> Result<(), Rejection> {
        match (self.timeline(), Timeline::of(serial)) {
            (Some(ours), theirs) if theirs > ours => Err(Rejection::OtherHistory),
            (Some(ours), theirs) if theirs < ours => Err(Rejection::Shape("it is of an earlier timeline")),
            _ => Ok(()),
        }
    }

    /// Where a `stint` that key `serial` has signed parts from this history. `None` if it is an earlier one, which may
    /// have been lost. But a newer key always wins, since the older may have been stolen.
    pub fn branch(&self, serial: u32, stint: Stint, between: &[[u8; 32]], as_of: u64) -> Option<Branch> {
        let Some(mark @ HistoryMark { stint: Some(ours), .. }) = self.mark else {
            return Some(Branch::At(Epoch::MAX));
        };
        if stint.resumed() > ours.resumed() {
            Some(self.branch_to_later(ours, mark.reach(as_of), stint, between))
        } else if self.lacks_branch {
            Some(Branch::Unknown)
        } else if ours == stint {
            Some(Branch::At(Epoch::MAX))
        } else if self.is_crossing {
            let branch = ours.branch(&stint, Epoch(0), &[]);
            Some(if branch == Branch::Unshown { Branch::Unknown } else { branch })
        } else {
            (serial > mark.serial).then_some(Branch::Unknown)
        }
    }

    /// The same for a `later` stint than `ours`, in which results reach to `edge`.
    fn branch_to_later(&self, ours: Stint, edge: Epoch, later: Stint, between: &[[u8; 32]]) -> Branch {
        match later.branch(&ours, edge, between) {
            // A recovery from before the feed's first stint has begun none.
            branch @ Branch::At(_) if self.lacks_branch && ours == Stint::default() => {
                let mut lineage = later.lineage(between.iter().flat_map(|stamp| Stint::from_stamp(stamp)));
                if lineage.any(|stint| stint.first() < edge) { branch } else { Branch::Unknown }
            }
            // All stints are lost that follow the newest to which `later` can be linked.
            Branch::Unknown => {
                let lineage = Vec::from_iter(ours.lineage(self.earlier()));
                let linked = |pair: &[Stint]| match later.branch(&pair[1], Epoch(0), between) {
                    Branch::At(branch) => Some(Branch::At(branch.min(pair[0].first()))),
                    Branch::Unknown | Branch::Unshown => None,
                };
                // A query that has resumed knows only one earlier stint, up to which the histories are then the same.
                let by_successor =
                    || match self.mark?.successor.map(|it| (it, later.branch(&it, Epoch(0), between)))? {
                        (successor, Branch::At(branch)) => Some(Branch::At(branch.min(successor.first()))),
                        (_, Branch::Unknown | Branch::Unshown) => None,
                    };
                lineage.windows(2).find_map(linked).or_else(by_successor).unwrap_or(Branch::Unknown)
            }
            branch => branch,
        }
    }

    /// Makes the results of a verified update, whose history it [follows](Self::follow).
    pub fn answers(&mut self, advance: &Advance<'_>, contents: Vec<Content>) -> Vec<Answer> {
        let mark = self.mark.get_or_insert_default();
        let answer = |(end, content)| {
            mark.edge = if self.rewrite.is_some() { end } else { end.max(mark.edge) };
            Answer::new(advance, Epoch(end - 1), content, *mark, self.rewrite.take())
        };
        advance.ends().zip(contents).map(answer).collect()
    }
}
