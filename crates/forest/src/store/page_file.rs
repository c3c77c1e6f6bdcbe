//! A page's file of nodes: its header's length, its header, its rows of tables, and a record for each lane.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Digest, Tag};

use super::blocks::Blocks;
use super::{Archive, FileId, Kind, damaged};
use crate::body::Place;
use crate::links::Links;
use crate::span::{Peak, Span};
use crate::{GENUINE, Unavailable};

/// One row for the table at the page's start, and one for each epoch.
const TABLE_ROWS: usize = PAGE_EPOCHS as usize + 1;

#[derive(Debug)]
pub(crate) struct PageHeader {
    pub page: u64,
    /// The digest of the page file before, so that the newest head proves them all.
    pub previous: Digest,
    /// The digest of each epoch's body.
    pub bodies: Vec<Digest>,
    /// The digest of each epoch's table.
    pub tables: Vec<Digest>,
    /// The peaks of the tree of tables at the page's start.
    pub peaks: Vec<Digest>,
    /// The nodes of that tree that end with this page, lowest first.
    pub finished: Vec<Digest>,
}

/// A run of a page's rows or records.
#[derive(Default)]
pub(crate) struct Parts {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl Parts {
    /// The rows of tables, which come first.
    pub fn rows(rows: &[Arc<[u8]>]) -> Self {
        Self { bytes: rows.concat(), lengths: rows.iter().map(|row| row.len() as u32).collect() }
    }

    /// Adds the empty record of a lane that has no trades in the page.
    pub fn skip_lane(&mut self) {
        self.lengths.push(0);
    }

    /// Adds the next lane's record: see [`Record`].
    pub fn put_lane(
        &mut self,
        merges: &[[Peak; 2]],
        mask: u32,
        digests: [Digest; COLUMNS + 2],
        columns: &[Vec<u8>; COLUMNS],
        places: &[u8],
    ) {
        let (start, out) = (self.bytes.len(), &mut self.bytes);
        out.push(merges.len() as u8);
        for [left, right] in merges {
            out.put_varint((left.bytes.len() + right.bytes.len()) as u64);
            out.extend_from_slice(&left.bytes);
            out.extend_from_slice(&right.bytes);
        }
        out.extend_from_slice(&mask.to_le_bytes());
        digests.iter().for_each(|digest| digest.encode(out));
        columns.iter().for_each(|label| out.put_blob(label));
        out.extend_from_slice(places);
        self.lengths.push((out.len() - start) as u32);
    }
}

#[derive(Debug)]
pub(crate) struct PageFile {
    pub header: PageHeader,
    /// Where the rows start.
    base: usize,
    /// Where each row and then each record ends, counted from `base`. Stored as lengths.
    ends: Vec<u32>,
    contents: Contents,
}

#[derive(Debug)]
enum Contents {
    Memory(Vec<u8>),
    /// What has been read so far, by lane.
    Disk(Vec<Loaded>),
}

#[derive(Debug, Default)]
struct Loaded {
    record: OnceLock<Box<[u8]>>,
    links: OnceLock<Box<Links>>,
}

impl PageFile {
    /// The file and its digest.
    pub fn build(header: PageHeader, parts: &[Parts]) -> (Self, Digest) {
        let size: usize = parts.iter().map(|part| part.bytes.len() + 3 * part.lengths.len()).sum();
        let (mut bytes, mut ends) = (Vec::with_capacity(size + 4096), Vec::new());
        bytes.extend([0; 4]);
        header.encode(&mut bytes);
        for &length in parts.iter().flat_map(|part| &part.lengths) {
            bytes.put_varint(length.into());
            ends.push(length + ends.last().unwrap_or(&0));
        }
        let base = bytes.len();
        bytes[..4].copy_from_slice(&(base as u32 - 4).to_le_bytes());
        parts.iter().for_each(|part| bytes.extend_from_slice(&part.bytes));
        let digest = Digest::of(Tag::PageFile, &bytes);
        (Self { header, base, ends, contents: Contents::Memory(bytes) }, digest)
    }

    pub(super) fn open(blocks: &Blocks) -> io::Result<Self> {
        let base =
            4 + u32::from_le_bytes(Reader::new(&blocks.read(0..4)?).array().map_err(damaged)?) as usize;
        let (bytes, mut ends) = (blocks.read(4..base)?, Vec::new());
        let reader = &mut Reader::new(&bytes);
        let header = PageHeader::decode(reader).map_err(damaged)?;
        while !reader.is_empty() {
            ends.push(reader.varint32().map_err(damaged)?.wrapping_add(ends.last().copied().unwrap_or(0)));
        }
        let lanes = (TABLE_ROWS..ends.len()).map(|_| Loaded::default()).collect();
        Ok(Self { header, base, ends, contents: Contents::Disk(lanes) })
    }

