//! The relay's end of its links: whom to follow, what to ask for again, and what to believe. It does no I/O.
//!
//! A relay links to every upstream, hears each head from all of them, and *follows* one, which sends it the epochs.
//! Lateness is judged from the upstreams' announcements and not from a clock, so one that is dead, frozen, lying
//! or slow is left alike, and an exchange that pauses sets nothing off.

mod chain;
mod upstream;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use chain::Chain;
pub use chain::Fault;
use tickproof_core::codec::Malformed;
use tickproof_core::merkle::MAX_PATH_STEPS;
use tickproof_core::{Epoch, Keyring, MS, NEVER, Nanos, Nonce, Rejection, SECOND, SignedHead};
use tickproof_forest::PAGE_EPOCHS;
pub use upstream::Transmit;
use upstream::{Link, Upstream};

use crate::wire::{Beat, Datagram, Fork, KeyedHead, MAX_EPOCH_BYTES, Parcel, Piece, Reply, Request, Time};

/// How long the followed upstream may take to announce an epoch that another has: beside the round trip that a
/// move costs, and at most.
const ANNOUNCE_WITHIN: [Nanos; 2] = [12 * MS, 50 * MS];
/// One that took longer is passed over until it has been on time for this long. Its beats show that, so relays soon
/// return home after a stall, and do not gather at whichever machine has stalled least.
const PROBATION: Nanos = 250 * MS;
/// How long it may take to deliver one, beside a round trip: in pieces, and by a stream that may lose packets.
const DELIVER_WITHIN: [Nanos; 2] = [120 * MS, 400 * MS];
/// Those waits start again with each piece, but only for so long.
const DRIP: Nanos = 500 * MS;
/// Each move doubles both waits, up to this many times, since the relay's own line may be what is slow.
const MAX_PATIENCE: f64 = 8.0;
/// What each epoch multiplies them by, down to their first length.
const PATIENCE_DECAY: f64 = 0.98;
/// The longest round trip allowed for, since an upstream can make it seem longer.
const MAX_ROUND_TRIP: Nanos = 300 * MS;
/// How long a piece may trail the word that all were sent, or the piece before.
const REORDERING: Nanos = 2 * MS;
/// How often an upstream is told how its datagrams fare.
const RECEIPT_EVERY: Nanos = 100 * MS;
/// A wake-up this late means that the relay did not run, which is no upstream's fault.
const PAUSED: Nanos = 25 * MS;
/// A relay further behind than this fetches epochs as history.
const LIVE_EPOCHS: u64 = 32;
/// One this far behind starts over from a checkpoint, and fetches the gap as files.
const JUMP_BEYOND_EPOCHS: u64 = 20 * PAGE_EPOCHS;
/// The same for one that holds nothing, and so has no subscribers whose windows the gap would break.
const NEW_JUMP_BEYOND_EPOCHS: u64 = 4 * PAGE_EPOCHS;
/// So does one whose next epoch has been declined for this long. It is also the pause between tries of either.
const RETRY: Nanos = 500 * MS;
/// The longest path of a time proof, which leaves room for this node's own tree.
const MAX_UPSTREAM_STEPS: usize = MAX_PATH_STEPS - 20;

/// What a [`Receiver`] wants done. Upstreams are numbered from 0.
#[derive(Debug)]
pub enum Output {
    /// Send something to an upstream.
    Transmit(usize, Transmit),
    /// Rebuild and pass on the next epoch, which is checked.
    Epoch(Parcel),
    /// Hand out a checked time proof.
    Time(Box<Time>),
    /// Hang up on an upstream, and dial it again after a while.
    Leave(usize, Fault),
    /// Call an upstream for epochs. Hand each to [`Receiver::handle_fetched`], and then the end.
    Fetch(usize, Range<Epoch>),
    /// Start from a checkpoint of `oldest` or later, taken from an upstream that shows the head `held` if there is
    /// one. Then call [`Receiver::handle_jumped`].
    Jump {
        /// The earliest that will do.
        oldest: Epoch,
        /// The newest head that the relay has checked.
        held: Option<SignedHead>,
    },
    /// An upstream holds the relay list with this serial.
    List(usize, u64),
}

