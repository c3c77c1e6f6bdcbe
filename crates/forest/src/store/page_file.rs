//! A page's file of nodes: its header's length, its header, its rows of tables, and a record for each lane.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::merkle::Tree;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Digest, MAX_SYMBOLS, Tag};

use super::blocks::Blocks;
use super::{Archive, FileId, Kind, damaged};
use crate::body::Place;
use crate::links::Links;
use crate::span::Span;
use crate::state::BLOCK_LANES;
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

/// A page's rows, or the records of one block of lanes. Each is hashed by the thread that made it.
#[derive(Debug, Default)]
pub(crate) struct Part {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
    digest: Digest,
}

impl Part {
    /// With room for about `bytes` of records.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), lengths: Vec::with_capacity(BLOCK_LANES), ..Self::default() }
    }

    /// The rows of tables, which come first.
    pub fn rows(rows: &[Arc<[u8]>]) -> Self {
        let lengths = rows.iter().map(|row| row.len() as u32).collect();
        Self { bytes: rows.concat(), lengths, ..Self::default() }.hashed()
    }

    /// Call this after the last record.
    pub fn hashed(self) -> Self {
        Self { digest: Digest::of(Tag::PageFile, &self.bytes), ..self }
    }

    /// Adds the empty record of a lane that has no trades in the page.
    pub fn skip_lane(&mut self) {
        self.lengths.push(0);
    }

    /// Adds the next lane's record: see [`Record`]. `put_merges` writes its start.
    pub fn put_lane(
        &mut self,
        put_merges: impl FnOnce(&mut Vec<u8>),
        mask: u32,
        digests: [Digest; COLUMNS + 2],
        columns: &[Vec<u8>; COLUMNS],
        places: &[u8],
    ) {
        let (start, out) = (self.bytes.len(), &mut self.bytes);
        put_merges(out);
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
    /// All before the rows, then the rows, then each block's records.
    Memory(Vec<Vec<u8>>),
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
    pub fn build(header: PageHeader, parts: Vec<Part>) -> (Self, Digest) {
        let (mut front, mut ends) = (vec![0; 4], Vec::new());
        header.encode(&mut front);
        for &length in parts.iter().flat_map(|part| &part.lengths) {
            front.put_varint(length.into());
            ends.push(length + ends.last().unwrap_or(&0));
        }
        let base = front.len();
        front[..4].copy_from_slice(&(base as u32 - 4).to_le_bytes());
        let digests =
            [Digest::of(Tag::PageFile, &front)].into_iter().chain(parts.iter().map(|part| part.digest));
        let digest = Tree::new(digests).root();
        let contents =
            Contents::Memory([front].into_iter().chain(parts.into_iter().map(|part| part.bytes)).collect());
        (Self { header, base, ends, contents }, digest)
    }

    /// The digest that [`Self::build`] gave, from a file's untrusted contents.
    pub(super) fn digest(bytes: &[u8]) -> Result<Digest, Malformed> {
        let reader = &mut Reader::new(bytes);
        let header_len = u32::from_le_bytes(reader.array()?) as usize;
        let (_, ends) = read_header(reader.take(header_len)?)?;
        let (mut parts, mut start) = (vec![&bytes[..4 + header_len]], 0);
        let (rows, records) = ends.split_at_checked(TABLE_ROWS).ok_or(Malformed("too few rows"))?;
        for ends in [rows].into_iter().chain(records.chunks(BLOCK_LANES)) {
            let end = ends[ends.len() - 1];
            parts.push(reader.take((end - std::mem::replace(&mut start, end)) as usize)?);
        }
        reader.finish().map(|()| Tree::new(parts.iter().map(|part| Digest::of(Tag::PageFile, part))).root())
    }

    pub(super) fn open(blocks: &Blocks) -> io::Result<Self> {
        let base =
            4 + u32::from_le_bytes(Reader::new(&blocks.read(0..4)?).array().map_err(damaged)?) as usize;
        let (header, ends) = read_header(&blocks.read(4..base)?).map_err(damaged)?;
        let lanes = (TABLE_ROWS..ends.len()).map(|_| Loaded::default()).collect();
        Ok(Self { header, base, ends, contents: Contents::Disk(lanes) })
    }

    /// What it takes in memory before any record is read.
    pub(super) fn memory_bytes(&self) -> usize {
        self.base + self.ends.len() * (4 + size_of::<Loaded>())
    }

    /// The whole file, for a page that has just been finished.
    pub(super) fn bytes(&self) -> Option<Vec<u8>> {
        if let Contents::Memory(parts) = &self.contents { Some(parts.concat()) } else { None }
    }

    /// Row 0 makes the table at the page's start from nothing. Each later row adds an epoch.
    pub fn table_row(&self, archive: &Archive, row: usize) -> Result<Vec<u8>, Unavailable> {
        match &self.contents {
            Contents::Memory(parts) => Ok(parts[1][self.range(row, 0)].to_vec()),
            Contents::Disk(_) => self.read(archive, row),
        }
    }

    /// The nodes of lane `id` that end with this page. It must have trades in it.
    #[inline]
    pub fn record(&self, archive: &Archive, id: u32) -> Result<Record<'_>, Unavailable> {
        let entry = TABLE_ROWS + id as usize;
        Ok(Record(match &self.contents {
            Contents::Memory(parts) => {
                &parts[2 + id as usize / BLOCK_LANES][self.range(entry, entry - id as usize % BLOCK_LANES)]
            }
            Contents::Disk(lanes) => {
                let read = || self.read(archive, entry).map(|bytes| (bytes.len(), bytes.as_slice().into()));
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

    /// Where a row or record is, counted from the start of the one at `origin`.
    fn range(&self, entry: usize, origin: usize) -> Range<usize> {
        let start = |entry: usize| entry.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        start(entry) - start(origin)..start(entry + 1) - start(origin)
    }

    fn read(&self, archive: &Archive, entry: usize) -> Result<Vec<u8>, Unavailable> {
        let (id, Range { start, end }) =
            (FileId { kind: Kind::Page, page: self.header.page }, self.range(entry, 0));
        archive.checked(id, archive.page_blocks(id.page)?.read(self.base + start..self.base + end))
    }
}

/// A header, and where each row and record after it ends.
fn read_header(bytes: &[u8]) -> Result<(PageHeader, Vec<u32>), Malformed> {
    let reader = &mut Reader::new(bytes);
    let (header, mut ends) = (PageHeader::decode(reader)?, Vec::<u32>::new());
    while !reader.is_empty() {
        let end = reader.varint32()?.checked_add(ends.last().copied().unwrap_or(0));
        ends.push(
            end.filter(|_| ends.len() <= TABLE_ROWS + MAX_SYMBOLS)
                .ok_or(Malformed("a page file is too large"))?,
        );
    }
    Ok((header, ends))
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
