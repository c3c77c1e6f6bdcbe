//! A link's two paths as one channel.
//!
//! The stream loses nothing but may wait a round trip or more, and datagrams are the reverse. So each short frame
//! goes by both, and whichever comes first counts. Pieces of epochs, and heads that may be lost, go by datagram alone.

use std::collections::BTreeSet;

use bytes::Bytes;
use tickproof_core::SignedHead;
use tickproof_core::codec::{Malformed, Reader};

use super::Field;
use super::parcel::{MAX_PIECE_BYTES, Piece};

/// The longest datagram: a piece, behind its key, serial, kind, label, length and index.
pub const MAX_DATAGRAM_BYTES: usize = 31 + MAX_PIECE_BYTES;
/// Frames that datagrams may bring ahead of the stream: some seconds of them. Further ones wait for it.
const MAX_AHEAD: u64 = 1024;

/// How one end's datagrams have fared since its link opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// How many have arrived.
    pub received: u64,
    /// The highest serial among them. Serials count from 1.
    pub through: u64,
}

/// What a datagram carries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datagram {
    /// A copy of a frame, and that frame's number on the stream.
    Frame(u64, Bytes),
    /// A piece of an epoch.
    Piece(Piece),
    /// Stands for the link's last beat with this head in it.
    Head(SignedHead),
}

/// The key of the link that a datagram claims to belong to.
pub fn key_of(datagram: &[u8]) -> Option<u64> {
    datagram.first_chunk().copied().map(u64::from_le_bytes)
}

/// One end of a link.
#[derive(Debug, Default)]
pub struct Channel {
    key: u64,
    frames_sent: u64,
    datagrams_sent: u64,
    frames_read: u64,
    /// The frames that datagrams have brought and the stream has not.
    ahead: BTreeSet<u64>,
    receipt: Receipt,
}

impl Channel {
    /// For the link with this key.
    pub fn new(key: u64) -> Self {
        Self { key, ..Self::default() }
    }

    /// The link's key.
    pub fn key(&self) -> u64 {
        self.key
    }

    /// How the other end's datagrams have fared.
    pub fn receipt(&self) -> Receipt {
        self.receipt
    }

    /// Counts a frame that goes on the stream alone.
    pub fn send_alone(&mut self) {
        self.frames_sent += 1;
    }

    /// Counts a frame that goes on the stream, and gives the datagram that copies it if it is short. A `padded` one
    /// is as long as any piece's, so its arrival shows that the path carries those.
    pub fn send(&mut self, frame: &[u8], padded: bool) -> Option<Vec<u8>> {
        let number = self.frames_sent;
        self.send_alone();
        (frame.len() <= MAX_PIECE_BYTES).then(|| {
            let mut out = Vec::new();
            self.start(0, &mut out);
            out.extend(number.to_le_bytes());
            out.extend_from_slice(frame);
            out.resize(if padded { MAX_DATAGRAM_BYTES } else { out.len() }, 0);
            out
        })
    }

    /// Appends the datagram that carries `piece`.
    pub fn put_piece(&mut self, piece: &Piece, out: &mut Vec<u8>) {
        self.start(1, out);
        piece.put(out);
    }

    /// The datagram that carries `head`.
    pub fn send_head(&mut self, head: &SignedHead) -> Vec<u8> {
        let mut out = Vec::new();
        self.start(2, &mut out);
        head.put(&mut out);
        out
    }

    fn start(&mut self, kind: u8, out: &mut Vec<u8>) {
        self.datagrams_sent += 1;
        out.extend(self.key.to_le_bytes());
        out.extend(self.datagrams_sent.to_le_bytes());
        out.push(kind);
    }

    /// Counts a frame from the stream, and gives its number unless a datagram has brought it already.
    pub fn read_frame(&mut self) -> Option<u64> {
        let number = self.frames_read;
        self.frames_read += 1;
        (!self.ahead.remove(&number)).then_some(number)
    }

    /// Reads a datagram. One without the link's key is nobody's fault, and gives nothing, as a repeated frame does.
    pub fn read_datagram(&mut self, datagram: &Bytes) -> Result<Option<Datagram>, Malformed> {
        if key_of(datagram) != Some(self.key) {
            return Ok(None);
        }
        let reader = &mut Reader::new(&datagram[size_of::<u64>()..]);
        let (serial, kind) = (u64::from_le_bytes(reader.array()?), reader.byte()?);
        self.receipt =
            Receipt { received: self.receipt.received + 1, through: self.receipt.through.max(serial) };
        match kind {
            0 => {
                let number = u64::from_le_bytes(reader.array()?);
                let length = u32::from_le_bytes(reader.clone().array()?) as usize;
                let frame = datagram.slice_ref(reader.take(length.saturating_add(4))?);
                let room = self.frames_read..self.frames_read + MAX_AHEAD;
                let new = room.contains(&number) && self.ahead.insert(number);
                Ok(new.then_some(Datagram::Frame(number, frame)))
            }
            1 => Ok(Some(Datagram::Piece(Piece::read(reader, datagram)?))),
            2 => Ok(Some(Datagram::Head(Field::read(reader, datagram)?))),
            _ => Err(Malformed("unknown datagram")),
        }
    }
}
