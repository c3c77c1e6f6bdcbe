//! An epoch on its way: compressed, and cut into pieces of which any large enough set restores it.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_forest::{Attestation, Body, MAX_BODY_BYTES, SignedBody, SignedEpoch};

use super::codec::{fields, variants};

/// The longest epoch, packed or not.
pub const MAX_EPOCH_BYTES: usize = MAX_BODY_BYTES + (8 << 20);
/// The longest [`Portion::Rest`], which is mostly its cut.
pub const MAX_REST_BYTES: usize = 256 << 10;
/// The longest piece. With its headers it fits a tunnel's 1,420 bytes over IPv4.
pub(super) const MAX_PIECE_BYTES: usize = 1344;
/// The longest packed epoch that goes in pieces, which is over thirty times the usual. A longer one goes by stream.
const MAX_CODED_BYTES: usize = 8 << 20;
/// zstd's quickest usual level. Level 3 saves 2% more, in twice the time.
const LEVEL: i32 = 1;
/// Starts the zstd frame that holds an [`Attestation`]. It is a *skippable* one (RFC 8878, 3.1.2), which every decoder
/// passes over, so a node of 0.5.0 reads the epoch before it as it always has.
const ATTESTATION_MAGIC: [u8; 4] = 0x184d_2a51_u32.to_le_bytes();
const UNREADABLE: Malformed = Malformed("it does not decompress");

/// Compresses what is sent in bulk.
pub fn pack(bytes: &[u8]) -> Bytes {
    zstd::bulk::compress(bytes, LEVEL).expect("any bytes compress").into()
}

/// The same for parts that lie end to end, each with a code of its own.
fn pack_apart(parts: &[Vec<u8>]) -> Bytes {
    let compress = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), LEVEL)?;
        encoder.set_pledged_src_size(Some(parts.iter().map(|part| part.len() as u64).sum()))?;
        for part in parts {
            encoder.flush()?;
            encoder.write_all(part)?;
        }
        encoder.finish()
    };
    compress().expect("any bytes compress").into()
}

/// Undoes [`pack`], unless that gives more than `limit` bytes.
pub fn unpack(packed: &[u8], limit: usize) -> Result<Vec<u8>, Malformed> {
    let length =
        Some(unpacked_len(packed)?).filter(|length| *length <= limit).ok_or(Malformed("too long"))?;
    zstd::bulk::decompress(packed, length).map_err(|_| UNREADABLE)
}

/// Undoes [`pack`] bit by bit, however much that gives.
pub fn unpacking(packed: &[u8]) -> Result<impl std::io::Read, Malformed> {
    zstd::Decoder::with_buffer(packed).map_err(|_| UNREADABLE)
}

fn unpacked_len(packed: &[u8]) -> Result<usize, Malformed> {
    let stated = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    stated.and_then(|stated| stated.try_into().ok()).ok_or(UNREADABLE)
}

/// A packed epoch with its attestation, if it has one, behind it.
fn attested(packed: Bytes, attestation: Option<&Attestation>) -> Bytes {
    let Some(bytes) = attestation.map(Attestation::to_bytes) else { return packed };
    [&packed[..], &ATTESTATION_MAGIC, &(bytes.len() as u32).to_le_bytes(), &bytes].concat().into()
}

/// The attestation behind a packed epoch. Frames after that are left for later releases.
fn attestation_in(packed: &[u8]) -> Result<Option<Arc<Attestation>>, Malformed> {
    let end = zstd::zstd_safe::find_frame_compressed_size(packed).map_err(|_| UNREADABLE)?;
    let Some(frame) = packed[end..].strip_prefix(&ATTESTATION_MAGIC) else { return Ok(None) };
    let reader = &mut Reader::new(frame);
    let length = u32::from_le_bytes(reader.array()?) as usize;
    Ok(Some(Arc::new(Attestation::from_bytes(reader.take(length)?)?)))
}

/// How a packed epoch of some length is cut. Both ends derive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cut {
    piece_bytes: usize,
    /// The pieces that are the epoch itself, and so how many restore it.
    needed: usize,
    /// The pieces that the Reed-Solomon code adds.
    added: usize,
}

impl Cut {
    fn of(length: usize) -> Option<Self> {
        let needed = (1..=MAX_CODED_BYTES).contains(&length).then(|| length.div_ceil(MAX_PIECE_BYTES))?;
        Some(Self { piece_bytes: length.div_ceil(needed).next_multiple_of(2), needed, added: needed.max(16) })
    }
}