/// What a [`Receiver`] has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Requests for more pieces.
    pub repairs: u64,
    /// Times that it began to follow an upstream.
    pub moves: u64,
}

/// See the module.
pub struct Receiver {
    /// Checks announcements and time proofs, which are about the newest epochs.
    keyring: Keyring,
    chain: Chain,
    upstreams: Vec<Upstream>,
    /// Its place on the relay list, or any number.
    place: usize,
    followed: Option<usize>,
    /// Where nonce roots go, if not to the followed upstream.
    detour: Option<usize>,
    patience: f64,
    /// Since when the next epoch has been awaited from the followed upstream.
    waiting_since: Nanos,
    /// When the newest epoch was first announced.
    announced_at: Nanos,
    /// When the relay was last level with its upstreams, or came closer.
    progressed_at: Nanos,
    /// The upstream that is being called for epochs.
    fetching: Option<usize>,
    /// From when a checkpoint may be sought. `None` while one is.
    may_jump_at: Option<Nanos>,
    stuck: bool,
    wake_at: Nanos,
    outputs: VecDeque<Output>,
    /// What it has done.
    pub stats: Stats,
}

/// The upstream that is meant to feed the relay at `place` on the list, which shares the list out evenly.
pub fn home(place: usize, upstreams: usize) -> usize {
    place % upstreams
}

fn announce_within(link: &Link) -> Nanos {
    (ANNOUNCE_WITHIN[0] + link.round_trip).min(ANNOUNCE_WITHIN[1])
}

impl Receiver {
    /// For a forest that ends with `latest`. `floor` is the newest head that was checked before a restart.
    pub fn new(
        keyring: Keyring,
        upstreams: usize,
        latest: Option<SignedHead>,
        floor: Option<SignedHead>,
        now: Nanos,
    ) -> Self {
        Self {
            chain: Chain::new(keyring.clone(), latest, floor),
            keyring,
            upstreams: (0..upstreams).map(|_| Upstream::new()).collect(),
            place: 0,
            followed: None,
            detour: None,
            patience: 1.0,
            waiting_since: now,
            announced_at: now,
            progressed_at: now,
            fetching: None,
            may_jump_at: Some(now),
            stuck: false,
            wake_at: now,
            outputs: VecDeque::new(),
            stats: Stats::default(),
        }
    }

    /// Sets the relay's place on the list, which decides its [`home`].
    pub fn set_place(&mut self, place: usize) {
        self.place = place;
    }

    /// The first epoch that no upstream has announced.
    pub fn announced(&self) -> Epoch {
        self.upstreams.iter().map(Upstream::end).max().unwrap_or_default()
    }

    /// The upstream that sends it epochs.
    pub fn followed(&self) -> Option<usize> {
        self.followed
    }

    /// Its hops from the exchange.
    pub fn depth(&self) -> Option<u8> {
        self.upstreams[self.followed?].link.as_ref()?.depth?.checked_add(1)
    }

    /// Two heads that show why it does not follow some upstream.
    pub fn fork(&self) -> Option<Fork> {
        self.upstreams.iter().find_map(|upstream| upstream.fork)
    }

    /// Notes that an upstream has welcomed a link.
    pub fn handle_linked(&mut self, from: usize, key: u64, round_trip: Nanos, now: Nanos) {
        let upstream = &mut self.upstreams[from];
        upstream.link = Some(Link::new(key, round_trip.min(MAX_ROUND_TRIP), now));
        // Until datagrams have gone both ways, epochs would come by a stream that has yet to find its pace.
        upstream.rests_until =
            upstream.rests_until.max(now + 2 * (PROBATION + round_trip.min(MAX_ROUND_TRIP)));
    }

    /// Notes that a link has ended.
    pub fn handle_closed(&mut self, from: usize) {
        self.upstreams[from].link = None;
        self.followed.take_if(|followed| *followed == from);
    }

