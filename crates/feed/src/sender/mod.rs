//! The server's end of every link: which follower is sent what, by which path, and when. It does no I/O.
//!
//! Each follower has a pace of its own, and all share the machine's [`Line`]. What that cannot carry at once leaves
//! in this order, so that nothing a follower asks for or claims can delay another's first copy:
//!
//! 1. one copy of each epoch, with the usual spare pieces, for each follower that this machine is [`Rank::Home`] to;
//! 2. half as much again for each of those, for more spares, repairs or catching up;
//! 3. all else for followers with credentials, in turn;
//! 4. strangers.

mod line;
mod path;
mod recent;
mod recipient;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
pub use line::{Class, Line, even};
use path::fewest_pieces_for;
use recent::Recent;
use recipient::Recipient;
pub use recipient::{Key, Output, Rank};
use tickproof_core::codec::Malformed;
use tickproof_core::{Epoch, MS, NEVER, Nanos, SECOND};
use tickproof_forest::SignedBody;
use tickproof_protocol::Allowance;

use crate::wire::{Beat, Datagram, Lack, MAX_DATAGRAM_BYTES, Packed, Parcel, Portion, Reply, Request, Time};

/// The copies of the feed that a machine owes each of its own sites. Two epochs' worth may be saved up.
pub const OWED_COPIES: f64 = 1.5;
/// A link with nothing else to carry carries a beat this long after an epoch was due, or once a second.
const BEAT_AFTER: Nanos = 50 * MS;
/// Requests taken by datagram from a follower, which sends about 70 a second.
const DATAGRAMS: Allowance = Allowance { per_second: 400.0, burst: 100.0 };

/// What a [`Sender`] has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Requests for more pieces.
    pub repairs: u64,
    /// Times that a path's breaker tripped.
    pub trips: u64,
    /// Epochs that went by the stream.
    pub streamed: u64,
}

/// See the module.
#[derive(Default)]
pub struct Sender {
    epoch_ns: Nanos,
    slots: usize,
    recent: Recent,
    beat: Beat,
    beat_at: Nanos,
    links: BTreeMap<Key, Recipient>,
    outputs: VecDeque<Output>,
    turns: u64,
    wake_at: Nanos,
    /// What it has done.
    pub stats: Stats,
}

impl Sender {
    /// For epochs of this length. At most `slots` strangers may follow.
    pub fn new(epoch_ns: Nanos, slots: usize) -> Self {
        Self { epoch_ns, slots, ..Self::default() }
    }

    /// What one copy of the newest epoch takes.
    pub fn copy_bytes(&self) -> usize {
        self.recent.copy_bytes
    }

    /// How many links follow.
    pub fn followers(&self) -> usize {
        self.links.values().filter(|link| !link.wanted.is_empty()).count()
    }

    /// Sets what later beats say of this node.
    pub fn describe(&mut self, depth: Option<u8>, list_serial: u64) {
        (self.beat.depth, self.beat.list_serial) = (depth, list_serial);
    }

    /// Offers a checked body ahead of its head, if it is the first for the next epoch.
    pub fn publish_body(&mut self, body: Parcel<SignedBody>) {
        if let Some(packed) = self.recent.add_body(body) {
            self.owe(&packed);
        }
    }

    /// Offers a checked epoch, unless a later one is held. One that leaves a gap replaces all the others.
    pub fn publish(&mut self, parcel: Parcel, now: Nanos) {
        let Some(packed) = self.recent.add(parcel) else { return };
        self.owe(&packed);
        self.links.values_mut().for_each(|link| link.keep(&(self.recent.oldest()..Epoch::MAX)));
        (self.beat.newest, self.beat_at) = (self.recent.newest(), now);
    }

    /// Adds a portion of the newest epoch to what each link is owed.
    fn owe(&mut self, packed: &Packed) {
        let first = packed
            .needed()
            .map_or(packed.bytes.len(), |needed| fewest_pieces_for(needed) * MAX_DATAGRAM_BYTES);
        let [owed, most] =
            [packed.bytes.len(), 2 * self.copy_bytes()].map(|bytes| (OWED_COPIES * bytes as f64) as usize);
        for link in self.links.values_mut() {
            link.first = first + if packed.label.1 == Portion::Rest { link.first } else { 0 };
            link.owed = (link.owed + owed).min(most).max(link.first);
        }
    }

    /// Adds a link that has been welcomed.
    pub fn open(&mut self, key: Key, rank: Rank, now: Nanos) {
        let mut link = Recipient::new(key, rank, self.quiet());
        link.announce(self.beat, now, &mut self.outputs);
        self.links.insert(key, link);
    }

    /// Changes a link's rank, after the relay list has changed.
    pub fn set_rank(&mut self, key: Key, rank: Rank) {
        self.links.entry(key).and_modify(|link| link.rank = rank);
    }

    /// Forgets a link.
    pub fn close(&mut self, key: Key) {
        self.links.remove(&key);
    }

    /// Takes a frame from a link's stream. After an error the link must be closed.
    pub fn handle_frame(&mut self, key: Key, frame: &Bytes, now: Nanos) -> Result<(), Malformed> {
        let number = self.links.get_mut(&key).and_then(|link| link.channel.read_frame());
        number.map_or(Ok(()), |number| self.obey(key, number, Request::decode(frame)?, now))
    }

