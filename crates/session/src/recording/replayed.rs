//! One query of a recording, which takes the steps that its subscriber took.

use std::collections::VecDeque;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::evidence::{Anchor, Evidence, Update};
use tickproof_core::recording::{ANEW, CROSSED};
use tickproof_core::{
    Answer, Delegation, Epoch, Feed, HistoryMark, Keyring, Query, Rejection, Rewrite, Series, Stint,
    Timeline, Timetable,
};

use super::RecordingError;
use super::branches::Branches;
use crate::LastChange;

/// Results that may be proven ahead of their delivery: more than a subscriber ever holds.
const MAX_UNDELIVERED: usize = 8192;
/// Steps that may wait for the delivery that places them: more than one for each epoch of a day's window.
const MAX_WAITING: usize = 1 << 20;

/// The keys and the anchor that hold at one point of a recording.
#[derive(Clone, Debug)]
pub(super) struct Trust {
    pub keyring: Keyring,
    pub anchor: Option<Anchor>,
}

#[derive(Debug)]
pub(super) struct Replayed {
    series: Series,
    undelivered: VecDeque<Answer>,
    /// Its place among the extents.
    pub place: usize,
    /// For `ALIGNED TO`, the query. The subscriber's zone rules may not be this release's, so only
    /// its next delivery says which window its steps are for.
    sliding: Option<Query>,
    /// The frames of the steps that wait for that.
    waiting: VecDeque<(Arc<Trust>, Box<[u8]>)>,
    /// The query as it was recorded, and as its proofs are checked.
    written: Query,
    proven: Query,
    /// Its timetable under any zone rules that were recorded.
    recorded: Timetable,
    last: Option<Epoch>,
    /// The epoch and the mark of its last result.
    delivered: Option<(Epoch, HistoryMark)>,
    /// The timeline that it has entered without the recovery's key, until its next update.
    entered: Option<Timeline>,
    /// Whether its last result was another than the timetable has next.
    pub strays: bool,
    /// For `ON CHANGE`.
    pub last_change: Option<LastChange>,
}

impl Replayed {
    pub fn new(feed: &Feed, query: Query, first: Epoch, place: usize) -> Result<Self, RecordingError> {
        let written = query.text.parse()?;
        let sliding = (query.anchor.is_some() && !query.since).then(|| query.clone());
        Ok(Self {
            series: match sliding {
                Some(_) => Series::sliding(feed, &query, first, false, None)?,
                None => Series::new(feed, &query, first)?,
            },
            recorded: Timetable::new(feed, &query)?,
            undelivered: VecDeque::new(),
            place,
            sliding,
            waiting: VecDeque::new(),
            written,
            last: None,
            delivered: None,
            entered: None,
            strays: false,
            last_change: query.on_change.then(LastChange::default),
            proven: query,
        })
    }

    /// Passes over the results from `from` on, proven or not, and starts again at that for `to`.
    pub fn skip(&mut self, feed: &Feed, from: Epoch, to: Epoch) -> Result<(), RecordingError> {
        if !self.written.latest_only {
            return Err(Malformed("a skip of a query that takes every result").into());
        } else if self.delivered.is_some_and(|(last, _)| from <= last) || to < from {
            return Err(Malformed("a skip that goes back").into());
        }
        *self = Self { delivered: self.delivered, ..Self::new(feed, self.proven.clone(), to, self.place)? };
        self.series.skip(from, to, None);
        Ok(())
    }

    /// The query as it was recorded.
    pub fn text(&self) -> &str {
        &self.written.text
    }

    /// Call with each result. Returns the query that it answers, if the last result answered another.
    ///
    /// Nothing tells other zone rules from a recorder's own choice of instants. So a result that strays is given only as
    /// what it proves: a result of the query without `ALIGNED TO`, or with its own window and last step in place of `SINCE`.
    pub fn rename(
        &mut self,
        feed: &Feed,
        timetable: &Timetable,
        answer: &Answer,
    ) -> Result<Option<Query>, RecordingError> {
        let Query { text, since, every, anchor: Some(anchor), .. } = &self.written else { return Ok(None) };
        let epoch = answer.epoch();
        let has_slid = self.last.is_some_and(|last| last.0 + timetable.step() == epoch.0);
        let last_step = if has_slid { timetable.step() } else { self.recorded.last_step(epoch) };
        let told_from = |step| epoch.next().0.saturating_sub(step);
        let strays = !self.is_next(timetable, epoch)
            || timetable.start_ns(epoch) != answer.start_ns()
            || told_from(timetable.last_step(epoch)) != told_from(last_step);
        self.last = Some(epoch);
        let strayed = std::mem::replace(&mut self.strays, strays);
        Ok(if !strays {
            strayed.then(|| self.written.clone())
        } else if *since {
            let clause = text[..anchor.place.start].trim_end().len() - "SINCE".len();
            let spans_ns = [answer.end_ns() - answer.start_ns(), last_step * feed.epoch_ns];
            let [window_ms, step_ms] = spans_ns.map(|span_ns| span_ns / 1_000_000);
            Some(format!("{}WINDOW {window_ms}ms EVERY {step_ms}ms", &text[..clause]).parse()?)
        } else {
            every.as_ref().filter(|_| !strayed).map(|every| text[..every.place.end].parse()).transpose()?
        })
    }

    fn is_next(&self, timetable: &Timetable, epoch: Epoch) -> bool {
        timetable.first_from(self.last.map_or(epoch, |last| last.next().min(epoch))) == Some(epoch)
    }