/// What of an epoch is sent. A follower that is level gets its body as soon as that is committed, and then the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Portion {
    /// A [`SignedBody`].
    Body,
    /// The [`SignedEpoch`] with an empty body.
    Rest,
    /// All of the [`SignedEpoch`].
    Whole,
}

/// Names what is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label(pub Epoch, pub Portion);

impl From<Epoch> for Label {
    fn from(epoch: Epoch) -> Self {
        Self(epoch, Portion::Whole)
    }
}

variants!(Portion: 0 Body, 1 Rest, 2 Whole);
fields!(Label: 0, 1);

/// One piece of an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// What it is a piece of.
    pub label: Label,
    /// The length of the whole, packed.
    pub length: u32,
    /// Which piece it is.
    pub index: u16,
    /// The piece.
    pub bytes: Bytes,
}

fields!(Piece: label, length, index, bytes);

/// What the exchange signs, and a [`Parcel`] holds.
pub trait Signed: Encoded + Clone {
    /// What it is sent as.
    fn label(&self) -> Label;

    /// Its trades.
    fn body_mut(&mut self) -> &mut Body;

    /// Where it keeps the signatures of its quotes, if it can have any.
    fn attestation_mut(&mut self) -> Option<&mut Option<Arc<Attestation>>> {
        None
    }

    /// It with an empty body and then that body's [columns](Body::columns), packed. Any other body stays in place.
    fn pack(&self) -> Bytes {
        let mut rest = self.clone();
        let body = std::mem::take(rest.body_mut());
        // A body that goes ahead comes straight from its trades. An epoch is passed on before it is known to rebuild.
        let restore = |columns: &[Vec<u8>; _]| {
            self.label().1 == Portion::Body || Body::from_columns(&columns.concat()).as_ref() == Ok(&body)
        };
        let packed = match body.columns().filter(restore) {
            Some(columns) => pack_apart(&Vec::from_iter([rest.to_bytes()].into_iter().chain(columns))),
            None => pack(&self.to_bytes()),
        };
        attested(packed, rest.attestation_mut().and_then(|it| it.as_deref()))
    }

    /// Undoes [`Self::pack`]. Nothing is checked.
    fn unpack(packed: &[u8]) -> Result<Self, Malformed> {
        let bytes = unpack(packed, MAX_EPOCH_BYTES)?;
        let mut reader = Reader::new(&bytes);
        let mut signed = Self::decode(&mut reader)?;
        if reader.is_empty() || !signed.body_mut().bytes().is_empty() {
            reader.finish()?;
        } else {
            *signed.body_mut() = Body::from_columns(reader.rest())?;
        }
        if let Some(attestation) = signed.attestation_mut() {
            *attestation = attestation_in(packed)?;
        }
        Ok(signed)
    }
}

impl Signed for SignedEpoch {
    fn label(&self) -> Label {
        self.epoch().into()
    }

    fn attestation_mut(&mut self) -> Option<&mut Option<Arc<Attestation>>> {
        Some(&mut self.attestation)
    }

    fn body_mut(&mut self) -> &mut Body {
        &mut self.body
    }
}

impl Signed for SignedBody {
    fn label(&self) -> Label {
        Label(self.epoch(), Portion::Body)
    }

    fn body_mut(&mut self) -> &mut Body {
        &mut self.body
    }
}

/// An epoch or its body, for all of a node's followers. It is packed once, and only if one of them needs that.
#[derive(Debug)]
pub struct Parcel<T = SignedEpoch> {
    signed: Arc<T>,
    packed: OnceLock<Arc<Packed>>,
}

impl<T: Signed> Parcel<T> {
    /// Does no work yet.
    pub fn new(signed: Arc<T>) -> Self {
        Self { signed, packed: OnceLock::new() }
    }

    /// Reads a packed one, which is then passed on without being packed again. Nothing is checked.
    pub fn read(packed: Bytes) -> Result<Self, Malformed> {
        let parcel = Self::new(Arc::new(T::unpack(&packed)?));
        // Padding would multiply what this node sends its own followers.
        if packed.len() <= unpacked_len(&packed)? {
            parcel.packed.get_or_init(|| Packed::new(parcel.signed.label(), packed));
        }
        Ok(parcel)
    }

    /// What it holds.
    pub fn signed(&self) -> &Arc<T> {
        &self.signed
    }

    /// The same as it is sent.
    pub fn packed(&self) -> &Arc<Packed> {
        self.packed.get_or_init(|| Packed::new(self.signed.label(), self.signed.pack()))
    }
}

