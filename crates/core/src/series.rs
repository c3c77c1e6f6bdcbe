//! A query's results by its [`Timetable`], where that is not one step after another for ever.

use crate::evidence::{Anchor, Update};
use crate::{
    Answer, Delegation, Epoch, Feed, HistoryMark, Keyring, Query, QueryError, Rejection, Rewrite,
    Subscription, Symbol, Timeline, Timetable,
};

/// A subscription, which begins anew where a change of clocks moves its results or a renewal would be too long, and ends
/// after its last.
#[derive(Debug)]
pub struct Series {
    /// `None` after the last result.
    subscription: Option<Subscription>,
    irregular: Option<Box<Timetable>>,
    /// Whether it has begun anew and had no result since, so that an update for its old window may start at its cursor.
    is_ambiguous: bool,
}

impl Series {
    /// Its first result is for `first`, or for the next epoch that the query allows.
    pub fn new(feed: &Feed, query: &Query, first: Epoch) -> Result<Self, QueryError> {
        Self::begin(feed, query, first, Timetable::first_from)
    }

    /// Its first result is for a saved `place`. See [`Timetable::resume_at`].
    pub fn resume(feed: &Feed, query: &Query, place: Epoch) -> Result<Self, QueryError> {
        Self::begin(feed, query, place, Timetable::resume_at)
    }

    /// Its results are one step apart from `first` on, though their proofs are those of an `ALIGNED TO` query. If the first
    /// `strays` from that query's timetable, it tells of the amendments of exactly one step. None is of an earlier history
    /// than the result `before` them, which comes with the series that has proven it.
    pub fn sliding(
        feed: &Feed,
        query: &Query,
        first: Epoch,
        strays: bool,
        before: Option<(HistoryMark, &Self)>,
    ) -> Result<Self, QueryError> {
        let mut subscription = Subscription::new(feed, query, first)?;
        if strays {
            subscription.ignore_clocks();
        }
        if let Some((mark, Self { subscription: Some(earlier), .. })) = before {
            subscription.follow_mark_of(earlier, mark.back_at(None));
        }
        Ok(Self::of(subscription))
    }

    fn begin(
        feed: &Feed,
        query: &Query,
        first: Epoch,
        choose: fn(&Timetable, Epoch) -> Option<Epoch>,
    ) -> Result<Self, QueryError> {
        let timetable = Timetable::new(feed, query)?;
        let first = choose(&timetable, first).ok_or_else(|| {
            let message =
                format!("its last result is from before epoch {first}, where it was to start or resume");
            QueryError::new(&query.text, &query.window.place, message)
        })?;
        let mut subscription = Subscription::new(feed, query, first)?;
        if subscription.due() != first {
            subscription.begin_anew(first);
        }
        let irregular = (!timetable.is_regular()).then(|| Box::new(timetable));
        Ok(Self { subscription: Some(subscription), irregular, is_ambiguous: false })
    }

    /// For a subscription whose results are one step apart for ever.
    pub(crate) fn of(subscription: Subscription) -> Self {
        Self { subscription: Some(subscription), irregular: None, is_ambiguous: false }
    }

    /// Its subscription, if that is such a one.
    pub(crate) fn regular(&self) -> Option<&Subscription> {
        self.subscription.as_ref().filter(|_| self.irregular.is_none())
    }

    pub(crate) fn into_regular(self) -> Option<Subscription> {
        self.subscription.filter(|_| self.irregular.is_none())
    }

    /// `None` after the last result.
    pub fn subscription(&self) -> Option<&Subscription> {
        self.subscription.as_ref()
    }

    /// Lets its updates start with made-up stamps, which a recording of 0.4.0 may hold. They prove nothing.
    pub fn allow_padding(&mut self) {
        self.subscription.iter_mut().for_each(|subscription| subscription.takes_padding = true);
    }

    pub(crate) fn subscription_mut(&mut self) -> Option<&mut Subscription> {
        self.subscription.as_mut()
    }

    /// Has a new series carry on from a result with this mark.
    pub(crate) fn following(mut self, mark: Option<HistoryMark>) -> Self {
        self.subscription
            .iter_mut()
            .zip(mark)
            .for_each(|(subscription, mark)| subscription.follow_mark(mark));
        self
    }