    /// Takes the frame of an update, a new window or a change of timeline whose delegation has verified.
    pub fn step(
        &mut self,
        trust: &mut Arc<Trust>,
        frame: &[u8],
        branches: &mut Branches,
    ) -> Result<(), RecordingError> {
        if self.sliding.is_none() {
            return self.check(Arc::make_mut(trust), frame, branches);
        } else if self.waiting.len() == MAX_WAITING {
            return Err(Malformed("too many proofs with no result").into());
        }
        self.waiting.push_back((trust.clone(), frame.into()));
        Ok(())
    }

    /// Its next result, which must be proven and for `epoch`.
    pub fn deliver(
        &mut self,
        feed: &Feed,
        timetable: &Timetable,
        epoch: Epoch,
        branches: &mut Branches,
    ) -> Result<Answer, RecordingError> {
        if self.last >= Some(epoch) {
            return Err(Malformed("a result that does not follow its query's last").into());
        }
        let due =
            self.undelivered.front().map(Answer::epoch).or(self.series.subscription().map(|it| it.due()));
        if let Some(sliding) = self.sliding.as_ref().filter(|_| due != Some(epoch)) {
            let before = self.delivered.map(|(_, mark)| (mark, &self.series));
            self.series = Series::sliding(feed, sliding, epoch, !self.is_next(timetable, epoch), before)?;
            self.undelivered.clear();
        }
        while self.undelivered.is_empty()
            && let Some((trust, frame)) = self.waiting.pop_front()
        {
            self.check(&mut Arc::unwrap_or_clone(trust), &frame, branches)?;
        }
        let answer = self.undelivered.pop_front().filter(|answer| answer.epoch() == epoch);
        self.delivered = answer.as_ref().map(|answer| (epoch, answer.mark()));
        Ok(answer.ok_or(Malformed("a result without proof"))?)
    }

    fn check(
        &mut self,
        Trust { keyring, anchor }: &mut Trust,
        frame: &[u8],
        branches: &mut Branches,
    ) -> Result<(), RecordingError> {
        let reader = &mut Reader::new(frame);
        match (reader.byte()?, reader.varint32()?) {
            (ANEW, _) => {
                let rewrite = Option::<Rewrite>::from_bytes(reader.rest())?;
                // The update whose stints told the subscriber of that branch was not taken, and so is not here.
                if let Some((timeline, from)) = self.entered.zip(rewrite.and_then(|rewrite| rewrite.from)) {
                    branches.note_branch(timeline, from);
                }
                self.series.begin_anew(rewrite)
            }
            (CROSSED, _) => {
                let grant = Delegation::from_bytes(reader.rest())?;
                let timeline = Timeline::of(grant.serial);
                self.entered = (!branches.has_branch(timeline)).then_some(timeline);
                self.series.replay_crossing(&grant)
            }
            _ => {
                self.entered = None;
                let (Evidence::Update(update), Some(anchor)) = (Evidence::decode(frame)?, anchor) else {
                    return Err(Malformed("an update before any head").into());
                };
                let answers = self.accept(keyring, anchor, &update, branches)?;
                let stint = answers.last().map_or(self.stint(), |last| last.mark().stint());
                // Quotes pass into the next stint with no stamp, and perhaps with no result.
                if let (Anchor::Quoted(_), Some(stint)) = (&*anchor, stint) {
                    branches.note_stint(stint);
                }
                // The proof of a query that allows no symbol shows no stint, and holds in every history.
                if let Some((head, stint)) = anchor.head().map(|signed| &signed.head).zip(stint) {
                    let (timeline, digest) = (Timeline::of(head.serial), head.digest(keyring.feed()));
                    branches.note_head(timeline, head.epoch, stint, digest)?;
                }
                self.undelivered.extend(answers);
            }
        }
        if self.undelivered.len() > MAX_UNDELIVERED {
            return Err(Malformed("too many results that were never delivered").into());
        }
        Ok(())
    }

    fn stint(&self) -> Option<Stint> {
        self.series.subscription()?.stint()
    }

    /// An update that release 0.3.0 has recorded lacks the stamps that link it to the last. They are supplied here, and
    /// checked as a relay's are.
    fn accept(
        &mut self,
        keyring: &mut Keyring,
        anchor: &Anchor,
        update: &Update<'_>,
        branches: &mut Branches,
    ) -> Result<Vec<Answer>, Rejection> {
        self.series.allow_padding();
        self.series.aim_tape(update.from);
        let outcome = self.series.accept(keyring, anchor, update).map(|(answers, _)| answers);
        let unshown = self.series.subscription().and_then(|it| it.unshown_stint());
        let (Err(Rejection::OtherHistory), Some(ours), Some(theirs)) = (&outcome, self.stint(), unshown)
        else {
            return outcome;
        };
        let stints = branches.stints_before(theirs, ours, update.from);
        let stamps = stints.iter().filter_map(Stint::stamp).flat_map(|stamp| stamp.0);
        let proof = Vec::from_iter(stamps.chain(update.proof.iter().copied()));
        let outcome = self.series.accept(keyring, anchor, &Update { proof: &proof, ..*update });
        if self.series.subscription().is_some_and(|it| outcome.is_err() && it.unshown_stint().is_some()) {
            branches.unlinked = self.delivered;
        }
        Ok(outcome?.0)
    }
}
