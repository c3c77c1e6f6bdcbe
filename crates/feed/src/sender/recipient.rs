//! One link: what its follower has asked for, and how far each epoch has come on its way there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tickproof_core::{Delegation, Epoch, MS, Nanos, Nonce};
use tickproof_protocol::{Allowance, TokenBucket};

use super::line::{Class, even};
use super::path::Path;
use super::recent::Recent;
use crate::wire::{Beat, Channel, KeyedHead, Label, MAX_DATAGRAM_BYTES, Packed, Portion, Reply};

/// The most pieces in one system call. A slow path gets fewer, since they arrive at its queue all at once.
const TRAIN: usize = 16;
/// The most of an epoch in one frame of the stream.
const PART_BYTES: usize = 24 << 10;
/// The most that it is given in a second.
const STREAM_BYTES_PER_S: f64 = 128e6;
/// Repairs of an epoch by datagram. After these it goes by the stream.
const MAX_REPAIRS: u8 = 3;
/// However slow its path's pace, an epoch leaves within this share of its length.
const WIDEST_SPREAD: f64 = 0.7;
/// How often a link that carries only heads carries a whole beat, which keeps its stream from falling silent.
const WHOLE_BEAT_EVERY: Nanos = 950 * MS;

/// Names a link, and starts its datagrams. It must be secret and random.
pub type Key = u64;

/// What a server owes a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// The operator's own relay, or a listed one that this machine is meant to feed.
    Home,
    /// Any other listed relay.
    Listed,
    /// Anyone else.
    #[default]
    Stranger,
}

/// What a [`Sender`](super::Sender) wants done.
#[derive(Debug)]
pub enum Output {
    /// Write a short frame to the link's stream.
    Frame(Key, Bytes),
    /// Write a frame of an epoch to it, and then call [`Sender::handle_written`](super::Sender::handle_written).
    Epoch(Key, Bytes),
    /// Send datagrams of this size each, which lie end to end, to where the link's own come from.
    Datagrams(Key, usize, Vec<u8>),
    /// Have these nonce roots committed, and hand each proof to [`Sender::answer`](super::Sender::answer).
    Roots(Key, Vec<Nonce>),
}

#[derive(Default)]
pub(super) struct Recipient {
    pub rank: Rank,
    pub channel: Channel,
    pub path: Path,
    pub requests: TokenBucket,
    pub pace: TokenBucket,
    /// The epochs that are still to be begun. It follows while there are any.
    pub wanted: Range<Epoch>,
    /// The number of the frame that asked for those, since frames can pass each other.
    pub followed_by: u64,
    /// Those that have more to send. Every turn looks at every link, so the many that have ended are kept apart.
    sending: BTreeMap<Label, Transfer>,
    ended: BTreeMap<Label, Transfer>,
    /// Whether epochs go in pieces, as the path was last found. If not, its datagrams are probes.
    coded: bool,
    pub writing: bool,
    /// When it was last sent a whole beat, and the delegation in that.
    beaten: Option<(Nanos, Delegation)>,
    /// If it is at home: the bytes that are left of the newest epoch's first copy, and of all that it is owed.
    pub first: usize,
    pub owed: usize,
    /// The number of its last turn.
    pub turn: u64,
}

/// One portion's way to one follower.
struct Transfer {
    packed: Arc<Packed>,
    way: Way,
    repairs: u8,
}

enum Way {
    /// The pieces that are still to be sent.
    Pieces(Range<usize>),
    /// The bytes that have been written.
    Stream(usize),
}

impl Transfer {
    /// Whether the stream has carried a part of it. Then it is never given up or passed.
    fn holds_stream(&self) -> bool {
        matches!(self.way, Way::Stream(1..))
    }
}

impl Recipient {
    pub fn new(key: Key, rank: Rank, quiet: Nanos) -> Self {
        Self { rank, channel: Channel::new(key), path: Path::new(quiet), ..Self::default() }
    }

    pub fn class(&self) -> Class {
        match self.rank {
            Rank::Home if self.first > 0 => Class::First,
            Rank::Home if self.owed > 0 => Class::Owed,
            _ => Class::Lesser,
        }
    }

    /// A relay hears each head from every upstream. So one that it does not follow sends only that, and only by datagram.
    pub fn announce(&mut self, beat: Beat, now: Nanos, outputs: &mut VecDeque<Output>) {
        let known = self.beaten.filter(|(at, _)| now < at + WHOLE_BEAT_EVERY).map(|(_, known)| known);
        match beat.newest.filter(|newest| Some(newest.0) == known) {
            Some(KeyedHead(_, head)) if self.coded && self.wanted.is_empty() => {
                let datagram = self.channel.send_head(&head);
                outputs.push_back(Output::Datagrams(self.channel.key(), datagram.len(), datagram));
            }
            _ => {
                self.beaten = beat.newest.map(|newest| (now, newest.0));
                self.send(Reply::Beat(Box::new(beat)), outputs);
            }
        }
    }

    /// Sends a short frame by both paths. No datagram goes to an address before one has come from there.
    pub fn send(&mut self, reply: Reply, outputs: &mut VecDeque<Output>) {
        let (key, frame) = (self.channel.key(), reply.frame());
        if self.channel.receipt().received == 0 {
            self.channel.send_alone();
        } else if let Some(copy) = self.channel.send(&frame, !self.coded) {
            outputs.push_back(Output::Datagrams(key, copy.len(), copy));
        }
        outputs.push_back(Output::Frame(key, frame));
    }

