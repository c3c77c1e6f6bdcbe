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

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use line::{Class, Line, even};
use path::{Path, fewest_pieces_for};
use tickproof_core::codec::Malformed;
use tickproof_core::{Delegation, Epoch, MS, NEVER, Nanos, Nonce, SECOND};
use tickproof_forest::SignedBody;
use tickproof_protocol::{Allowance, TokenBucket};

use crate::wire::{
    Beat, Channel, Datagram, KeyedHead, Label, Lack, MAX_DATAGRAM_BYTES, Packed, Parcel, Portion, Reply,
    Request, Time,
};

/// Epochs kept for followers, and the bytes of their bodies beside the newest's.
const RECENT: (usize, usize) = (64, 64 << 20);
/// The most pieces in one system call. A slow path gets fewer, since they arrive at its queue all at once.
const TRAIN: usize = 16;
/// The most of an epoch in one frame of the stream.
const PART_BYTES: usize = 24 << 10;
/// The most that it is given in a second.
const STREAM_BYTES_PER_S: f64 = 128e6;
/// The copies of the feed that a machine owes each of its own sites. Two epochs' worth may be saved up.
pub const OWED_COPIES: f64 = 1.5;
/// Repairs of an epoch by datagram. After these it goes by the stream.
const MAX_REPAIRS: u8 = 3;
/// However slow its path's pace, an epoch leaves within this share of its length.
const WIDEST_SPREAD: f64 = 0.7;
/// A link with nothing else to carry carries a beat this long after an epoch was due, or once a second.
const BEAT_AFTER: Nanos = 50 * MS;
/// How often a link that carries only heads carries a whole beat, which keeps its stream from falling silent.
const WHOLE_BEAT_EVERY: Nanos = 950 * MS;
/// Requests taken by datagram from a follower, which sends about 70 a second.
const DATAGRAMS: Allowance = Allowance { per_second: 400.0, burst: 100.0 };

/// Names a link, and starts its datagrams. It must be secret and random.
pub type Key = u64;

/// What a server owes a follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// The operator's own relay, or a listed one that this machine is meant to feed.
    Home,
    /// Any other listed relay.
    Listed,
    /// Anyone else.
    Stranger,
}

/// What a [`Sender`] wants done.
#[derive(Debug)]
pub enum Output {
    /// Write a short frame to the link's stream.
    Frame(Key, Bytes),
    /// Write a frame of an epoch to it, and then call [`Sender::handle_written`].
    Epoch(Key, Bytes),
    /// Send datagrams of this size each, which lie end to end, to where the link's own come from.
    Datagrams(Key, usize, Vec<u8>),
    /// Have these nonce roots committed, and hand each proof to [`Sender::answer`].
    Roots(Key, Vec<Nonce>),
}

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
pub struct Sender {
    epoch_ns: Nanos,
    slots: usize,
    /// Consecutive, up to the one that `beat` announces.
    recent: VecDeque<Recent>,
    /// The body of the epoch after those, if it has come ahead.
    ahead: Option<Parcel<SignedBody>>,
    copy_bytes: usize,
    beat: Beat,
    beat_at: Nanos,
    links: BTreeMap<Key, Recipient>,
    outputs: VecDeque<Output>,
    turns: u64,
    wake_at: Nanos,
    /// What it has done.
    pub stats: Stats,
}

struct Recent {
    whole: Parcel,
    /// Its body, if that came ahead, and the rest. They are sent in its place, so that it is never packed again.
    portions: Option<[Arc<Packed>; 2]>,
}

struct Recipient {
    rank: Rank,
    channel: Channel,
    path: Path,
    requests: TokenBucket,
    pace: TokenBucket,
    /// The epochs that are still to be sent. It follows while there are any.
    wanted: Range<Epoch>,
    /// The number of the frame that asked for those, since frames can pass each other.
    followed_by: u64,
    transfers: BTreeMap<Label, Transfer>,
    /// Whether epochs go in pieces, as the path was last found. If not, its datagrams are probes.
    coded: bool,
    writing: bool,
    /// When it was last sent a whole beat, and the delegation in that.
    beaten: Option<(Nanos, Delegation)>,
    /// If it is at home: the bytes that are left of the newest epoch's first copy, and of all that it is owed.
    first: usize,
    owed: usize,
    /// The number of its last turn.
    turn: u64,
}

/// One epoch's way to one follower.
struct Transfer {
    packed: Arc<Packed>,
    /// Pieces sent, and to be sent in all. A whole epoch on the stream counts as one.
    sent: usize,
    goal: usize,
    whole: bool,
    /// How much of that has been written, until all has. Such a transfer is never given up or passed.
    streamed: usize,
    repairs: u8,
}

