//! The one way in which a result, or a bound on time, comes to be.

use std::sync::Arc;

use super::Verifier;
use super::clock::Nanos;
use super::event::Event;
use crate::evidence::{Anchor, Claim, Update};
use crate::{Answer, Cursor, Epoch, Format, QueryId, Rejection, Subscription, Symbol, TimeProof};

/// What came of a claim that was not found to be false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// An update verified, and moved its query's cursor. A query that has had its last result is gone, and one that
    /// [begins anew](crate::Series) has a new [`Cursor::first`](crate::Cursor::first).
    Advanced {
        /// How many results it completed. A piece of a first window completes none.
        results: usize,
    },
    /// An update does not start at its query's cursor, builds on more than that holds, or was signed too long before the
    /// query was added. It was not checked.
    OutOfPlace {
        /// The first epoch that the query lacks.
        known: Epoch,
    },
    /// An update is of another history than its query, whose cursor has changed. Ask again, with the new one.
    AskAgain,
    /// An update was not checked, since too many events wait for the application.
    Full,
    /// An outstanding nonce was answered.
    Time {
        /// The epoch that committed it.
        epoch: Epoch,
        /// When it was made.
        made: Nanos,
    },
    /// There is nothing to act on: a delegation, a standing, an update for no started query, or an answer to no outstanding nonce.
    Ignored,
}

impl Verifier {
    /// Checks a claim, whoever sent it and however late or often. Its results are credited to `relay`.
    pub fn accept(&mut self, claim: &Claim<'_>, relay: &Arc<str>, now: Nanos) -> Result<Outcome, Rejection> {
        let now = self.clock.advance(now);
        match claim {
            Claim::Delegation(delegation) => {
                if delegation.serial >= self.keyring.lowest_serial() {
                    self.keyring.admit(delegation)?;
                }
                self.keyring.note_branch(delegation).map(|()| Outcome::Ignored)
            }
            Claim::Update { anchor, update, bytes } => self.accept_update(anchor, update, *bytes, relay, now),
            Claim::Standing(signed) => {
                // Only a fresh head can be news, and an older one may have a key that has been retired since.
                if self.clock.is_fresh(signed.head.epoch, now)
                    && signed.head.serial >= self.keyring.lowest_serial()
                {
                    let head = *self.keyring.verify(signed)?.head();
                    self.saw_signed(head.epoch, now);
                    self.saw_standing(head.epoch, head.standing, now);
                }
                Ok(Outcome::Ignored)
            }
            Claim::Time { spread, proof } => self.accept_time(*spread, proof, now),
        }
    }

    /// Learns how late it is from an epoch whose signature has verified.
    fn saw_signed(&mut self, epoch: Epoch, now: Nanos) {
        let has_raised = self.clock.saw_head(epoch);
        if self.clock.has_stood_still() {
            self.handle_clock_jump(now);
        } else if has_raised {
            self.set_timers(now);
        }
    }

