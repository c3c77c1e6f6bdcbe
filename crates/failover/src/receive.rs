//! Turns a relay's frames into verified results.

use std::time::Duration;

use super::Subscriber;
use super::action::LinkId;
use super::clock::Arrivals;
use super::connect::Fault;
use super::link::{Question, Stream};
use super::slot::Standing;
use super::timing::{CONGESTED_LATENESS, MS, NEVER, Nanos, PATIENCE, RESUME_GRACE, nanos};
use tickproof_core::Event;
use tickproof_core::codec::Malformed;
use tickproof_core::evidence::Claim;
use tickproof_core::wire::{MAX_REPLY_BYTES, Reply, Update, split_frame};
use tickproof_core::{Epoch, Outcome, Rejection, SignedHead, TimeProof};

impl Subscriber {
    /// Takes the next bytes of a connection, cut anywhere.
    pub fn handle_bytes(&mut self, link: LinkId, bytes: &[u8], now: Duration) {
        let now = nanos(now);
        if let Some(index) = self.find(link) {
            (self.links[index].heard_at, self.links[index].has_spoken) = (now, true);
            self.read(link, bytes, now);
        }
        if now >= self.wake_at {
            self.tick(now);
        }
    }

    /// Carries on reading once the application has taken enough events.
    pub(crate) fn resume(&mut self, was_full: bool, now: Nanos) {
        if was_full && !self.verifier.is_full() {
            self.slots.iter_mut().for_each(|slot| slot.grant_grace(now));
            for link in self.links.iter().map(|link| link.id).collect::<Vec<_>>() {
                self.read(link, &[], now);
            }
            self.tick(now);
        }
    }

    /// Has [`Self::tick`] run before control returns to the driver.
    pub(crate) fn tick_soon(&mut self) {
        self.wake_at = 0;
    }

    fn read(&mut self, id: LinkId, bytes: &[u8], now: Nanos) {
        let Some(link) = self.find(id) else { return };
        let mut inbox = std::mem::take(&mut self.links[link].inbox);
        if inbox.is_empty() {
            let used = self.read_frames(id, bytes, now);
            inbox = bytes[used..].to_vec();
        } else {
            inbox.extend_from_slice(bytes);
            match self.read_frames(id, &inbox, now) {
                0 => {}
                used => inbox = inbox[used..].to_vec(),
            }
        }
        if let Some(link) = self.find(id) {
            self.links[link].inbox = inbox;
        }
    }

    /// Returns how many bytes it used.
    fn read_frames(&mut self, id: LinkId, bytes: &[u8], now: Nanos) -> usize {
        let mut used = 0;
        while let Some(link) = self.find(id).filter(|_| self.wants_bytes()) {
            let outcome = match split_frame(&bytes[used..], MAX_REPLY_BYTES) {
                Ok(None) => break,
                Ok(Some((frame, length))) => {
                    used += length;
                    self.read_frame(link, frame, length, now)
                }
                Err(malformed) => Err(malformed.into()),
            };
            match outcome {
                Ok(()) => {
                    self.leave_if_wasteful(id, now);
                    continue;
                }
                // Another relay has shown a new key since this one was greeted, which it cannot know.
                Err(Rejection::RetiredKey(serial)) if serial >= self.links[link].lowest_serial => {
                    self.give_up(link, Fault::Failed, "it is behind a change of key", now);
                }
                Err(rejection) => {
                    self.verifier
                        .notify(Event::Rejected { relay: self.links[link].relay.clone(), rejection });
                    self.give_up(link, Fault::Lied, &rejection.to_string(), now);
                }
            }
            self.tick_soon();
        }
        used
    }

