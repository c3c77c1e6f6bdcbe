//! What a relay makes of each message from an upstream, and whom it blames for one that fails its check.

use bytes::Bytes;
use tickproof_core::codec::Malformed;
use tickproof_core::merkle::MAX_PATH_STEPS;
use tickproof_core::{Delegation, Epoch, MS, Nanos, Rejection, SECOND, SignedHead, Timeline};
use tickproof_forest::SignedBody;

use super::upstream::Uplink;
use super::{Fault, Output, PROBATION, RETRY, Receiver};
use crate::wire::{
    Beat, KeyedHead, Label, MAX_EPOCH_BYTES, MAX_REST_BYTES, Parcel, Piece, Portion, Reply, Time,
};

/// How long a piece may trail the word that all were sent, or the piece before.
const REORDERING: Nanos = 2 * MS;
/// The longest path of a time proof, which leaves room for this node's own tree.
const MAX_UPSTREAM_STEPS: usize = MAX_PATH_STEPS - 20;

impl Receiver {
    /// Runs a step on what an upstream sent, and leaves that upstream if it fails.
    pub(super) fn judge(
        &mut self,
        from: usize,
        now: Nanos,
        step: impl FnOnce(&mut Self) -> Result<(), Fault>,
    ) {
        if self.announced() <= self.chain.next() {
            (self.waiting_since, self.progressed_at) = (now, now);
        }
        match step(self) {
            // An honest upstream that is a little behind can still be using that key.
            Ok(()) | Err(Fault::Lie(Rejection::RetiredKey(_))) => {}
            Err(fault) => self.leave(from, fault, now),
        }
    }

    pub(super) fn leave(&mut self, from: usize, fault: Fault, now: Nanos) {
        if let Fault::Fork(fork) = &fault
            && Timeline::of(self.keyring.lowest_serial().max(fork.other.head.serial))
                > Timeline::of(fork.held.head.serial)
        {
            // Only the operator can start a timeline, so it is this relay's history that must go.
            (self.stuck, self.is_given_up) = (true, true);
            (self.upstreams[from].barred_until, self.upstreams[from].declined_at) = (now + RETRY, now);
            return self.follow(None, now);
        }
        self.handle_closed(from);
        self.fetching.take_if(|fetching| *fetching == from);
        self.upstreams[from].rest(now);
        if let Fault::Fork(fork) = &fault {
            self.upstreams[from].fork = Some(**fork);
        }
        self.outputs.push_back(Output::Leave(from, fault));
    }

    pub(super) fn read(&mut self, from: usize, frame: &Bytes, now: Nanos) -> Result<(), Fault> {
        match Reply::decode(frame)? {
            Reply::Beat(beat) => self.take_beat(from, *beat, now)?,
            Reply::Sent(label) => {
                _ = self.wanting(from, label).map(|link| link.repairs.insert(label, now + REORDERING))
            }
            Reply::Part(part) => _ = self.add_part(from, &part, now)?,
            Reply::Epoch(label, rest) => {
                let packed = self.add_part(from, &rest, now)?.map(std::mem::take).unwrap_or_default();
                self.take_packed(from, label, packed.into(), now)?;
            }
            Reply::Time(time) => self.take_time(time)?,
            refusal @ (Reply::NoSlot | Reply::Lacking(_)) => {
                self.upstreams[from].barred_until = now + SECOND;
                self.upstreams[from].was_full |= refusal == Reply::NoSlot;
                self.drop_source(from);
            }
            _ => return Err(Malformed("a reply that a link does not carry").into()),
        }
        Ok(())
    }

    /// One that has passed the beat with its delegation is dropped, as if it were lost.
    pub(super) fn take_head(&mut self, from: usize, signed: SignedHead, now: Nanos) -> Result<(), Fault> {
        match self.link(from).and_then(|link| link.beat) {
            Some(beat @ Beat { newest: Some(KeyedHead(delegation, _)), .. })
                if is_signed_under(&signed, &delegation) =>
            {
                self.take_beat(from, Beat { newest: Some(KeyedHead(delegation, signed)), ..beat }, now)
            }
            _ => Ok(()),
        }
    }

    fn take_beat(&mut self, from: usize, beat: Beat, now: Nanos) -> Result<(), Fault> {
        let mut end = Epoch(0);
        if let Some(newest) = beat.newest {
            end = newest.epoch().next();
            let fork = self.chain.contradicts(newest.1);
            // That an earlier epoch exists needs no second proof, so repeating heads costs no signature checks.
            if fork.is_some() || end > self.announced().max(self.chain.next()) {
                newest.verify(&mut self.keyring)?;
            }
            fork.map_or(Ok(()), |fork| Err(Fault::Fork(Box::new(fork))))?;
            if self.chain.held() == Some(newest.1) {
                self.upstreams[from].fork = None;
            }
        }
        let (announced, upstream) = (self.announced(), &mut self.upstreams[from]);
        if let Some(link) = &mut upstream.link {
            if end > announced {
                self.announced_at = now;
            }
            if link.beat.is_some() && end > link.end {
                link.late = end < announced || now > self.announced_at + link.announce_within();
                if link.late {
                    upstream.rests_until = upstream.rests_until.max(now + PROBATION);
                }
            }
            (link.end, link.beat) = (link.end.max(end), Some(beat));
        }
        self.outputs.push_back(Output::List(from, beat.list_serial));
        Ok(())
    }

