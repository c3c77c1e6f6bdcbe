//! Which history a subscription's results came from, and whether an update continues it.
//!
//! A recovery names its history by a [`Timeline`]. An exchange whose disks were rolled back unnoticed names none. But it
//! never backdates a trade, so at an edge that it signs again it has fewer trades than before. Every count here is at
//! most the true one, so within one history no relay can make them disagree with what is signed.

use serde::{Deserialize, Serialize};

use crate::advance::Advance;
use crate::proof::bars::read_columns;
use crate::proof::leaf::read_leaf;
use crate::verify::{Finding, Found, Root};
use crate::{Answer, Content, Epoch, Event, QueryId, Rejection, Timeline};

/// What a result shows of the history that it came from. A query that [resumes](crate::Start::Resume) with it is told
/// if that history has been given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct HistoryMark {
    /// The newest key that has signed for the query.
    serial: u32,
    /// Where the result's window ends, or 0 before any result.
    edge: u64,
    count: Count,
    /// The highest sequence number that a result has listed.
    seq: u64,
    /// The head that showed a rollback under this key. An older one may be of the history that was lost.
    oldest_head: u64,
}

type Stored = (u32, u64, u64, u64, u64, u64);

/// A query's symbols had at least so many `trades` from the start of an `era` of tables to some edge, whatever its
/// filter. Lanes count from era 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Count {
    pub era: u64,
    pub trades: u64,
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
    /// For a result of which only the epoch and the timeline are known.
    pub fn new(epoch: Epoch, timeline: Timeline) -> Self {
        let serial = timeline.0.saturating_mul(Timeline::SERIALS);
        Self { serial, edge: epoch.0.saturating_add(1), ..Self::default() }
    }

    /// For another result of the same query and timeline, of which only the epoch is known.
    pub fn at(self, epoch: Epoch) -> Self {
        let bare = Self::new(epoch, self.timeline());
        if bare.edge < self.edge { bare } else { Self { edge: bare.edge, ..self } }
    }

    /// Whether the result comes before `epoch`.
    pub fn is_before(&self, epoch: Epoch) -> bool {
        self.edge <= epoch.0
    }

    /// The timeline that proved the result.
    pub fn timeline(&self) -> Timeline {
        Timeline::of(self.serial)
    }
}

impl From<Stored> for HistoryMark {
    fn from((serial, edge, era, trades, seq, oldest_head): Stored) -> Self {
        Self { serial, edge, count: Count { era, trades }, seq, oldest_head }
    }
}