    /// Takes a frame from a link's stream.
    pub fn handle_frame(&mut self, from: usize, frame: &Bytes, now: Nanos) {
        self.judge(from, now, |this| match this.link(from).and_then(|link| link.channel.read_frame()) {
            Some(_) => this.read(from, frame, now),
            None => Ok(()),
        });
    }

    /// Takes a datagram from a link's socket. Anyone may have sent it.
    pub fn handle_datagram(&mut self, from: usize, datagram: &Bytes, now: Nanos) {
        self.judge(from, now, |this| {
            match this.link(from).map_or(Ok(None), |link| link.channel.read_datagram(datagram))? {
                Some(Datagram::Frame(_, frame)) => this.read(from, &frame, now),
                Some(Datagram::Piece(piece)) => this.take_piece(from, piece, now),
                None => Ok(()),
            }
        });
    }

    /// Takes an epoch of an [`Output::Fetch`], or its end: whether the upstream gave all that was asked.
    pub fn handle_fetched(&mut self, from: usize, fetched: Result<(Epoch, Bytes), bool>, now: Nanos) {
        match fetched {
            _ if self.fetching != Some(from) => {}
            Ok((epoch, packed)) => self.judge(from, now, |this| this.take_epoch(from, epoch, packed, now)),
            Err(true) => self.fetching = None,
            Err(false) => (self.fetching, self.upstreams[from].declined_at) = (None, now),
        }
    }

    /// Notes that the forest has rebuilt the epochs before `end`.
    pub fn handle_rebuilt(&mut self, end: Epoch) {
        self.chain.rebuilt = self.chain.rebuilt.max(end);
    }

    /// Notes that a signed epoch does not rebuild, so that only a checkpoint helps.
    pub fn handle_stuck(&mut self) {
        self.stuck = true;
    }

    /// Notes that an upstream, asked for a checkpoint, showed another history.
    pub fn handle_fork(&mut self, from: usize, fork: Box<Fork>, now: Nanos) {
        self.leave(from, Fault::Fork(fork), now);
    }

    /// Ends an [`Output::Jump`], with the checkpoint's head if one was taken.
    pub fn handle_jumped(&mut self, latest: Option<SignedHead>, now: Nanos) {
        self.may_jump_at = Some(now + RETRY);
        if let Some(latest) = latest {
            self.chain.restart_at(latest);
            (self.stuck, self.progressed_at) = (false, now);
            self.follow(None, now);
        }
    }

    /// The upstream that nonce roots go to. When it changes, those that are unanswered should go again.
    pub fn nonce_route(&self) -> Option<usize> {
        let linked = |index: &usize| self.upstreams[*index].link.is_some();
        self.detour.into_iter().chain(self.followed).chain(self.preferred()).find(linked)
    }

    /// Notes that roots have gone unanswered, so that they take another route if there is one that keeps up.
    pub fn distrust_nonce_route(&mut self) {
        let Some(route) = self.nonce_route() else { return };
        let mut others = (route + 1..self.upstreams.len()).chain(0..route);
        self.detour = others.find(|other| self.upstreams[*other].end().next() >= self.announced());
    }

    /// Sends nonce roots by the [route](Self::nonce_route).
    pub fn send_roots(&mut self, roots: Vec<Nonce>) {
        if let Some(route) = self.nonce_route() {
            self.upstreams[route].send(&Request::Nonces(roots));
        }
    }

    /// The next thing to do at `now`. After `None`, come back with the next input or at [`Self::poll_timeout`].
    pub fn poll(&mut self, now: Nanos) -> Option<Output> {
        self.queued().or_else(|| {
            if now > self.wake_at + PAUSED {
                self.waiting_since = now;
            }
            self.wake_at = NEVER;
            self.steer(now);
            self.tend_links(now);
            self.queued()
        })
    }

    /// When [`Self::poll`] has more to do, if no input comes first.
    pub fn poll_timeout(&self) -> Nanos {
        self.wake_at
    }