impl Parcel {
    /// What a follower that has its body still needs.
    pub fn rest(&self) -> Arc<Packed> {
        let rest = SignedEpoch { body: Body::default(), ..SignedEpoch::clone(&self.signed) };
        let packed = attested(pack(&rest.to_bytes()), rest.attestation.as_deref());
        Packed::new(Label(rest.epoch(), Portion::Rest), packed)
    }

    /// Puts a body and the packed [rest](Self::rest) together. Nothing is checked.
    pub fn join(body: Body, rest: &[u8]) -> Result<Self, Malformed> {
        let signed = SignedEpoch::from_bytes(&unpack(rest, MAX_REST_BYTES)?)?;
        Ok(Self::new(Arc::new(SignedEpoch { body, attestation: attestation_in(rest)?, ..signed })))
    }
}

/// What is sent under one label. It is coded once, and only if a follower needs that.
#[derive(Debug)]
pub struct Packed {
    /// What it is.
    pub label: Label,
    /// All of it.
    pub bytes: Bytes,
    added: OnceLock<Vec<Bytes>>,
}

impl Packed {
    fn new(label: Label, bytes: Bytes) -> Arc<Self> {
        Arc::new(Self { label, bytes, added: OnceLock::new() })
    }

    /// How many pieces restore it. `None` if it is too long to go in pieces.
    pub fn needed(&self) -> Option<usize> {
        Cut::of(self.bytes.len()).map(|cut| cut.needed)
    }

    /// The piece to send after `sent` others. They repeat only after twice as many as are needed.
    ///
    /// # Panics
    /// If it is too long to go in pieces.
    pub fn piece(&self, sent: usize) -> Piece {
        let (packed, cut) = (&self.bytes, Cut::of(self.bytes.len()).expect("the epoch goes in pieces"));
        let own = |index: usize| match packed.slice(index * cut.piece_bytes..) {
            rest if rest.len() >= cut.piece_bytes => rest.slice(..cut.piece_bytes),
            rest => [&rest[..], &vec![0; cut.piece_bytes - rest.len()]].concat().into(),
        };
        // The code is made while the epoch's own pieces are on their way.
        let encode = || {
            let added = reed_solomon_simd::encode(cut.needed, cut.added, (0..cut.needed).map(own));
            added.expect("the code takes any cut").into_iter().map(Bytes::from).collect()
        };
        let index = sent % (cut.needed + cut.added);
        let bytes = index
            .checked_sub(cut.needed)
            .map_or_else(|| own(index), |added| self.added.get_or_init(encode)[added].clone());
        Piece { label: self.label, length: packed.len() as u32, index: index as u16, bytes }
    }
}

/// The pieces that one server has sent of one epoch. Its memory is what has arrived.
#[derive(Debug, Default)]
pub struct Assembly {
    length: usize,
    pieces: BTreeMap<usize, Bytes>,
}

impl Assembly {
    /// How many more it needs, once it has any.
    pub fn lacking(&self) -> Option<usize> {
        Cut::of(self.length).map(|cut| cut.needed - self.pieces.len())
    }

    /// Adds a piece. With the last that is needed, gives the packed epoch and is empty again.
    pub fn add(&mut self, Piece { length, index, bytes, .. }: Piece) -> Result<Option<Vec<u8>>, Malformed> {
        let (length, index) = (length as usize, usize::from(index));
        let fits = |cut: &Cut| bytes.len() == cut.piece_bytes && index < cut.needed + cut.added;
        let agrees = self.pieces.is_empty() || self.length == length;
        let cut =
            Cut::of(length).filter(|cut| agrees && fits(cut)).ok_or(Malformed("a piece does not fit"))?;
        self.length = length;
        self.pieces.insert(index, bytes);
        if self.pieces.len() < cut.needed {
            return Ok(None);
        }
        let mut own = std::mem::take(self).pieces;
        let added = own.split_off(&cut.needed);
        if !added.is_empty() {
            let added = added.iter().map(|(index, piece)| (index - cut.needed, piece));
            let held = own.iter().map(|(index, piece)| (*index, piece));
            let restored = reed_solomon_simd::decode(cut.needed, cut.added, held, added);
            own.extend(
                restored.expect("enough pieces fit").into_iter().map(|(index, piece)| (index, piece.into())),
            );
        }
        let mut packed = Vec::with_capacity(cut.needed * cut.piece_bytes);
        own.values().for_each(|piece| packed.extend_from_slice(piece));
        packed.truncate(length);
        Ok(Some(packed))
    }
}
