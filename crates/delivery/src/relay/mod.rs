//! The relay's end: leases, the order in which they are served, and the rate. One machine runs on each thread.
//!
//! A driver passes in what it reads, and calls [`Relay::work`] between reads, so that neither starves the other.

mod door;
mod jobs;
mod lease;
mod limits;
mod load;
mod marks;
mod probes;
mod queries;
mod queues;
mod rate;
mod requests;
mod room;
mod schedule;
mod send;
mod share;
mod source;
mod spared;
mod standby;
mod stats;
mod tuning;
mod voices;

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use branches::prefetch_read_data;
pub use limits::{Census, Held, Limits, User};
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use slab::Slab;
pub use source::{Asker, Declined, Job, JobId, Path, Place, Source, StreamId, Urgency, Wire};
pub use stats::{LinkStats, Stats};
use tickproof_core::{Cursor, Epoch, FRESH_FOR, Feed, Nanos, SECOND};
use tickproof_protocol::{CookieKey, FeedPrefix, Reply, Tag, TokenBucket};

use self::door::Stranger;
use self::lease::{ByStream, Lease, Route};
use self::load::Load;
use self::marks::{Losses, Marks};
use self::probes::Probes;
use self::queries::Queries;
use self::queues::{Filing, Queue, Queues};
use self::rate::Rate;
use self::room::Room;
use self::send::{Due, Recent};
use self::spared::Spared;
use self::standby::Standbys;
use self::voices::Voices;
use crate::secret;
use crate::tuning::{BEHIND, OPENING};

/// What a [`Relay`] starts from.
#[derive(Clone, Debug)]
pub struct Config {
    /// The feed that it serves.
    pub feed: Feed,
    /// What subscribers may use.
    pub limits: Limits,
    /// Shared by all of a relay's machines.
    pub census: Arc<Census>,
    /// New and secret, or else strangers can forge cookies.
    pub seed: [u8; 32],
}

/// Serves the subscribers of one thread.
pub struct Relay<S: Source> {
    source: S,
    feed: FeedPrefix,
    /// A query is behind once this many epochs have come since the one that it is due in.
    behind_epochs: u64,
    /// A subscriber that has lost more than this many was cut off.
    fresh_epochs: u64,
    limits: Limits,
    census: Arc<Census>,
    cookies: CookieKey,
    random: SmallRng,
    leases: Slab<Lease<S::Stream>>,
    /// Strangers choose the keys, so the hash is keyed.
    by_tag: HashMap<Tag, u32>,
    by_stream: FxHashMap<StreamId, u32>,
    queues: Queues,
    door: VecDeque<Stranger>,
    /// Strangers that are answered out of turn. Most are joiners who are about to be told that the relay is full.
    unwanted: Vec<Stranger>,
    /// Streams to close, each with its last words.
    closing: Vec<(StreamId, Vec<u8>)>,
    standbys: Standbys,
    rate: Rate,
    load: Load,
    probes: Probes,
    voices: Voices,
    spared: Spared,
    room: Room,
    /// The room for an address that holds most leases, by its own word on the link. The others may not cross that.
    own_room: Room,
    /// Leases whose mark may have been lost: since when, with the slot and birth of each.
    doubted: VecDeque<(Nanos, u32, u64)>,
    losses: Losses,
    recent: Recent,
    /// Limits the leases that are sent to a stream for the list of relays.
    referrals: TokenBucket,
    /// What the census has been told of `stats.buffered_bytes`.
    counted_bytes: usize,
    /// Counts leases and jobs.
    numbers: u64,
    is_draining: bool,
    second_ends: Nanos,
    /// The next slot to check for a lease that has run out.
    swept: usize,
    stats: Stats,
    /// Scratch space: the leases whose turn has come.
    batch: Vec<Due>,
    /// Scratch space: the frames of a turn, and their datagrams.
    frames: Vec<u8>,
    packets: Vec<u8>,
    /// Scratch space: the queries in a bundle, by their place in the lease, and where each started.
    cursors: Vec<(usize, Cursor)>,
}

impl<S: Source> Relay<S> {
    /// A machine with no lease.
    pub fn new(config: Config, source: S, now: Nanos) -> Self {
        let mut random = secret::generator(&config.seed);
        Self {
            feed: FeedPrefix::of(&config.feed),
            behind_epochs: 1 + BEHIND.cast_unsigned().div_ceil(config.feed.epoch_ns),
            fresh_epochs: FRESH_FOR.cast_unsigned().div_ceil(config.feed.epoch_ns),
            limits: config.limits,
            census: config.census,
            cookies: CookieKey::new(&secret::derive(&config.seed, "cookie", 0)),
            leases: Slab::new(),
            by_tag: HashMap::new(),
            by_stream: FxHashMap::default(),
            queues: Queues::new(source.end()),
            door: VecDeque::new(),
            unwanted: Vec::new(),
            closing: Vec::new(),
            standbys: Standbys::default(),
            rate: Rate::new(&config.limits),
            load: Load::default(),
            probes: Probes::new(config.feed.epoch_ns.cast_signed()),
            voices: Voices::default(),
            spared: Spared::default(),
            room: Room::new(config.limits.first_seats, now),
            own_room: Room::new(config.limits.first_seats, now),
            doubted: VecDeque::new(),
            losses: Losses::default(),
            recent: Recent::default(),
            referrals: TokenBucket::default(),
            counted_bytes: 0,
            numbers: 0,
            is_draining: false,
            second_ends: now + random.random_range(0..SECOND),
            swept: 0,
            stats: Stats::default(),
            batch: Vec::new(),
            frames: Vec::new(),
            packets: Vec::new(),
            cursors: Vec::new(),
            random,
            source,
        }
    }