    fn queued(&mut self) -> Option<Output> {
        let transmit = |(index, upstream): (usize, &mut Upstream)| {
            Some(Output::Transmit(index, upstream.link.as_mut()?.outbox.pop_front()?))
        };
        self.outputs.pop_front().or_else(|| self.upstreams.iter_mut().enumerate().find_map(transmit))
    }

    fn link(&mut self, index: usize) -> Option<&mut Link> {
        self.upstreams[index].link.as_mut()
    }

    /// Runs a step on what an upstream sent, and leaves that upstream if it fails.
    fn judge(&mut self, from: usize, now: Nanos, step: impl FnOnce(&mut Self) -> Result<(), Fault>) {
        if self.announced() <= self.chain.next() {
            (self.waiting_since, self.progressed_at) = (now, now);
        }
        match step(self) {
            // An honest upstream that is a little behind can still be using that key.
            Ok(()) | Err(Fault::Lie(Rejection::RetiredKey(_))) => {}
            Err(fault) => self.leave(from, fault, now),
        }
    }

    fn leave(&mut self, from: usize, fault: Fault, now: Nanos) {
        self.handle_closed(from);
        self.fetching.take_if(|fetching| *fetching == from);
        self.upstreams[from].rest(now);
        if let Fault::Fork(fork) = &fault {
            self.upstreams[from].fork = Some(**fork);
        }
        self.outputs.push_back(Output::Leave(from, fault));
    }

    fn read(&mut self, from: usize, frame: &Bytes, now: Nanos) -> Result<(), Fault> {
        match Reply::decode(frame)? {
            Reply::Beat(beat) => self.take_beat(from, *beat, now)?,
            Reply::Sent(epoch) => {
                let needed = self.chain.needs(epoch);
                if let Some(link) = self.link(from).filter(|_| needed) {
                    link.repairs.insert(epoch, now + REORDERING);
                }
            }
            Reply::Part(part) => _ = self.add_part(from, &part, now)?,
            Reply::Epoch(epoch, rest) => {
                let packed = self.add_part(from, &rest, now)?.map(std::mem::take).unwrap_or_default();
                self.take_epoch(from, epoch, packed.into(), now)?;
            }
            Reply::Time(time) => self.take_time(time)?,
            Reply::NoSlot => {
                (self.upstreams[from].barred_until, self.upstreams[from].was_full) = (now + SECOND, true);
                self.followed.take_if(|followed| *followed == from);
            }
            _ => return Err(Malformed("a reply that a link does not carry").into()),
        }
        Ok(())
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
            } else if link.heard
                && end > link.end
                && (end < announced || now > self.announced_at + announce_within(link))
            {
                upstream.rests_until = upstream.rests_until.max(now + PROBATION);
            }
            (link.end, link.depth, link.heard) = (link.end.max(end), beat.depth, true);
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

    fn take_piece(&mut self, from: usize, piece: Piece, now: Nanos) -> Result<(), Fault> {
        let (epoch, wanted) = (piece.epoch, self.chain.needs(piece.epoch));
        let Some(link) = self.link(from).filter(|_| wanted) else { return Ok(()) };
        link.piece_at = now;
        link.repairs.entry(epoch).and_modify(|at| *at = now + REORDERING);
        let Some(packed) = link.assemblies.entry(epoch).or_default().add(piece)? else { return Ok(()) };
        link.coded = true;
        self.take_epoch(from, epoch, packed.into(), now)
    }