    /// An error leaves the links as they were.
    fn read_frame(&mut self, link: usize, frame: &[u8], length: usize, now: Nanos) -> Result<(), Rejection> {
        let reply = Reply::decode(frame)?;
        self.links[link].waste.frame(length, now);
        if matches!(reply, Reply::Delegation(_) | Reply::Relays(_)) {
            self.links[link].waste.signature();
        }
        if !matches!(reply, Reply::Head(_) | Reply::Update(_) | Reply::Late(_)) || self.links.len() > 1 {
            self.tick_soon();
        }
        match reply {
            Reply::Delegation(delegation) => {
                self.verifier.accept(&Claim::Delegation(delegation), &self.links[link].relay, now)?;
            }
            Reply::Head(signed) => {
                self.verify_head(link, &signed, now)?;
                let state = &mut self.links[link];
                if state.head.replace(signed).is_none() && !state.current {
                    self.judge_head(link, signed.head.epoch, now);
                }
            }
            Reply::Update(update) => self.read_update(link, &update, length, now)?,
            Reply::Time { spread, proof } => self.read_time(link, spread, proof, now)?,
            Reply::Refused { id, refusal, reason } => self.read_refusal(link, id, refusal, reason, now),
            Reply::Relays(list) => {
                self.relays.offer(&list, self.verifier.keyring().feed())?;
                if let Some(current) = self.current() {
                    self.leave_if_unlisted(current, now);
                }
            }
            Reply::Stalled => self.links[link].stalled_until = NEVER,
            Reply::Late(millis) => self.read_late(link, millis, now),
            Reply::Ticket(ticket) => self.read_ticket(link, ticket),
        }
        Ok(())
    }

    pub(crate) fn read_late(&mut self, link: usize, millis: u32, now: Nanos) {
        let late = Nanos::from(millis) * MS;
        self.links[link].leeway.raise(late, now);
        if late >= CONGESTED_LATENESS {
            self.restraint.saw_congestion(now);
        }
    }

    pub(crate) fn verify_head(
        &mut self,
        link: usize,
        signed: &SignedHead,
        now: Nanos,
    ) -> Result<(), Rejection> {
        self.links[link].waste.signature();
        let epoch = signed.head.epoch;
        let before = self.verifier.clock().latest_end(epoch);
        self.verifier.verify_head(signed, now)?;
        let soonest = self.verifier.clock().latest_end(epoch) != before;
        if self.renewal.doubts(self.verifier.clock(), now) {
            self.tick_soon();
        }
        let lag = self.verifier.clock().arrival(epoch, now).map_or(0, |arrival| now - arrival);
        let state = &mut self.links[link];
        let caught_up = std::mem::replace(&mut state.lag, lag) - lag > self.verifier.clock().span(1);
        let stall_ended = state.is_stalled();
        if stall_ended {
            // The results behind this head may take a few more reads.
            state.stalled_until = now + RESUME_GRACE;
        }
        // Each of these brings a timer forward.
        if soonest || caught_up || stall_ended {
            self.tick_soon();
        }
        self.links[link].has_answered = true;
        self.announce_switch(link);
        Ok(())
    }

    fn read_time(
        &mut self,
        link: usize,
        spread: u8,
        proof: Box<TimeProof>,
        now: Nanos,
    ) -> Result<(), Rejection> {
        let Question { nonce, made, lowest_serial } =
            self.links[link].nonce.take().ok_or(Rejection::WrongNonce)?;
        if proof.path.root(nonce) != proof.details.nonces {
            return Err(Rejection::WrongNonce);
        }
        match self.verifier.accept(&Claim::Time { spread, proof }, &self.links[link].relay, now) {
            // The key changed while the answer was on its way. Nothing shows that, so it is believed once for each change.
            Err(Rejection::RetiredKey(serial)) if self.links[link].current && serial >= lowest_serial => {
                self.renewal.at = now + self.verifier.clock().prompt();
                return Ok(());
            }
            // The verifier has given that nonce up.
            Ok(Outcome::Ignored) => {
                self.renewal.at = self.renewal.at.min(now);
                return Ok(());
            }
            outcome => outcome?,
        };
        self.renewal.answered(made, self.verifier.clock(), now, &mut self.random);
        self.links[link].has_answered = true;
        self.announce_switch(link);

        let mut was_awaited = false;
        for slot in self.slots.iter_mut().filter(|slot| slot.progress.is_none()) {
            slot.progress = self.verifier.progress(slot.id);
            was_awaited = true;
        }
        if !self.links[link].current {
            self.judge_time(link, was_awaited, now);
        }
        Ok(())
    }