    /// Gives up the transfers of all other epochs.
    pub fn keep(&mut self, epochs: &Range<Epoch>) {
        self.sending.retain(|label, transfer| epochs.contains(&label.0) || transfer.holds_stream());
        self.ended.retain(|label, _| epochs.contains(&label.0));
    }

    /// Sends these epochs and no others from now on, and none of them twice.
    pub fn follow(&mut self, mut epochs: Range<Epoch>) {
        self.keep(&epochs);
        while [Portion::Rest, Portion::Whole].iter().any(|last| self.has_begun(Label(epochs.start, *last))) {
            epochs.start = epochs.start.next();
        }
        self.wanted = epochs;
    }

    pub fn is_sending(&self) -> bool {
        !self.sending.is_empty()
    }

    fn has_begun(&self, label: Label) -> bool {
        self.sending.contains_key(&label) || self.ended.contains_key(&label)
    }

    /// Sends more pieces of what has been sent in pieces, and says whether it will.
    pub fn repair(&mut self, label: Label, pieces: usize) -> bool {
        let in_pieces = |_: &Label, transfer: &mut Transfer| matches!(transfer.way, Way::Pieces(_));
        let Some((_, mut transfer)) = self.ended.extract_if(label..=label, in_pieces).next() else {
            return false;
        };
        transfer.repairs += 1;
        match (&mut transfer.way, transfer.packed.needed()) {
            (Way::Pieces(left), Some(needed)) if transfer.repairs <= MAX_REPAIRS => {
                left.end += self.path.pieces_for(pieces.clamp(1, needed)) + 1;
            }
            _ => transfer.way = Way::Stream(0),
        }
        self.sending.insert(label, transfer);
        true
    }

    /// The oldest transfer that has more to send, and its pace. If none has, it begins the next.
    pub fn due(&mut self, recent: &Recent, epoch_ns: Nanos, now: Nanos) -> Option<(Label, Allowance)> {
        self.coded = self.path.takes_pieces(now);
        if self.sending.is_empty() && !self.wanted.is_empty() {
            self.begin(recent)?;
        }
        let (&label, Transfer { packed, way, .. }) =
            self.sending.iter().min_by_key(|(_, transfer)| !transfer.holds_stream())?;
        let (Way::Pieces(_), Some(needed)) = (way, packed.needed()) else {
            // The stream paces itself.
            return (!self.writing).then_some((label, even(STREAM_BYTES_PER_S)));
        };
        let spare = self.path.pieces_for(needed) as f64 / needed as f64;
        let bytes = if label.1 == Portion::Whole { packed.bytes.len() } else { recent.copy_bytes };
        let least = bytes as f64 * spare * 1e9 / (WIDEST_SPREAD * epoch_ns as f64);
        Some((label, even(self.path.bytes_per_s.max(least))))
    }

    fn begin(&mut self, recent: &Recent) -> Option<()> {
        let epoch = self.wanted.start;
        let packed = recent.next_of(epoch, self.has_begun(Label(epoch, Portion::Body)))?.clone();
        if packed.label.1 != Portion::Body {
            self.wanted.start = epoch.next();
        }
        let needed = packed.needed().filter(|_| self.coded);
        let way = needed.map_or(Way::Stream(0), |needed| Way::Pieces(0..self.path.pieces_for(needed)));
        self.sending.insert(packed.label, Transfer { packed, way, repairs: 0 });
        Some(())
    }

    /// Sends the next part of what is due. Returns its bytes, and whether it ended an epoch on the stream.
    pub fn transmit(
        &mut self,
        label: Label,
        pace: Allowance,
        outputs: &mut VecDeque<Output>,
    ) -> (usize, bool) {
        let (key, Transfer { packed, way, .. }) =
            (self.channel.key(), self.sending.get_mut(&label).expect("it is due"));
        match way {
            Way::Stream(written) => {
                let rest = packed.bytes.slice(*written..);
                let is_last = rest.len() <= PART_BYTES;
                let reply =
                    if is_last { Reply::Epoch(label, rest) } else { Reply::Part(rest.slice(..PART_BYTES)) };
                let frame = reply.frame();
                (*written, self.writing) = (*written + PART_BYTES, true);
                self.channel.send_alone();
                outputs.push_back(Output::Epoch(key, frame.clone()));
                if is_last {
                    self.ended.extend(self.sending.remove_entry(&label));
                }
                (frame.len(), is_last && label.1 != Portion::Body)
            }
            Way::Pieces(left) => {
                let count = (pace.burst as usize / MAX_DATAGRAM_BYTES / 2).clamp(1, TRAIN).min(left.len());
                let mut train = Vec::with_capacity(count * MAX_DATAGRAM_BYTES);
                left.take(count).for_each(|sent| self.channel.put_piece(&packed.piece(sent), &mut train));
                let bytes = train.len();
                outputs.push_back(Output::Datagrams(key, bytes / count, train));
                if left.start == left.end {
                    self.ended.extend(self.sending.remove_entry(&label));
                    self.send(Reply::Sent(label), outputs);
                }
                (bytes, false)
            }
        }
    }
}