    /// The source.
    pub fn source(&self) -> &S {
        &self.source
    }

    /// The source. Call [`Self::handle_epoch`] once its end has moved.
    pub fn source_mut(&mut self) -> &mut S {
        &mut self.source
    }

    /// Queues the leases that the source's new epochs make due.
    pub fn handle_epoch(&mut self, now: Nanos) {
        let end = self.source.end();
        self.queues.advance(end, Epoch(end.0.saturating_sub(self.behind_epochs)), now);
        self.probes.epoch_at = now;
        self.load.next_epoch();
        self.note_load(false, now);
    }

    /// Takes a new connection from `remote`. It is closed unless it soon asks for something.
    pub fn handle_connect(&mut self, stream: StreamId, remote: IpAddr, now: Nanos) {
        self.handle_closed(stream);
        self.spare_files();
        self.room.note_connections(1.0);
        let slot = self.insert(Route::Stream(ByStream::new(stream)), User::of(remote), None, now);
        self.by_stream.insert(stream, slot);
    }

    /// Says that a stream takes bytes again.
    pub fn handle_writable(&mut self, stream: StreamId, now: Nanos) {
        let Some(&slot) = self.by_stream.get(&stream) else { return };
        if let Route::Stream(route) = &mut self.leases[slot as usize].route
            && std::mem::take(&mut route.is_blocked)
        {
            self.file(slot, Queue::Live, now);
        }
    }

    /// Forgets a connection that the driver has closed.
    pub fn handle_closed(&mut self, stream: StreamId) {
        self.closing.retain(|(other, _)| *other != stream);
        if let Some(&slot) = self.by_stream.get(&stream) {
            self.remove(slot);
        }
    }

    /// Admits nobody from now on, and asks every subscriber to move. They are served until they have.
    pub fn drain(&mut self, now: Nanos) {
        self.is_draining = true;
        let open: Vec<_> =
            self.leases.iter().filter(|(_, lease)| lease.is_open).map(|(slot, _)| slot).collect();
        open.into_iter().for_each(|slot| self.enqueue(slot as u32, Queue::Live, now));
    }

    /// What it has done, and how it stands.
    pub fn stats(&self) -> Stats {
        Stats {
            standbys: self.standbys.count(),
            catch_ups: self.queues.catch_ups(),
            wait: self.load.wait(),
            load: self.room.load(),
            is_shut: self.room.is_short() || (self.voices.has_doubted_most() && self.own_room.is_short()),
            is_full: self.room.is_full(),
            link: self.rate.stats(),
            ..self.stats
        }
    }

    /// Moves the measures on, and ends leases that have run out. It looks at each within [`OPENING`].
    fn next_second(&mut self, now: Nanos) {
        self.second_ends = now + SECOND;
        self.rate.next_second(self.stats.leases, now);
        self.losses.next_second(self.stats.leases, now);
        self.find_spared();
        let slots = self.leases.capacity();
        for _ in 0..slots.div_ceil((OPENING / SECOND) as usize) {
            self.swept = (self.swept + 1) % slots;
            if self.leases.get(self.swept).is_some_and(|lease| lease.until <= now) {
                self.dismiss(self.swept as u32, &Reply::Bye);
            }
        }
    }

    fn insert(&mut self, route: Route, user: User, round_trip: Option<Nanos>, now: Nanos) -> u32 {
        self.numbers += 1;
        let marks = Marks::new(round_trip, self.random.random());
        self.leases.insert(Lease::new(route, user, self.numbers, now + OPENING, marks)) as u32
    }

    /// Gives back all that a lease holds, and keeps only its name.
    fn close(&mut self, slot: u32) {
        self.end_standby(slot);
        let lease = &mut self.leases[slot as usize];
        (0..lease.queries.len())
            .filter_map(|index| lease.take_job(slot, index))
            .for_each(|job| self.source.cancel(job));
        self.stats.buffered_bytes -= std::mem::take(&mut lease.outgoing).len();
        (lease.queries, lease.filing) = (Queries::new(), Filing::default());
        if std::mem::take(&mut lease.is_open) {
            let (streams, queries) = (lease.is_stream().into(), std::mem::take(&mut lease.weight));
            self.census.give_back(lease.user, Held { subscribers: 1, streams, queries });
            self.voices.close(lease.user);
            self.stats.leases -= 1;
        }
    }

    fn remove(&mut self, slot: u32) {
        self.close(slot);
        match self.leases.remove(slot as usize).route {
            Route::Datagrams(route) => self.by_tag.remove(&route.tag),
            Route::Stream(route) => self.by_stream.remove(&route.id),
        };
    }

    /// Removes a lease. A stream is closed, after `last_words` if it is between frames and has room.
    fn dismiss(&mut self, slot: u32, last_words: &Reply<'_>) {
        if let Route::Stream(route) = &self.leases[slot as usize].route {
            let mut bytes = Vec::new();
            if !route.is_blocked && route.written == 0 {
                last_words.encode(&mut bytes);
            }
            self.closing.push((route.id, bytes));
        }
        self.remove(slot);
    }
}

impl<S: Source> Drop for Relay<S> {
    fn drop(&mut self) {
        let slots: Vec<_> = self.leases.iter().map(|(slot, _)| slot as u32).collect();
        slots.into_iter().for_each(|slot| self.close(slot));
        self.census.buffered_bytes(self.counted_bytes, 0);
    }
}

/// Has the processor start to fetch a value that is about to be read.
#[inline]
fn fetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>() + 63).step_by(64).for_each(|at| prefetch_read_data::<_, 0>(start.wrapping_add(at)));
}