    /// Gives all that the stream has brought of an epoch.
    fn add_part(&mut self, from: usize, part: &[u8], now: Nanos) -> Result<Option<&mut Vec<u8>>, Malformed> {
        let Some(link) = self.link(from) else { return Ok(None) };
        (link.coded, link.piece_at) = (false, now);
        link.parts.extend_from_slice(part);
        if link.parts.len() > MAX_EPOCH_BYTES {
            Err(Malformed("too long"))
        } else {
            Ok(Some(&mut link.parts))
        }
    }

    /// An upstream's link, if what has this label is still wanted from it.
    fn wanting(&mut self, from: usize, label: Label) -> Option<&mut Uplink> {
        self.upstreams[from].link.as_mut().filter(|link| self.chain.needs(label.0) && !link.holds(label))
    }

    pub(super) fn take_piece(&mut self, from: usize, piece: Piece, now: Nanos) -> Result<(), Fault> {
        let label = piece.label;
        let Some(link) = self.wanting(from, label) else { return Ok(()) };
        link.piece_at = now;
        link.repairs.entry(label).and_modify(|at| *at = now + REORDERING);
        let Some(packed) = link.assemblies.entry(label).or_default().add(piece)? else { return Ok(()) };
        link.coded = true;
        link.repairs.remove(&label);
        self.take_packed(from, label, packed.into(), now)
    }

    /// Checks and holds a portion of an epoch that is needed, and says whether that has made the epoch whole.
    fn offer(
        &mut self,
        from: usize,
        label @ Label(epoch, portion): Label,
        packed: Bytes,
    ) -> Result<bool, Rejection> {
        if portion == Portion::Whole {
            return self.chain.offer(from, epoch, Parcel::read(packed)?).map(|()| true);
        }
        let Some(link) = self.upstreams[from].link.as_mut().filter(|link| !link.holds(label)) else {
            return Ok(false);
        };
        if portion == Portion::Body {
            let body = Parcel::<SignedBody>::read(packed)?;
            self.chain.check_body(epoch, body.signed())?;
            link.bodies.insert(epoch, body.signed().body.clone());
            self.outputs.extend((epoch == self.chain.next()).then_some(Output::Body(body)));
        } else if packed.len() <= MAX_REST_BYTES {
            link.rests.insert(epoch, packed);
        } else {
            return Err(Malformed("too long").into());
        }
        let Some((body, rest)) = link.bodies.get(&epoch).zip(link.rests.get(&epoch)) else {
            return Ok(false);
        };
        self.chain.offer(from, epoch, Parcel::join(body.clone(), rest)?).map(|()| true)
    }

    pub(super) fn take_packed(
        &mut self,
        from: usize,
        label @ Label(epoch, _): Label,
        packed: Bytes,
        now: Nanos,
    ) -> Result<(), Fault> {
        if !self.chain.needs(epoch) {
            // It will not come again unasked, unless following starts anew.
            if epoch >= self.chain.room().end && self.followed == Some(from) {
                self.follow(None, now);
            }
            return Ok(());
        }
        let (before, offered) = (self.chain.next(), self.offer(from, label, packed));
        if let Err(Rejection::RetiredKey(_)) = offered {
            // Nobody has that epoch under another key, so only a checkpoint gets past it.
            self.upstreams[from].declined_at = now;
        }
        if !offered? {
            return Ok(());
        }
        self.link(from).into_iter().for_each(|link| link.end = link.end.max(epoch.next()));
        if let Err((giver, fork)) = self.chain.link() {
            self.leave(giver, Fault::Fork(fork), now);
            self.follow(None, now);
        }
        if self.chain.next() > before {
            (self.waiting_since, self.progressed_at) = (now, now);
            self.note_first(from, now);
        }
        while let Some(parcel) = self.chain.take() {
            self.upstreams[from].fork = None;
            self.outputs.push_back(Output::Epoch(parcel));
        }
        Ok(())
    }

    fn take_time(&mut self, time: Box<Time>) -> Result<(), Rejection> {
        let Time { root, delegation, proof } = &*time;
        // Subscribers are shown this delegation, so it must be the one that covers the head.
        if !is_signed_under(&proof.head, delegation) {
            return Err(Rejection::UnknownKey(proof.head.head.serial));
        }
        KeyedHead(*delegation, proof.head).verify(&mut self.keyring)?;
        proof.verify(&mut self.keyring, *root)?;
        if proof.path.0.len() <= MAX_UPSTREAM_STEPS {
            self.outputs.push_back(Output::Time(time));
        }
        Ok(())
    }
}

fn is_signed_under(SignedHead { head, .. }: &SignedHead, delegation: &Delegation) -> bool {
    delegation.serial == head.serial && delegation.covers(head.epoch)
}