    /// Whether it is on an earlier timeline than the key with this serial.
    pub(crate) fn is_before(&self, serial: u32) -> bool {
        self.subscription().and_then(Subscription::timeline).is_some_and(|ours| ours < Timeline::of(serial))
    }

    /// Moves on to the timeline of a delegation that has verified, and says if that undoes a result.
    pub fn cross(&mut self, grant: &Delegation) -> Option<Rewrite> {
        self.subscription.as_mut()?.cross(grant)
    }

    /// The same as a recording has it.
    pub fn replay_crossing(&mut self, grant: &Delegation) {
        self.subscription.iter_mut().for_each(|subscription| subscription.replay_crossing(grant));
    }

    /// Has its next result proven from nothing, perhaps in another history.
    pub fn begin_anew(&mut self, rewrite: Option<Rewrite>) {
        match (&mut self.subscription, rewrite) {
            (Some(subscription), Some(rewrite)) => subscription.rewrite(rewrite, None),
            (Some(subscription), None) => subscription.begin_anew(subscription.due()),
            (None, _) => {}
        }
    }

    /// Has the result for `to` proven from nothing, in place of those from `from` on. If some of those were verified and never
    /// delivered, `dropped` has the mark of the last that was, and any rewrite since. Returns the rewrite that the result follows.
    pub fn skip(
        &mut self,
        from: Epoch,
        to: Epoch,
        dropped: Option<(Option<HistoryMark>, Option<Rewrite>)>,
    ) -> Option<Rewrite> {
        self.subscription.as_mut()?.skip(from, to, dropped)
    }

    /// Has a tape that holds nothing start its first window at the edge `from`. Any is safe.
    pub fn aim_tape(&mut self, from: Epoch) {
        self.subscription.iter_mut().for_each(|subscription| subscription.aim_tape(from));
    }

    /// The epoch of the result that follows the one for `epoch`, unless that was the last.
    pub fn after(&self, epoch: Epoch) -> Option<Epoch> {
        match self.irregular.as_deref() {
            Some(timetable) => timetable.after(epoch),
            None => Some(Epoch(epoch.0 + self.subscription.as_ref()?.plan().step)),
        }
    }

    /// See [`Subscription::accept`]. With a first result come the symbols that have never traded.
    pub fn accept(
        &mut self,
        keyring: &mut Keyring,
        anchor: &Anchor,
        update: &Update<'_>,
    ) -> Result<(Vec<Answer>, Vec<Symbol>), Rejection> {
        let subscription =
            self.subscription.as_mut().ok_or(Rejection::Shape("it has had its last result"))?;
        let (mut due, before) = (Some(subscription.due()), subscription.mark());
        let mut answers =
            subscription.accept(keyring, anchor, update).map_err(|rejection| match rejection {
                Rejection::Malformed(_) | Rejection::Shape(_) | Rejection::WrongRoot if self.is_ambiguous => {
                    Rejection::OutOfPlace { expected: update.from, got: update.from }
                }
                Rejection::Disturbed => {
                    self.is_ambiguous = true;
                    rejection
                }
                _ => rejection,
            })?;
        self.is_ambiguous &= answers.is_empty();
        let never_traded = subscription.take_never_traded();
        subscription.cut_tape(&mut answers, before);
        subscription.avoid_long_renewal(anchor.lanes().unwrap_or(0));
        if let Some(timetable) = self.irregular.as_deref() {
            let is_due = |answer: &&Answer| {
                due.take_if(|due| *due == answer.epoch())
                    .inspect(|epoch| due = timetable.after(*epoch))
                    .is_some()
            };
            answers.truncate(answers.iter().take_while(is_due).count());
            match due {
                Some(due) if due == subscription.due() => {}
                Some(due) => {
                    // It may have proven results that the timetable does not have.
                    answers.last().inspect(|last| subscription.follow_mark(last.mark()));
                    subscription.begin_anew(due);
                    let start = subscription.cursor().known;
                    self.is_ambiguous = answers.last().is_some_and(|last| last.epoch().next() == start);
                }
                None => self.subscription = None,
            }
        }
        Ok((answers, never_traded))
    }
}