    fn take_epoch(&mut self, from: usize, epoch: Epoch, packed: Bytes, now: Nanos) -> Result<(), Fault> {
        if !self.chain.needs(epoch) {
            // It will not come again unasked, unless following starts anew.
            if epoch >= self.chain.room().end && self.followed == Some(from) {
                self.follow(None, now);
            }
            return Ok(());
        }
        let (before, offered) = (self.chain.next(), self.chain.offer(from, epoch, packed));
        if let Err(Rejection::RetiredKey(_)) = offered {
            // Nobody has that epoch under another key, so only a checkpoint gets past it.
            self.upstreams[from].declined_at = now;
        }
        offered?;
        self.link(from).into_iter().for_each(|link| link.end = link.end.max(epoch.next()));
        if let Err((giver, fork)) = self.chain.link() {
            self.leave(giver, Fault::Fork(fork), now);
            self.follow(None, now);
        }
        if self.chain.next() > before {
            (self.waiting_since, self.progressed_at) = (now, now);
            self.patience = (self.patience * PATIENCE_DECAY).max(1.0);
        }
        while let Some(parcel) = self.chain.take() {
            self.upstreams[from].fork = None;
            self.outputs.push_back(Output::Epoch(parcel));
        }
        Ok(())
    }

    fn take_time(&mut self, time: Box<Time>) -> Result<(), Rejection> {
        let (Time { root, delegation, proof }, head) = (&*time, time.proof.head.head);
        // Subscribers are shown this delegation, so it must be the one that covers the head.
        if delegation.serial != head.serial || !delegation.covers(head.epoch) {
            return Err(Rejection::UnknownKey(head.serial));
        }
        KeyedHead(*delegation, proof.head).verify(&mut self.keyring)?;
        proof.verify(&mut self.keyring, *root)?;
        if proof.path.0.len() <= MAX_UPSTREAM_STEPS {
            self.outputs.push_back(Output::Time(time));
        }
        Ok(())
    }

    /// Its home, and then the others in an order that shares out the relays of one home evenly.
    fn preferred(&self) -> impl Iterator<Item = usize> + use<> {
        let (count, place) = (self.upstreams.len(), self.place);
        let others = (0..count - 1)
            .map(move |turn| (place % count + 1 + (place / count + turn) % (count - 1)) % count);
        [home(place, count)].into_iter().chain(others)
    }

    /// The best upstream among those that are `able`.
    fn best(&self, now: Nanos, able: impl Fn(usize, &Upstream) -> bool) -> Option<usize> {
        let heard = |upstream: &Upstream| upstream.link.as_ref().is_some_and(|link| link.heard);
        let able = self
            .preferred()
            .filter(|index| heard(&self.upstreams[*index]) && able(*index, &self.upstreams[*index]));
        able.min_by_key(|index| self.upstreams[*index].rests_until.max(now))
    }

    fn follow(&mut self, upstream: Option<usize>, now: Nanos) {
        if let Some(old) = std::mem::replace(&mut self.followed, upstream) {
            self.upstreams[old].send(&Request::Follow(None));
        }
        if let Some(new) = upstream {
            self.upstreams[new].send(&Request::Follow(Some(self.chain.next())));
            (self.waiting_since, self.detour) = (now, None);
            self.stats.moves += 1;
        }
    }

    /// Whether `at` has come. If not, the machine wakes then.
    fn is_due(&mut self, at: Nanos, now: Nanos) -> bool {
        if at > now {
            self.wake_at = self.wake_at.min(at);
        }
        at <= now
    }