    /// Takes a datagram with a link's key, from that link's address. After an error the link must be closed.
    pub fn handle_datagram(&mut self, key: Key, datagram: &Bytes, now: Nanos) -> Result<(), Malformed> {
        let Some(link) = self.links.get_mut(&key) else { return Ok(()) };
        if !link.requests.try_spend(DATAGRAMS, 1.0, now) {
            return Ok(());
        }
        match link.channel.read_datagram(datagram)? {
            Some(Datagram::Frame(number, frame)) => self.obey(key, number, Request::decode(&frame)?, now),
            Some(_) => Err(Malformed("a follower sends only frames")),
            None => Ok(()),
        }
    }

    /// Notes that the link's stream has taken an [`Output::Epoch`].
    pub fn handle_written(&mut self, key: Key) {
        self.links.entry(key).and_modify(|link| link.writing = false);
    }

    /// Sends the proof for one of a link's roots.
    pub fn answer(&mut self, key: Key, time: Box<Time>) {
        if let Some(link) = self.links.get_mut(&key) {
            link.send(Reply::Time(time), &mut self.outputs);
        }
    }

    fn obey(&mut self, key: Key, number: u64, request: Request, now: Nanos) -> Result<(), Malformed> {
        let holds_slot = |link: &&Recipient| link.rank == Rank::Stranger && !link.wanted.is_empty();
        let full = || self.links.values().filter(holds_slot).count() >= self.slots;
        let no_slot = matches!(&request, Request::Follow(range) if !range.is_empty()) && full();
        let Some(link) = self.links.get_mut(&key) else { return Ok(()) };
        match request {
            Request::Receipt(receipt) => self.stats.trips += u64::from(link.path.note(receipt, now)),
            Request::Follow(_) if number < link.followed_by => {}
            Request::Follow(_) if no_slot && link.rank == Rank::Stranger && link.wanted.is_empty() => {
                link.send(Reply::NoSlot, &mut self.outputs);
            }
            Request::Follow(range) if range.start < self.recent.oldest() && !range.is_empty() => {
                (link.wanted, link.followed_by) = (Range::default(), number);
                link.send(Reply::Lacking(Lack::Expired), &mut self.outputs);
            }
            Request::Follow(range) => {
                link.follow(range);
                link.followed_by = number;
            }
            Request::Repair(label, pieces) => {
                self.stats.repairs += u64::from(link.repair(label, pieces as usize))
            }
            Request::Nonces(roots) => self.outputs.push_back(Output::Roots(key, roots)),
            _ => return Err(Malformed("a request that a link does not carry")),
        }
        Ok(())
    }

    /// The next thing to do at `now`. After `None`, come back with the next input or at [`Self::poll_timeout`].
    pub fn poll(&mut self, line: &mut Line, now: Nanos) -> Option<Output> {
        if now >= self.beat_at {
            self.beat_at = now + self.quiet();
            self.links.values_mut().for_each(|link| link.announce(self.beat, now, &mut self.outputs));
        }
        if self.outputs.is_empty() {
            self.transmit(line, now);
        }
        self.outputs.pop_front()
    }

    /// Whether [`Self::poll`] still holds some of what it last decided on.
    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// When [`Self::poll`] has more to do, if no input comes first.
    pub fn poll_timeout(&self) -> Nanos {
        self.wake_at.min(self.beat_at)
    }

    fn quiet(&self) -> Nanos {
        (self.epoch_ns + BEAT_AFTER).min(SECOND)
    }

    /// Sends a train of pieces or a frame of an epoch to each follower of the most urgent kind that is ready, by turns.
    /// A search for each train would let followers that claim a slow path, and so get short trains, take the thread.
    fn transmit(&mut self, line: &mut Line, now: Nanos) {
        let homes = self.links.values().filter(|link| link.rank == Rank::Home).count();
        line.owe(homes, self.copy_bytes() as f64 * 1e9 / self.epoch_ns as f64);
        let free_at = [Class::First, Class::Owed, Class::Lesser].map(|class| line.free_at(class));
        let mut ready = Vec::new();
        self.wake_at = NEVER;
        for link in self.links.values_mut() {
            let free_at = free_at[link.class() as usize];
            // Most that are searched wait for the line, so their pace need not be worked out.
            if free_at > now && link.is_sending() {
                self.wake_at = self.wake_at.min(free_at);
                continue;
            }
            let Some((label, pace)) = link.due(&self.recent, self.epoch_ns, now) else { continue };
            match link.pace.ready_at(pace, 0.0).max(free_at) {
                at if at > now => self.wake_at = self.wake_at.min(at),
                _ => ready.push(((link.class(), link.rank == Rank::Stranger), link, label, pace)),
            }
        }
        let Some(kind @ (class, _)) = ready.iter().map(|ready| ready.0).min() else { return };
        ready.retain(|ready| ready.0 == kind);
        if class == Class::First {
            // First copies go one after another, which brings them sooner on average than side by side.
            ready.truncate(1);
        }
        ready.sort_by_key(|(_, link, ..)| link.turn);
        for (_, link, label, pace) in ready {
            let (bytes, streamed) = link.transmit(label, pace, &mut self.outputs);
            self.stats.streamed += u64::from(streamed);
            line.spend(class, bytes, now);
            link.pace.spend(pace, bytes as f64, now);
            (link.first, link.owed) = (link.first.saturating_sub(bytes), link.owed.saturating_sub(bytes));
            self.turns += 1;
            link.turn = self.turns;
            if line.free_at(class) > now {
                break;
            }
        }
    }
}