impl Sender {
    /// For epochs of this length. At most `slots` strangers may follow.
    pub fn new(epoch_ns: Nanos, slots: usize) -> Self {
        let (recent, ahead, copy_bytes, beat, links, outputs, stats) = Default::default();
        Self {
            epoch_ns,
            slots,
            recent,
            ahead,
            copy_bytes,
            beat,
            beat_at: 0,
            links,
            outputs,
            turns: 0,
            wake_at: 0,
            stats,
        }
    }

    /// The first epoch not held.
    pub fn end(&self) -> Epoch {
        self.beat.newest.map_or(Epoch(0), |newest| newest.epoch().next())
    }

    /// What one copy of the newest epoch takes.
    pub fn copy_bytes(&self) -> usize {
        self.copy_bytes
    }

    /// What one copy of the feed takes, by the newest epoch.
    pub fn bytes_per_s(&self) -> f64 {
        self.copy_bytes as f64 * 1e9 / self.epoch_ns as f64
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
        if body.signed().epoch() == self.end() && self.ahead.is_none() {
            self.copy_bytes = body.packed().bytes.len();
            self.owe(body.packed());
            self.ahead = Some(body);
        }
    }

    /// Offers a checked epoch, unless a later one is held. One that leaves a gap replaces all the others.
    pub fn publish(&mut self, parcel: Parcel, now: Nanos) {
        let signed = parcel.signed();
        if signed.epoch() < self.end() {
            return;
        }
        let mut bytes = 0;
        let fits = |held: &&Recent| {
            bytes += held.whole.signed().body.bytes().len();
            bytes <= RECENT.1 && signed.epoch() == self.end()
        };
        let kept = self.recent.iter().rev().take(RECENT.0 - 1).take_while(fits).count();
        self.recent.drain(..self.recent.len() - kept);
        self.beat.newest = Some(KeyedHead::of(signed));
        let is_its_body = |ahead: &Parcel<SignedBody>| {
            (ahead.signed().epoch(), &ahead.signed().body) == (signed.epoch(), &signed.body)
        };
        let portions =
            self.ahead.take().filter(is_its_body).map(|body| [body.packed().clone(), parcel.rest()]);
        let last = portions.as_ref().map_or_else(|| parcel.packed(), |[_, rest]| rest);
        self.copy_bytes = last.bytes.len() + if portions.is_some() { self.copy_bytes } else { 0 };
        self.owe(last);
        self.recent.push_back(Recent { whole: parcel, portions });
        let oldest = self.oldest();
        for link in self.links.values_mut() {
            link.transfers.retain(|label, transfer| label.0 >= oldest || transfer.streamed > 0);
        }
        self.beat_at = now;
    }

    /// Adds a portion of the newest epoch to what each link is owed.
    fn owe(&mut self, packed: &Packed) {
        let first = packed
            .needed()
            .map_or(packed.bytes.len(), |needed| fewest_pieces_for(needed) * MAX_DATAGRAM_BYTES);
        let [owed, most] =
            [packed.bytes.len(), 2 * self.copy_bytes].map(|bytes| (OWED_COPIES * bytes as f64) as usize);
        for link in self.links.values_mut() {
            link.first = first + if packed.label.1 == Portion::Rest { link.first } else { 0 };
            link.owed = (link.owed + owed).min(most).max(link.first);
        }
    }

    fn oldest(&self) -> Epoch {
        self.recent.front().map_or(Epoch(0), |oldest| oldest.whole.signed().epoch())
    }

