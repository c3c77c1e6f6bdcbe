//! The relay's end of its links: whom to follow, what to ask for again, and what to believe. It does no I/O.
//!
//! A relay links to every upstream, hears each head from all of them, and *follows* one, which sends it the epochs.
//! Lateness is judged from the upstreams' announcements and not from a clock, so one that is dead, frozen, lying
//! or slow is treated alike, and an exchange that pauses sets nothing off.

mod chain;
mod intake;
mod steer;
mod upstream;

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use chain::Chain;
pub use chain::Fault;
use tickproof_core::{Epoch, Keyring, MS, NEVER, Nanos, Nonce, SignedHead};
use tickproof_forest::SignedBody;
pub use upstream::Transmit;
use upstream::{Uplink, Upstream};

use crate::wire::{Datagram, Fork, Parcel, Request, Time};

/// An upstream that announced an epoch late is passed over until it has been on time for this long. Its beats show that, so relays soon
/// return home after a stall, and do not gather at whichever machine has stalled least.
const PROBATION: Nanos = 250 * MS;
/// The longest round trip allowed for, since an upstream can make it seem longer.
const MAX_ROUND_TRIP: Nanos = 300 * MS;
/// How often an upstream is told how its datagrams fare.
const RECEIPT_EVERY: Nanos = 100 * MS;
/// A relay whose next epoch has been declined for this long starts over from a checkpoint. It is also the pause
/// between calls for either.
const RETRY: Nanos = 500 * MS;

/// What a [`Receiver`] wants done. Upstreams are numbered from 0.
#[derive(Debug)]
pub enum Output {
    /// Send something to an upstream.
    Transmit(usize, Transmit),
    /// Rebuild and pass on the next epoch's body, which is checked and has come ahead of its head.
    Body(Parcel<SignedBody>),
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
        /// The newest head that the relay has checked, unless a recovery has given that up.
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
    /// Times that it asked a second upstream for a late epoch.
    pub hedges: u64,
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
    /// Who is asked for each epoch too, until the followed upstream is first with one that it announced on time.
    second: Option<usize>,
    /// When it was chosen.
    hedged_at: Nanos,
    /// The epochs in a row that others have brought.
    missed: u64,
    /// Where nonce roots go, if not to the followed upstream.
    detour: Option<usize>,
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
    /// The least that it has been behind since its last checkpoint came. Another would be no nearer by the time it came.
    nearest: u64,
    stuck: bool,
    /// Whether its history is known to part from that of a later timeline.
    is_given_up: bool,
    wake_at: Nanos,
    outputs: VecDeque<Output>,
    /// What it has done.
    pub stats: Stats,
}

/// The upstream that is meant to feed the relay at `place` on the list, which shares the list out evenly.
pub fn home(place: usize, upstreams: usize) -> usize {
    place % upstreams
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
            second: None,
            hedged_at: now,
            missed: 0,
            detour: None,
            waiting_since: now,
            announced_at: now,
            progressed_at: now,
            fetching: None,
            may_jump_at: Some(now),
            nearest: 0,
            stuck: false,
            is_given_up: false,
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
        self.upstreams[self.followed?].link.as_ref()?.beat?.depth?.checked_add(1)
    }

    /// Two heads that show why it does not follow some upstream.
    pub fn fork(&self) -> Option<Fork> {
        self.upstreams.iter().find_map(|upstream| upstream.fork)
    }

    /// Notes that an upstream has welcomed a link.
    pub fn handle_linked(&mut self, from: usize, key: u64, round_trip: Nanos, now: Nanos) {
        let upstream = &mut self.upstreams[from];
        upstream.link = Some(Uplink::new(key, round_trip.min(MAX_ROUND_TRIP), now));
        // Until datagrams have gone both ways, epochs would come by a stream that has yet to find its pace.
        upstream.rests_until =
            upstream.rests_until.max(now + 2 * (PROBATION + round_trip.min(MAX_ROUND_TRIP)));
    }

    /// Notes that a link has ended.
    pub fn handle_closed(&mut self, from: usize) {
        self.upstreams[from].link = None;
        self.drop_source(from);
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
                Some(Datagram::Head(head)) => this.take_head(from, head, now),
                None => Ok(()),
            }
        });
    }

    /// Takes an epoch of an [`Output::Fetch`], or its end: whether the upstream gave all that was asked.
    pub fn handle_fetched(&mut self, from: usize, fetched: Result<(Epoch, Bytes), bool>, now: Nanos) {
        match fetched {
            _ if self.fetching != Some(from) => {}
            Ok((epoch, packed)) => {
                self.judge(from, now, |this| this.take_packed(from, epoch.into(), packed, now))
            }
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
            (self.stuck, self.progressed_at, self.nearest) = (false, now, u64::MAX);
            self.is_given_up = false;
            self.follow(None, now);
        }
    }

    /// The upstream that nonce roots go to. When it changes, those that are unanswered should go again.
    pub fn nonce_route(&self) -> Option<usize> {
        let linked = |index: &usize| self.upstreams[*index].link.is_some();
        self.detour.into_iter().chain(self.second).chain(self.followed).chain(self.preferred()).find(linked)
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

    fn link(&mut self, index: usize) -> Option<&mut Uplink> {
        self.upstreams[index].link.as_mut()
    }

    /// Asks for the pieces that are lacking, and sends receipts.
    fn tend_links(&mut self, now: Nanos) {
        for upstream in &mut self.upstreams {
            let Some(link) = &mut upstream.link else { continue };
            link.assemblies.retain(|label, _| self.chain.needs(label.0));
            link.repairs.retain(|label, _| self.chain.needs(label.0));
            link.bodies.retain(|epoch, _| self.chain.needs(*epoch));
            link.rests.retain(|epoch, _| self.chain.needs(*epoch));
            let lacking = |label| link.assemblies.get(&label).and_then(|assembly| assembly.lacking());
            let repair =
                |(label, _)| Request::Repair(label, lacking(label).map_or(u32::MAX, |count| count as u32));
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