    fn read_update(
        &mut self,
        link: usize,
        update: &Update<'_>,
        length: usize,
        now: Nanos,
    ) -> Result<(), Rejection> {
        let state = &self.links[link];
        let Some(stream) = state.stream(update.id) else {
            return if state.has_opened(update.id) { Ok(()) } else { Err(Malformed("no such query").into()) };
        };
        let signed = state.head.ok_or(Malformed("an update before any head"))?;
        let (slot, known) = self.place(stream);
        if state.takes_datagrams() {
            // The first update over the connection ends the wait for it.
            if std::mem::replace(&mut self.slots[slot].streamed_at, now) > now {
                self.tick_soon();
            }
            self.apply_unordered(link, stream, &signed, update, length, now)
        } else if state.current || known == stream.from {
            self.apply(link, slot, &signed, update, length, now)
        } else {
            // The current link has moved on since this trial began, so the update fits nowhere. The probe still
            // wins if it is ahead, or else a relay that lags steadily would be kept.
            if self.is_leaving(now) || (known < update.to && update.to <= signed.head.epoch.next()) {
                self.win_trial(link, slot, now);
            } else {
                self.give_up(link, Fault::Failed, "", now);
            }
            Ok(())
        }
    }

    /// A stream's slot, and the first epoch that it knows nothing of.
    pub(crate) fn place(&self, stream: Stream) -> (usize, Epoch) {
        let slot = self.slot(stream.query);
        (slot, self.slots[slot].progress.expect("only started queries are asked for").cursor.known)
    }

    pub(crate) fn apply(
        &mut self,
        mut link: usize,
        slot: usize,
        head: &SignedHead,
        update: &Update<'_>,
        length: usize,
        now: Nanos,
    ) -> Result<(), Rejection> {
        let query = self.slots[slot].id;
        let arrival = self.slots[slot].due().and_then(|due| self.verifier.clock().arrival(due, now));
        let claim = Claim::Update { head: *head, update: Update { id: query.0, ..*update }, bytes: length };
        let results = match self.verifier.accept(&claim, &self.links[link].relay, now)? {
            Outcome::Advanced { results } => results,
            Outcome::OutOfPlace { known } => {
                return Err(Rejection::OutOfPlace { expected: known, got: update.from });
            }
            _ => return Ok(()),
        };
        let Some(progress) = self.verifier.progress(query) else {
            self.remove(query);
            self.tick_soon();
            return Ok(());
        };
        if self.slots[slot]
            .progress
            .replace(progress)
            .is_some_and(|old| old.cursor.first != progress.cursor.first)
        {
            (0..self.links.len()).for_each(|link| self.cancel(link, query));
            self.slots[slot].standing = Standing::Unasked;
            self.tick_soon();
            return Ok(());
        }
        self.links[link].waste.progress(length);
        let on_time = results > 0 && arrival.is_some_and(|at| now <= at + PATIENCE);
        self.probing.updated(on_time, now);
        self.survey.saw_update(now, &mut self.random);
        if on_time && !self.links[link].leeway.is_congested(now) {
            self.restraint.saw_calm(now);
        }
        self.tick_soon();

        if !self.links[link].current {
            self.links[link].trial_reached(update.to);
            link = self.win_trial(link, slot, now);
        }
        let relay = &mut self.links[link];
        if !std::mem::replace(&mut relay.has_served, true) {
            self.relays.forgive(&relay.relay);
            self.attempts = 0;
        }
        self.slots[slot].advanced(self.verifier.clock().span(update.to.0 - update.from.0), now);
        Ok(())
    }
}