    /// Adds a link that has been welcomed.
    pub fn open(&mut self, key: Key, rank: Rank, now: Nanos) {
        let mut link = Recipient {
            rank,
            channel: Channel::new(key),
            path: Path::new(now, self.quiet()),
            requests: TokenBucket::default(),
            pace: TokenBucket::default(),
            wanted: Range::default(),
            followed_by: 0,
            transfers: BTreeMap::new(),
            coded: false,
            writing: false,
            beaten: None,
            first: 0,
            owed: 0,
            turn: 0,
        };
        link.announce(key, self.beat, now, &mut self.outputs);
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
            link.send(key, Reply::Time(time).frame(), &mut self.outputs);
        }
    }

    fn obey(&mut self, key: Key, number: u64, request: Request, now: Nanos) -> Result<(), Malformed> {
        let holds_slot = |link: &&Recipient| link.rank == Rank::Stranger && !link.wanted.is_empty();
        let full = || self.links.values().filter(holds_slot).count() >= self.slots;
        let oldest = self.oldest();
        let no_slot = matches!(&request, Request::Follow(range) if !range.is_empty()) && full();
        let Some(link) = self.links.get_mut(&key) else { return Ok(()) };
        match request {
            Request::Receipt(receipt) => self.stats.trips += u64::from(link.path.note(receipt, now)),
            Request::Follow(_) if number < link.followed_by => {}
            Request::Follow(_) if no_slot && link.rank == Rank::Stranger && link.wanted.is_empty() => {
                link.send(key, Reply::NoSlot.frame(), &mut self.outputs);
            }
            Request::Follow(range) if range.start < oldest && !range.is_empty() => {
                (link.wanted, link.followed_by) = (Range::default(), number);
                link.send(key, Reply::Lacking(Lack::Expired).frame(), &mut self.outputs);
            }
            Request::Follow(mut range) => {
                link.transfers.retain(|label, transfer| range.contains(&label.0) || transfer.streamed > 0);
                let is_begun = |epoch| {
                    [Portion::Rest, Portion::Whole]
                        .iter()
                        .any(|it| link.transfers.contains_key(&Label(epoch, *it)))
                };
                while is_begun(range.start) {
                    range.start = range.start.next();
                }
                (link.wanted, link.followed_by) = (range, number);
            }
            Request::Repair(label, pieces) => {
                let idle = |transfer: &&mut Transfer| !transfer.whole && transfer.sent == transfer.goal;
                if let Some(transfer) = link.transfers.get_mut(&label).filter(idle) {
                    self.stats.repairs += 1;
                    transfer.repairs += 1;
                    transfer.whole = transfer.repairs > MAX_REPAIRS;
                    let pieces = (pieces as usize).clamp(1, transfer.packed.needed().unwrap_or(1));
                    transfer.goal += if transfer.whole { 1 } else { link.path.pieces_for(pieces) + 1 };
                }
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
            self.links
                .iter_mut()
                .for_each(|(key, link)| link.announce(*key, self.beat, now, &mut self.outputs));
        }
        if self.outputs.is_empty() {
            self.transmit(line, now);
        }
        self.outputs.pop_front()
    }

    /// When [`Self::poll`] has more to do, if no input comes first.
    pub fn poll_timeout(&self) -> Nanos {
        self.wake_at.min(self.beat_at)
    }

    fn quiet(&self) -> Nanos {
        (self.epoch_ns + BEAT_AFTER).min(SECOND)
    }

    /// Sends a train of pieces or a frame of an epoch, to the follower whose turn it is.
    fn transmit(&mut self, line: &mut Line, now: Nanos) {
        let homes = self.links.values().filter(|link| link.rank == Rank::Home).count();
        line.owe(homes, self.bytes_per_s());
        let (mut best, mut wake_at, oldest) = (None, NEVER, self.oldest());
        for (key, link) in &mut self.links {
            let Some(label) = link.due(oldest, &self.recent, self.ahead.as_ref(), now) else { continue };
            let transfer = &link.transfers[&label];
            let pace = link.pace_of(transfer, self.copy_bytes, self.epoch_ns);
            let class = match link.rank {
                Rank::Home if link.first > 0 => Class::First,
                Rank::Home if link.owed > 0 => Class::Owed,
                _ => Class::Lesser,
            };
            let ready_at = link.pace.ready_at(pace, 0.0).max(line.free_at(class));
            // First copies go one after another, which brings them sooner on average than side by side.
            let turn =
                (class, link.rank == Rank::Stranger, (class != Class::First).then_some(link.turn), *key);
            if ready_at > now {
                wake_at = wake_at.min(ready_at);
            } else if best.is_none_or(|(best, _, _, _)| turn < best) {
                best = Some((turn, class, label, pace));
            }
        }
        self.wake_at = wake_at;
        let Some(((.., key), class, label, pace)) = best else { return };
        let link = self.links.get_mut(&key).expect("it was just seen");
        let bytes = link.transmit(key, label, pace, &mut self.outputs);
        self.stats.streamed += u64::from(
            label.1 != Portion::Body && link.transfers[&label].whole && link.transfers[&label].streamed == 0,
        );
        line.spend(class, bytes, now);
        link.pace.spend(pace, bytes as f64, now);
        self.turns += 1;
        (link.first, link.owed) = (link.first.saturating_sub(bytes), link.owed.saturating_sub(bytes));
        link.turn = self.turns;
    }
}

impl Recipient {
    /// A relay hears each head from every upstream. So one that it does not follow sends only that, and only by datagram.
    fn announce(&mut self, key: Key, beat: Beat, now: Nanos, outputs: &mut VecDeque<Output>) {
        let is_known = |newest: &KeyedHead| {
            self.beaten.is_some_and(|(at, sent)| sent == newest.0 && now < at + WHOLE_BEAT_EVERY)
        };
        if let Some(KeyedHead(_, head)) = beat.newest.filter(is_known)
            && self.coded
            && self.wanted.is_empty()
        {
            let datagram = self.channel.send_head(&head);
            outputs.push_back(Output::Datagrams(key, datagram.len(), datagram));
        } else {
            self.beaten = beat.newest.map(|newest| (now, newest.0));
            self.send(key, Reply::Beat(Box::new(beat)).frame(), outputs);
        }
    }