impl From<HistoryMark> for Stored {
    fn from(HistoryMark { serial, edge, count, seq, oldest_head }: HistoryMark) -> Self {
        (serial, edge, count.era, count.trades, seq, oldest_head)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct History {
    /// That of the last result. `None` while any history will do.
    mark: Option<HistoryMark>,
    /// Up to the edge that has been verified.
    count: Count,
    /// What the next result follows.
    rewrite: Option<Rewrite>,
}

/// What a verified update shows of the [`Count`].
#[derive(Default)]
pub(super) struct Counted {
    /// Trades that it shows, by the edge that they come before.
    entered: Vec<(u64, u64)>,
    /// The count at its end, if that is signed.
    exact: Option<Count>,
}

impl History {
    pub fn after(mark: HistoryMark) -> Self {
        Self { mark: Some(mark), count: mark.count, rewrite: None }
    }

    pub fn timeline(&self) -> Option<Timeline> {
        self.mark.map(|mark| mark.timeline())
    }

    /// Whether a result has covered `epoch`.
    pub fn has_passed(&self, epoch: Epoch) -> bool {
        self.mark.is_some_and(|mark| !mark.is_before(epoch))
    }

    /// Goes on under the key with this serial, if that is newer.
    pub fn follow(&mut self, serial: u32) -> &mut HistoryMark {
        let mark = self.mark.get_or_insert_default();
        if serial > mark.serial {
            (mark.serial, mark.oldest_head) = (serial, 0);
        }
        mark
    }

    /// Forgets what has been counted since the last result.
    pub fn rewind(&mut self) {
        self.count = self.mark.unwrap_or_default().count;
    }

    /// Forgets all that has been counted, and takes no head before `oldest_head` under the present key.
    pub fn give_up(&mut self, rewrite: Rewrite, oldest_head: Epoch) {
        if let Some(mark) = &mut self.mark {
            (mark.count, mark.seq, mark.oldest_head) = (Count::default(), 0, oldest_head.0);
        }
        self.rewrite = Some(self.rewrite.map_or(rewrite, |earlier| earlier.min(rewrite)));
    }

    /// Whether `root` may be of a history that a rollback has lost.
    pub fn has_left(&self, root: &Root<'_>) -> bool {
        self.mark.is_some_and(|mark| root.serial() <= mark.serial && root.epoch().0 < mark.oldest_head)
    }

    /// Fails unless a root whose signature has verified is of this timeline.
    pub fn check_timeline(&self, root: &Root<'_>) -> Result<(), Rejection> {
        match (self.timeline(), Timeline::of(root.serial())) {
            (Some(ours), theirs) if theirs > ours => Err(Rejection::OtherHistory),
            (Some(ours), theirs) if theirs < ours => Err(Rejection::Shape("it is of an earlier timeline")),
            _ => Ok(()),
        }
    }

    /// Fails if the lanes, which have `total` trades under `root`, lack room for those counted and those found.
    pub fn count_lanes(
        &self,
        advance: &Advance<'_>,
        findings: &[Finding<'_>],
        total: u64,
        root: &Root<'_>,
    ) -> Result<Counted, Rejection> {
        let (since, mut entered) = (self.edge().max(advance.from), Vec::<(u64, u64)>::new());
        let mut note = |start: u64, trades: u64| {
            let end = advance.schedule.next_end(start);
            match entered.last_mut() {
                _ if start < since => {}
                Some((last, sum)) if *last == end => *sum = sum.saturating_add(trades),
                _ => entered.push((end, trades)),
            }
        };
        for Finding { epochs, found, .. } in findings {
            match *found {
                Found::Stats(stats, _) => note(epochs.start, stats.sums.count),
                Found::Unmatched(trades) if epochs.start >= since => note(epochs.end - 1, trades),
                Found::Unmatched(_) => {}
                Found::Leaf(_) if epochs.start < since => {}
                Found::Leaf(label) => {
                    let mut trades = 0;
                    read_leaf(label, |_| trades += 1)?;
                    note(epochs.start, trades);
                }
                Found::Columns([sums, ..]) => read_columns([sums, &[], &[]], |offset, stats| {
                    if epochs.start + offset < advance.to {
                        note(epochs.start + offset, stats.sums.count);
                    }
                })?,
            }
        }
        if entered.iter().fold(self.count.trades, |sum, (_, trades)| sum.saturating_add(*trades)) > total {
            return Err(Rejection::OtherHistory);
        }
        entered.sort_unstable();
        Ok(Counted {
            entered,
            exact: (advance.to > root.epoch().0).then_some(Count { era: 0, trades: total }),
        })
    }

    /// Fails if the table at the end of a new result has less than was counted before.
    pub fn count_table(&self, table: Count) -> Result<Counted, Rejection> {
        if table < self.count {
            return Err(Rejection::OtherHistory);
        }
        Ok(Counted { entered: Vec::new(), exact: Some(table) })
    }

    /// Makes the results of a verified update. Fails, and is unchanged, if they use a sequence number again.
    pub fn answers(
        &mut self,
        advance: &Advance<'_>,
        root: &Root<'_>,
        Counted { entered, exact }: Counted,
        contents: Vec<Content>,
    ) -> Result<Vec<Answer>, Rejection> {
        let (mut next, mut entered) = (*self, entered.into_iter().peekable());
        let mut count_to = |count: &mut Count, edge: u64| {
            while let Some((_, trades)) = entered.next_if(|(end, _)| *end <= edge || edge == advance.to) {
                *count = Count { era: 0, trades: count.trades + trades };
            }
            *count = exact.filter(|_| edge == advance.to).unwrap_or(*count);
            *count
        };
        let mut answers = Vec::with_capacity(contents.len());
        for (end, content) in advance.ends().zip(contents) {
            let (count, mark) = (count_to(&mut next.count, end), next.follow(root.serial()));
            if let Content::Trades(change) = &content {
                let since_ns = advance.feed.start_ns(Epoch(mark.edge.min(end)));
                let (old, new) =
                    change.added.split_at(change.added.partition_point(|it| it.time_ns < since_ns));
                let lacks_last = old.last().is_some_and(|trade| trade.seq.0 < mark.seq);
                if lacks_last || new.first().is_some_and(|trade| trade.seq.0 <= mark.seq) {
                    return Err(Rejection::OtherHistory);
                }
                mark.seq = new.last().map_or(mark.seq, |trade| trade.seq.0);
            }
            (mark.edge, mark.count) = (end, count);
            answers.push(Answer::new(advance.feed, Epoch(end - 1), content, *mark, next.rewrite.take()));
        }
        count_to(&mut next.count, advance.to);
        next.follow(root.serial());
        *self = next;
        Ok(answers)
    }

    fn edge(&self) -> u64 {
        self.mark.map_or(0, |mark| mark.edge)
    }
}