    /// What it takes in memory before any record is read.
    pub(super) fn memory_bytes(&self) -> usize {
        self.base + self.ends.len() * (4 + size_of::<Loaded>())
    }

    /// The whole file, for a page that has just been finished.
    pub(super) fn bytes(&self) -> Option<&[u8]> {
        if let Contents::Memory(bytes) = &self.contents { Some(bytes) } else { None }
    }

    /// Row 0 makes the table at the page's start from nothing. Each later row adds an epoch.
    pub fn table_row(&self, archive: &Archive, row: usize) -> Result<Vec<u8>, Unavailable> {
        self.bytes().map_or_else(|| self.read(archive, row), |bytes| Ok(bytes[self.range(row)].to_vec()))
    }

    /// The nodes of lane `id` that end with this page. It must have trades in it.
    #[inline]
    pub fn record(&self, archive: &Archive, id: u32) -> Result<Record<'_>, Unavailable> {
        let part = TABLE_ROWS + id as usize;
        Ok(Record(match &self.contents {
            Contents::Memory(bytes) => &bytes[self.range(part)],
            Contents::Disk(lanes) => {
                let read = || self.read(archive, part).map(|bytes| (bytes.len(), bytes.as_slice().into()));
                archive.keep(&lanes[id as usize].record, read)?
            }
        }))
    }

    /// The links of lane `id`, which `build` makes from the page's bodies the first time.
    pub fn links(
        &self,
        archive: &Archive,
        id: u32,
        build: impl FnOnce() -> Result<Links, Unavailable>,
    ) -> Result<&Links, Unavailable> {
        let Contents::Disk(lanes) = &self.contents else {
            unreachable!("a page in memory still has its strips")
        };
        Ok(archive.keep(&lanes[id as usize].links, || {
            build().map(|links| (links.memory_bytes(), Box::new(links)))
        })?)
    }

    fn range(&self, part: usize) -> Range<usize> {
        self.base + part.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
            ..self.base + self.ends[part] as usize
    }

    fn read(&self, archive: &Archive, part: usize) -> Result<Vec<u8>, Unavailable> {
        let id = FileId { kind: Kind::Page, page: self.header.page };
        archive.checked(id, archive.page_blocks(id.page)?.read(self.range(part)))
    }
}

/// One lane's part of a page file, read in place: the number of merges, each merge's two children as a
/// blob, and then a [`PageRecord`].
#[derive(Clone, Copy)]
pub(crate) struct Record<'a>(&'a [u8]);

/// What lies under a span of one page.
pub(crate) struct PageRecord<'a> {
    /// A bit for each epoch with a segment.
    pub mask: u32,
    /// The digest of each column, which covers the columns after it.
    pub digests: [Digest; COLUMNS],
    /// The digest of its chain of links.
    pub chain: Digest,
    /// The digest over the lane's earlier pages, which that chain begins with.
    pub spine: Digest,
    pub columns: [&'a [u8]; COLUMNS],
    places: Reader<'a>,
}

impl<'a> Record<'a> {
    /// The children of the span of `height` + 1 that ends with this page. The left one is a copy, since its
    /// own file may have expired.
    #[inline]
    pub fn children(self, height: u8) -> [Span<'a>; 2] {
        let reader = &mut self.after(height);
        reader.varint().and_then(|_| Ok([Span::read(reader)?, Span::read(reader)?])).expect(GENUINE)
    }

    #[inline]
    pub fn page(self) -> PageRecord<'a> {
        let read = |reader: &mut Reader<'a>| -> Result<_, Malformed> {
            let mask = u32::from_le_bytes(reader.array()?);
            let mut digest = || Digest::decode(reader);
            let (digests, chain, spine) = ([digest()?, digest()?, digest()?], digest()?, digest()?);
            let columns = [reader.blob()?, reader.blob()?, reader.blob()?];
            Ok(PageRecord { mask, digests, chain, spine, columns, places: reader.clone() })
        };
        read(&mut self.after(self.0[0])).expect(GENUINE)
    }

    fn after(self, merges: u8) -> Reader<'a> {
        let mut reader = Reader::new(&self.0[1..]);
        (0..merges).for_each(|_| _ = reader.blob().expect(GENUINE));
        reader
    }
}

impl PageRecord<'_> {
    /// Where each segment lies in its body, oldest first.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let mut reader = self.places.clone();
        std::iter::from_fn(move || {
            Some(Place { offset: reader.varint32().ok()?, len: reader.varint32().ok()? })
        })
    }
}

impl Encoded for PageHeader {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.page);
        self.previous.encode(out);
        for digests in [&self.bodies, &self.tables, &self.peaks, &self.finished] {
            digests.encode(out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            page: reader.varint()?,
            previous: Digest::decode(reader)?,
            bodies: Vec::decode(reader)?,
            tables: Vec::decode(reader)?,
            peaks: Vec::decode(reader)?,
            finished: Vec::decode(reader)?,
        })
    }
}
