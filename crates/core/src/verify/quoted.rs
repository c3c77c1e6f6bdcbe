//! Reads a frame of [quoted updates](crate::proof::quoted), restores its quotes, and computes the root above them.

use std::ops::Range;
use std::sync::OnceLock;

use super::Lane;
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::evidence::put_frame;
use crate::proof::lane::MAX_NAME_BYTES;
use crate::proof::log::Log;
use crate::proof::name::SignedName;
use crate::proof::quote::{ADDRESSES, Quote, ROOT_ADDRESS, Salt, Short};
use crate::proof::quoted::{Entry, MAX_QUOTES, QUOTED, SignedStatement};
use crate::proof::totals::{Depth, Totals};
use crate::{Digest, Epoch, Rejection, Subscription, Symbol};

/// A statement, and the quotes and updates that are said to lie under it. Nothing in it is checked yet.
#[derive(Debug)]
pub struct Quoted {
    signed: SignedStatement,
    /// The frame's payload.
    bytes: Box<[u8]>,
    /// Where the entries lie in that. The paths follow.
    pub(crate) entries: Range<usize>,
    /// How many those are.
    pub(crate) count: usize,
    restored: OnceLock<Result<Restored, Rejection>>,
}

/// What a frame's paths show. It is true only if the root is the one that was signed.
#[derive(Debug, Default)]
pub(crate) struct Restored {
    pub root: Option<Short>,
    /// Whether it may build on what a query holds of an earlier stint.
    pub crosses: bool,
    /// By name.
    leaves: Vec<Leaf>,
}

/// A [`Quote`] that owns its names.
#[derive(Debug)]
pub(crate) struct Leaf {
    pub name: Symbol,
    pub is_fenced: bool,
    pub next: Symbol,
    pub totals: Totals,
    pub amended_at: u64,
    /// Where it starts in the frame's payload.
    start: usize,
    /// Where its bars lie there, which end it.
    bars: Range<usize>,
}

impl PartialEq for Quoted {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Quoted {}

impl Quoted {
    pub(crate) fn read(payload: &[u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(payload);
        let (signed, count) = (SignedStatement::decode(reader)?, reader.length()?);
        let start = payload.len() - reader.rest().len();
        for _ in 0..count {
            if !(1..=signed.statement.edge()).contains(&Entry::read(reader)?.epochs) {
                return Err(Malformed("epoch out of range"));
            }
        }
        let entries = start..payload.len() - reader.rest().len();
        Ok(Self { signed, bytes: payload.into(), entries, count, restored: OnceLock::new() })
    }

    /// What it claims to be signed.
    pub fn signed(&self) -> &SignedStatement {
        &self.signed
    }

    /// Appends the frame as it came.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        put_frame(out, QUOTED, |out| out.extend_from_slice(&self.bytes));
    }

    /// Appends it with no entries and every quote in full, so that each query of a recording can be checked by itself.
    pub(crate) fn put_whole(&self, out: &mut Vec<u8>) {
        let restored = self.restored.get().and_then(|it| it.as_ref().ok()).expect("it has verified");
        let (mut leaves, mut copied) = (Vec::from_iter(&restored.leaves), self.entries.end);
        leaves.sort_unstable_by_key(|leaf| leaf.start);
        put_frame(out, QUOTED, |out| {
            self.signed.encode(out);
            out.put_varint(0);
            for leaf in leaves {
                out.extend_from_slice(&self.bytes[std::mem::replace(&mut copied, leaf.bars.end)..leaf.start]);
                self.quote(leaf).put_whole(out);
            }
            out.extend_from_slice(&self.bytes[copied..]);
        });
    }

    /// Fails unless a recording could hold it: it has no entries, and builds on nothing.
    pub fn check_whole(&self) -> Result<(), Rejection> {
        match self.count {
            0 => self.restored(|_| None).map(|_| ()),
            _ => Err(Malformed("quotes of a recording with updates in their frame").into()),
        }
    }

    /// Works out the quotes that are sent as changes from what its queries hold, which `queries` finds by their numbers.
    /// Call it before any of them takes its update. Only the first call counts.
    pub fn restore<'a>(&self, queries: impl Fn(u32) -> Option<&'a Subscription>) {
        _ = self.restored(queries);
    }