    fn accept_update(
        &mut self,
        anchor: &Anchor,
        update: &Update<'_>,
        bytes: usize,
        relay: &Arc<str>,
        now: Nanos,
    ) -> Result<Outcome, Rejection> {
        let query = QueryId(update.id);
        // A head from beyond the bound shows that the local clock has stood still, whatever becomes of its update.
        if let Some(signed) =
            anchor.head().filter(|_| self.clock.age(anchor.epoch(), now).is_some_and(|age| age < 0))
        {
            self.keyring.verify(signed)?;
            self.saw_signed(anchor.epoch(), now);
        }
        let Some(cursor @ Cursor { known, .. }) = self.cursor(query) else { return Ok(Outcome::Ignored) };
        let replay = self.queries.get(query).and_then(|slot| slot.replay.as_ref());
        if update.from != known || replay.is_some_and(|replay| anchor.epoch() < replay.oldest_anchor) {
            return Ok(Outcome::OutOfPlace { known });
        } else if self.queue.is_full() {
            return Ok(Outcome::Full);
        } else if anchor.head().is_some_and(|signed| signed.head.format == Format::One) {
            return Err(Rejection::Shape("its head is from before the feed's upgrade"));
        }
        if let Anchor::Quoted(frame) = anchor {
            frame.restore(|id| self.subscription_of(QueryId(id)));
        }
        self.forget_ended(now);
        let slot = self.queries.get_mut(query).expect("it has progress");
        let series = slot.series.as_mut().expect("it has progress");
        let (mut answers, symbols) = match series.accept(&mut self.keyring, anchor, update) {
            Ok(accepted) => accepted,
            Err(Rejection::OtherHistory) if series.is_before(anchor.serial()) => {
                self.cross(anchor.serial(), anchor.epoch())?;
                return match self.cursor(query) == Some(cursor) {
                    true => self.accept_update(anchor, update, bytes, relay, now),
                    false => Ok(Outcome::AskAgain),
                };
            }
            Err(Rejection::OtherHistory | Rejection::Disturbed) => {
                return Ok(self.handle_undoing(query, cursor));
            }
            Err(rejection) => return self.handle_misfit(query, anchor, update, rejection),
        };

        let resumed = answers.last().map(|answer| answer.mark().generation().1.min(anchor.epoch()));
        self.resumed = self.resumed.max(resumed.unwrap_or_default());
        if let Some(unseen) = answers.pop_if(|answer| answer.epoch() < slot.first) {
            // It ended the first window of a running start. No rewrite can undo what the application never had.
            series.subscription_mut().into_iter().for_each(|it| it.follow_mark(unseen.mark().back_at(None)));
        }
        let is_short = series.subscription().is_some_and(Subscription::needs_aim);
        let under_head = series.subscription_mut().zip(anchor.lanes());
        let has_left_board = under_head.is_some_and(|(it, lanes)| it.leave_needless_board(lanes));
        if let Some(recorder) = self.recorder.as_mut().filter(|_| !query.is_check()) {
            let grant = self.keyring.grant(anchor.serial(), anchor.epoch()).expect("it has just verified");
            recorder.update(*grant, anchor, *update);
        }
        slot.bytes = slot.bytes.saturating_add(bytes as u32);
        // They may have traded since an old head.
        let symbols = if matches!(anchor, Anchor::Vouched(_)) { Vec::new() } else { symbols };
        let mut told = Some((query, answers, symbols));
        if let Some(owner) = self.owner_of(query) {
            let help = |(_, answers, _)| self.take_help((owner, query), answers, anchor.epoch(), now);
            told = told.map(help).filter(|held| !held.is_empty()).map(|held| (owner, held, Vec::new()));
        } else if let Some((_, answers, symbols)) = told.take_if(|_| query.is_part()) {
            told = self
                .take_part(query, answers, symbols)
                .map(|(whole, first, symbols)| (whole, vec![first], symbols));
        }
        self.saw_standing(anchor.epoch(), anchor.standing(), now);
        let results = told.as_ref().map_or(0, |(_, answers, _)| answers.len());
        let moved = told.map(|(query, answers, symbols)| {
            self.tell(query, answers, symbols, (relay, anchor.epoch()), now)
        });
        if has_left_board {
            self.note_restart(query, None);
        }
        if is_short {
            self.begin_errand(query, anchor.epoch(), now);
        }
        self.saw_signed(anchor.epoch(), now);
        self.queries.set_timer(moved.unwrap_or(query), &self.clock, now);
        Ok(Outcome::Advanced { results })
    }

    /// Queues what an update has given a query, and removes the query if that was its last result. Returns its id.
    fn tell(
        &mut self,
        query: QueryId,
        answers: Vec<Answer>,
        symbols: Vec<Symbol>,
        (relay, present): (&Arc<str>, Epoch),
        now: Nanos,
    ) -> QueryId {
        if !symbols.is_empty() {
            self.queue.push(Event::NeverTraded { query, symbols });
        }
        if self.standing_until().is_none() {
            self.tell_standing(query, now);
        }
        let answers = self.end_errand(query, answers, present, now);
        let slot = self.queries.get_mut(query).expect("it had progress");
        answers.first().inspect(|first| slot.note_arrival(self.clock.age(first.epoch(), now), now));
        self.queue.push_results(answers.into_iter().map(|answer| {
            let bytes = std::mem::take(&mut slot.bytes);
            Event::Result { query, answer, fresh: false, relay: relay.clone(), bytes }
        }));
        if slot.place().is_none() {
            self.queries.take(query);
        }
        query
    }

    fn accept_time(&mut self, spread: u8, proof: &TimeProof, now: Nanos) -> Result<Outcome, Rejection> {
        let Some((nonce, made)) = self.nonces.find(proof) else { return Ok(Outcome::Ignored) };
        let epoch = proof.verify(&mut self.keyring, nonce)?.epoch();
        self.nonces.answered(nonce);
        self.resumed = self.resumed.max(proof.resumed());
        self.clock.saw_nonce(epoch, made);
        if self.clock.has_stood_still() {
            self.handle_clock_jump(now);
            return Ok(Outcome::Ignored);
        }

        self.saw_standing(epoch, proof.head.head.standing, now);
        self.start_waiting(nonce, epoch, made, spread, now);
        self.cross(proof.head.head.serial, epoch)?;
        self.set_timers(now);
        Ok(Outcome::Time { epoch, made })
    }
}