    /// Decides where the next epoch comes from: the followed upstream, another, a call or a checkpoint.
    fn steer(&mut self, now: Nanos) {
        let (room, announced) = (self.chain.room(), self.announced());
        let (next, behind) = (room.start, announced.0.saturating_sub(room.start.0));
        let held = self.chain.held();
        let far = behind > if held.is_some() { JUMP_BEYOND_EPOCHS } else { NEW_JUMP_BEYOND_EPOCHS };
        let declined = self.upstreams.iter().any(|upstream| upstream.declined_at >= self.progressed_at);
        if (far || self.stuck || behind > 0 && declined && now >= self.progressed_at + RETRY)
            && self.may_jump_at.take_if(|at| *at <= now).is_some()
        {
            let newest = held.map_or(Epoch(0), |held| held.head.epoch);
            let oldest = Epoch(announced.0.saturating_sub(2 * PAGE_EPOCHS)).max(newest);
            self.outputs.push_back(Output::Jump { oldest, held });
        }

        let may_follow = |upstream: &Upstream| upstream.end() >= next && now >= upstream.barred_until;
        if behind > LIVE_EPOCHS || room.end.0 < next.0 + LIVE_EPOCHS / 2 {
            self.follow(None, now);
        } else if let Some(followed) = self.followed.filter(|_| behind > 0) {
            if self.is_due(self.deadline(followed), now) {
                let rescuer =
                    self.best(now, |index, it| index != followed && may_follow(it) && it.end() > next);
                // With nobody else to follow, a call can still get what the upstream no longer sends unasked.
                if rescuer.is_some() || now >= self.waiting_since + 2 * RETRY {
                    // Only a trial shows whether one that announces an epoch also delivers it.
                    if self.upstreams[followed].end() > next {
                        self.upstreams[followed].rest(now);
                    }
                    self.patience = (self.patience * 2.0).min(MAX_PATIENCE);
                    self.follow(rescuer, now);
                    self.upstreams[followed].barred_until =
                        if rescuer.is_some() { -NEVER } else { now + RETRY };
                }
            }
        } else if self.fetching.is_none() {
            let best =
                self.best(now, |_, upstream| may_follow(upstream) && (behind == 0 || upstream.end() > next));
            let is_rested = |best: &usize| now >= self.upstreams[*best].rests_until;
            // A stranger that has a slot keeps it, as it may get no other.
            let is_home = |best: &usize| {
                *best == home(self.place, self.upstreams.len()) && !self.upstreams[*best].was_full
            };
            if best != self.followed
                && (self.followed.is_none() || best.filter(is_rested).filter(is_home).is_some())
            {
                self.follow(best, now);
            }
        }

        // Replaying from far behind is the way only while no checkpoint is to be had.
        let may_fetch =
            self.followed.is_none() && self.fetching.is_none() && !(far && self.may_jump_at.is_none());
        if may_fetch && room.end.0 >= next.0 + LIVE_EPOCHS / 2 {
            self.fetching = self.best(now, |_, it| it.end() > next && now >= it.declined_at + RETRY);
            let fetch = |from: usize| Output::Fetch(from, next..room.end.min(self.upstreams[from].end()));
            self.outputs.extend(self.fetching.map(fetch));
        }
    }

    /// When the followed upstream is late with the next epoch.
    fn deadline(&self, followed: usize) -> Nanos {
        let Some(link) = &self.upstreams[followed].link else { return self.waiting_since };
        let wait = match link.coded {
            _ if link.end > self.chain.next() => link.round_trip + DELIVER_WITHIN[usize::from(!link.coded)],
            true => announce_within(link),
            false => DELIVER_WITHIN[0],
        };
        link.piece_at.clamp(self.waiting_since, self.waiting_since + DRIP)
            + (wait as f64 * self.patience) as Nanos
    }

    /// Asks for the pieces that are lacking, and sends receipts.
    fn tend_links(&mut self, now: Nanos) {
        for upstream in &mut self.upstreams {
            let Some(link) = &mut upstream.link else { continue };
            link.assemblies.retain(|epoch, _| self.chain.needs(*epoch));
            link.repairs.retain(|epoch, _| self.chain.needs(*epoch));
            let lacking = |epoch| link.assemblies.get(&epoch).and_then(|assembly| assembly.lacking());
            let repair =
                |(epoch, _)| Request::Repair(epoch, lacking(epoch).map_or(u32::MAX, |count| count as u32));
            let mut requests: Vec<_> = link.repairs.extract_if(.., |_, at| *at <= now).map(repair).collect();
            self.stats.repairs += requests.len() as u64;
            if now >= link.receipt_at || !requests.is_empty() {
                link.receipt_at = now + RECEIPT_EVERY;
                requests.insert(0, Request::Receipt(link.channel.receipt()));
            }
            self.wake_at =
                link.repairs.values().fold(self.wake_at.min(link.receipt_at), |first, at| first.min(*at));
            requests.iter().for_each(|request| upstream.send(request));
        }
    }
}