    pub(crate) fn restored<'a>(
        &self,
        queries: impl Fn(u32) -> Option<&'a Subscription>,
    ) -> Result<&Restored, Rejection> {
        self.restored.get_or_init(|| self.climb(queries)).as_ref().map_err(|rejection| *rejection)
    }

    fn climb<'a>(&self, queries: impl Fn(u32) -> Option<&'a Subscription>) -> Result<Restored, Rejection> {
        let (statement, mut reader) = (&self.signed.statement, Reader::new(&self.bytes[self.entries.end..]));
        let Some(salt) = statement.salt else { return Ok(reader.finish().map(|()| Restored::default())?) };
        let (mut entries, mut bases, mut names) =
            (Reader::new(&self.bytes[self.entries.clone()]), Vec::new(), 0);
        let mut crosses = false;
        // The bases of the queries after an unknown one have unknown numbers.
        while let Ok(Entry { id, epochs, by_movers, .. }) = Entry::read(&mut entries) {
            if !by_movers {
                let Some(query) = queries(id) else { break };
                let stint = query.quotable_stint(statement.edge() - epochs, statement);
                crosses |= stint.is_some() && stint != query.stint();
                bases.push((names, stint.and(Some(query))));
                names += query.plan().symbols.as_ref().map_or(0, |symbols| symbols.len());
            }
        }
        let codes = reader.blob()?;
        let leaves = Vec::with_capacity(names.min(codes.len() * CODES_PER_BYTE).min(MAX_QUOTES));
        let mut climb = Climb { frame: self, salt, codes, opened: 0, reader, bases, leaves };
        let root = Some(climb.node(ROOT_ADDRESS)?);
        let Climb { opened, reader, mut leaves, .. } = climb;
        let spare = codes[codes.len() - 1].checked_shr(2 * ((opened - 1) % CODES_PER_BYTE + 1) as u32);
        if codes.len() != opened.div_ceil(CODES_PER_BYTE) || spare > Some(0) {
            return Err(Malformed("bytes left over").into());
        }
        reader.finish()?;
        leaves.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        Ok(Restored { root, crosses, leaves })
    }

    #[inline]
    pub(crate) fn quote<'a>(&'a self, leaf: &'a Leaf) -> Quote<'a> {
        let Leaf { name, is_fenced, next, totals, amended_at, bars, .. } = leaf;
        let name = SignedName { text: name, is_fenced: *is_fenced };
        Quote { name, next, totals: *totals, amended_at: *amended_at, bars: &self.bytes[bars.clone()] }
    }
}

impl Leaf {
    /// As much of its lane as it tells.
    #[inline]
    pub fn lane(&self) -> Lane {
        let (Self { name, is_fenced, next, totals, amended_at, .. }, zeros) = (self, Digest::default());
        let (name, next, log) = (name.clone(), next.clone(), Log { edge: *amended_at, digest: zeros });
        Lane { name, is_fenced: *is_fenced, next, totals: *totals, chain: zeros, log, digest: zeros }
    }
}

impl Restored {
    /// The lane whose range of names includes `name`.
    #[inline]
    pub fn covering(&self, name: &str) -> Option<&Leaf> {
        let nearest = self.leaves[..self.leaves.partition_point(|leaf| *leaf.name <= *name)].last();
        nearest.filter(|leaf| leaf.next.is_empty() || *name < *leaf.next)
    }
}

/// Each opened node has two bits, which say whether its left and its right child are opened. A leaf has neither.
const CODES_PER_BYTE: usize = 4;

struct Climb<'a> {
    frame: &'a Quoted,
    salt: Salt,
    codes: &'a [u8],
    /// How many of those have been read.
    opened: usize,
    reader: Reader<'a>,
    /// For each query that quotes prove: the number of its first name, and itself if it holds what they build on.
    bases: Vec<(usize, Option<&'a Subscription>)>,
    leaves: Vec<Leaf>,
}

impl<'a> Climb<'a> {
    /// The address comes from this descent and not from the proof, so each guess of a forger has one target.
    fn node(&mut self, address: u32) -> Result<Short, Rejection> {
        let codes = self.codes.get(self.opened / CODES_PER_BYTE).ok_or(Malformed("cut short"))?;
        let code = codes >> (self.opened % CODES_PER_BYTE * 2) & 3;
        self.opened += 1;
        if address >= ADDRESSES || self.leaves.len() == MAX_QUOTES {
            return Err(Rejection::Shape("the paths are too long"));
        } else if code == 0 {
            let leaf = self.leaf()?;
            let digest = self.frame.quote(&leaf).digest();
            self.leaves.push(leaf);
            return Ok(self.salt.leaf(address, &digest));
        }
        let mut children = [Short::default(); 2];
        for (side, child) in (0..).zip(&mut children) {
            *child =
                if code >> side & 1 == 1 { self.node(2 * address + side)? } else { self.reader.array()? };
        }
        Ok(self.salt.pair(address, &children))
    }

    fn leaf(&mut self) -> Result<Leaf, Rejection> {
        let start = self.place();
        let (name, is_fenced, next, mut totals, amended_at) = match self.reader.varint32()?.checked_sub(1) {
            Some(number) => {
                let Lane { name, is_fenced, next, totals, log, .. } = self.base(number as usize)?;
                (name.clone(), *is_fenced, next.clone(), *totals, log.edge)
            }
            None => {
                let (name, next) = (SignedName::read(&mut self.reader)?, self.reader.text()?);
                if name.text.len().max(next.len()) > MAX_NAME_BYTES {
                    return Err(Rejection::Shape("a name is too long"));
                }
                (name.text.into(), name.is_fenced, next.into(), Totals::ZERO, self.reader.varint()?)
            }
        };
        totals.read_change(self.reader.varint()?, Depth::Turnover, &mut self.reader)?;
        let (length, end) = (self.reader.blob()?.len(), self.place());
        Ok(Leaf { name, is_fenced, next, totals, amended_at, start, bars: end - length..end })
    }

    /// A subscriber lacks it if that query has missed an update, has ended, or has been served by another relay.
    fn base(&self, number: usize) -> Result<&'a Lane, Rejection> {
        let nearest = self.bases[..self.bases.partition_point(|(first, _)| *first <= number)].last();
        let edge = Epoch(self.frame.signed.statement.edge());
        let lane = nearest.and_then(|(first, query)| (*query)?.held_lane(number - first));
        lane.ok_or(Rejection::OutOfPlace { expected: edge, got: edge })
    }

    fn place(&self) -> usize {
        self.frame.bytes.len() - self.reader.rest().len()
    }
}