    /// Sends a short frame by both paths. No datagram goes to an address before one has come from there.
    fn send(&mut self, key: Key, frame: Bytes, outputs: &mut VecDeque<Output>) {
        if self.channel.receipt().received == 0 {
            self.channel.send_alone();
        } else if let Some(copy) = self.channel.send(&frame, !self.coded) {
            outputs.push_back(Output::Datagrams(key, copy.len(), copy));
        }
        outputs.push_back(Output::Frame(key, frame));
    }

    /// The oldest transfer that has more to be sent. If none has, it starts on the next. `recent` starts at `oldest`.
    fn due(
        &mut self,
        oldest: Epoch,
        recent: &VecDeque<Recent>,
        ahead: Option<&Parcel<SignedBody>>,
        now: Nanos,
    ) -> Option<Label> {
        self.coded = self.path.takes_pieces(now);
        let unfinished = self.transfers.iter().filter(|(_, transfer)| transfer.sent < transfer.goal);
        if let Some((label, transfer)) = unfinished.min_by_key(|(_, transfer)| transfer.streamed == 0) {
            return (!(transfer.whole && self.writing)).then_some(*label);
        }
        let cursor = (!self.wanted.is_empty()).then_some(self.wanted.start)?;
        let index = usize::try_from(cursor.0.checked_sub(oldest.0)?).ok()?;
        let has_body = self.transfers.contains_key(&Label(cursor, Portion::Body));
        let packed = match recent.get(index) {
            Some(Recent { portions: Some([body, _]), .. }) if !has_body => body,
            Some(Recent { whole, portions }) => {
                self.wanted.start = cursor.next();
                portions.as_ref().map_or_else(|| whole.packed(), |[_, rest]| rest)
            }
            None => ahead.filter(|body| !has_body && body.signed().epoch() == cursor)?.packed(),
        };
        let needed = packed.needed().filter(|_| self.coded);
        let goal = needed.map_or(1, |needed| self.path.pieces_for(needed));
        let transfer = Transfer {
            packed: packed.clone(),
            sent: 0,
            goal,
            whole: needed.is_none(),
            streamed: 0,
            repairs: 0,
        };
        self.transfers.insert(packed.label, transfer);
        self.due(oldest, recent, ahead, now)
    }

    /// The stream paces itself.
    fn pace_of(&self, transfer: &Transfer, copy_bytes: usize, epoch_ns: Nanos) -> Allowance {
        let needed = transfer.packed.needed().unwrap_or(1);
        let spare = self.path.pieces_for(needed) as f64 / needed as f64;
        let bytes =
            if transfer.packed.label.1 == Portion::Whole { transfer.packed.bytes.len() } else { copy_bytes };
        let least = bytes as f64 * spare * 1e9 / (WIDEST_SPREAD * epoch_ns as f64);
        even(if transfer.whole { STREAM_BYTES_PER_S } else { self.path.bytes_per_s.max(least) })
    }

    /// Sends the next part of an epoch, and returns its bytes.
    fn transmit(&mut self, key: Key, label: Label, pace: Allowance, outputs: &mut VecDeque<Output>) -> usize {
        let transfer = self.transfers.get_mut(&label).expect("it is due");
        if transfer.whole {
            let rest = transfer.packed.bytes.slice(transfer.streamed..);
            let frame = if rest.len() > PART_BYTES {
                transfer.streamed += PART_BYTES;
                Reply::Part(rest.slice(..PART_BYTES)).frame()
            } else {
                (transfer.sent, transfer.streamed) = (transfer.goal, 0);
                Reply::Epoch(label, rest).frame()
            };
            self.writing = true;
            self.channel.send_alone();
            outputs.push_back(Output::Epoch(key, frame.clone()));
            return frame.len();
        }
        let count =
            (pace.burst as usize / MAX_DATAGRAM_BYTES / 2).clamp(1, TRAIN).min(transfer.goal - transfer.sent);
        let mut train = Vec::with_capacity(count * MAX_DATAGRAM_BYTES);
        for sent in transfer.sent..transfer.sent + count {
            self.channel.put_piece(&transfer.packed.piece(sent), &mut train);
        }
        transfer.sent += count;
        let (bytes, done) = (train.len(), transfer.sent == transfer.goal);
        outputs.push_back(Output::Datagrams(key, bytes / count, train));
        if done {
            self.send(key, Reply::Sent(label).frame(), outputs);
        }
        bytes
    }
}
