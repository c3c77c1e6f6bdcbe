//! A page's file of nodes: its header's length, its header, its rows of tables, and a record for each lane.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Digest, Tag};

use super::blocks::Blocks;
use super::{FileId, Kind, damaged};
use crate::body::Place;
use crate::lane::{Link, Span};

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
    /// Where each row and then each record ends, counted from the end of the header. Stored as lengths.
    pub ends: Vec<u32>,
}

/// The nodes of one lane that end with one page.
#[derive(Debug)]
pub(crate) struct LaneRecord {
    /// By height.
    pub spans: Vec<Span>,
    /// The left sibling of each span but the highest. Its own file may have expired.
    pub lefts: Vec<Span>,
    pub bars: Box<[u8]>,
    pub bars_digest: Digest,
    /// The digest of the page's chain.
    pub chain: Digest,
    /// Each segment's epoch and place.
    pub segments: Vec<(u64, Place)>,
    /// Not stored: only a proof that cuts the page needs them, and they follow from the segments.
    pub links: OnceLock<Vec<Link>>,
}

#[derive(Debug)]
pub(crate) struct PageFile {
    pub header: PageHeader,
    /// Where the rows start.
    base: usize,
    contents: Contents,
}

#[derive(Debug)]
enum Contents {
    Memory(Vec<u8>),
    Disk(Blocks),
}

impl PageFile {
    /// Lays out a finished page, and returns it with its digest.
    pub fn build(
        mut header: PageHeader,
        rows: &[Arc<[u8]>],
        records: &[Option<Arc<LaneRecord>>],
    ) -> (Self, Digest) {
        let mut parts = Vec::new();
        for row in rows {
            parts.extend_from_slice(row);
            header.ends.push(parts.len() as u32);
        }
        for record in records {
            record.as_ref().inspect(|record| record.encode(&mut parts));
            header.ends.push(parts.len() as u32);
        }
        let encoded = header.to_bytes();
        let bytes = [&(encoded.len() as u32).to_le_bytes()[..], &encoded, &parts].concat();
        let digest = Digest::of(Tag::PageFile, &bytes);
        (Self { header, base: 4 + encoded.len(), contents: Contents::Memory(bytes) }, digest)
    }

    pub(super) fn open(blocks: Blocks) -> io::Result<Self> {
        let base =
            4 + u32::from_le_bytes(Reader::new(&blocks.read(0..4)?).array().map_err(damaged)?) as usize;
        let header = PageHeader::from_bytes(&blocks.read(4..base)?).map_err(damaged)?;
        Ok(Self { header, base, contents: Contents::Disk(blocks) })
    }

    pub fn id(&self) -> FileId {
        FileId { kind: Kind::Page, page: self.header.page }
    }

    pub(super) fn bytes(&self) -> io::Result<Vec<u8>> {
        self.read(0..self.base + self.header.ends.last().map_or(0, |end| *end as usize))
    }

    /// Row 0 makes the table at the page's start from nothing. Each later row adds an epoch.
    pub fn table_row(&self, row: usize) -> io::Result<Vec<u8>> {
        self.part(row)
    }

    pub(super) fn record(&self, id: u32) -> io::Result<LaneRecord> {
        LaneRecord::from_bytes(&self.part(TABLE_ROWS + id as usize)?).map_err(damaged)
    }

    fn part(&self, index: usize) -> io::Result<Vec<u8>> {
        let end = *self.header.ends.get(index).ok_or_else(|| damaged(Malformed("no such record")))?;
        let start = index.checked_sub(1).map_or(0, |before| self.header.ends[before]);
        self.read(self.base + start as usize..self.base + end as usize)
    }

    fn read(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        match &self.contents {
            Contents::Memory(bytes) => Ok(bytes[range].to_vec()),
            Contents::Disk(blocks) => blocks.read(range),
        }
    }
}

impl Encoded for PageHeader {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.page);
        self.previous.encode(out);
        for digests in [&self.bodies, &self.tables, &self.peaks, &self.finished] {
            digests.encode(out);
        }
        out.put_varint(self.ends.len() as u64);
        for (start, end) in std::iter::once(&0).chain(&self.ends).zip(&self.ends) {
            out.put_varint((end - start).into());
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut header = Self {
            page: reader.varint()?,
            previous: Digest::decode(reader)?,
            bodies: Vec::decode(reader)?,
            tables: Vec::decode(reader)?,
            peaks: Vec::decode(reader)?,
            finished: Vec::decode(reader)?,
            ends: Vec::new(),
        };
        for _ in 0..reader.length()? {
            header.ends.push(header.ends.last().unwrap_or(&0).wrapping_add(reader.varint32()?));
        }
        Ok(header)
    }
}

impl Encoded for LaneRecord {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.lefts.len() as u64);
        for span in self.spans.iter().chain(&self.lefts) {
            out.put_blob(&span.label);
            span.child.encode(out);
        }
        out.put_blob(&self.bars);
        self.bars_digest.encode(out);
        self.chain.encode(out);
        for (epoch, place) in &self.segments {
            out.push((epoch % PAGE_EPOCHS) as u8);
            out.put_varint(place.offset.into());
            out.put_varint(place.len.into());
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let heights = reader.length()?;
        let read_span = |_| Span::from_label(reader.blob()?, Digest::decode(reader)?);
        let mut spans: Vec<Span> = (0..=2 * heights).map(read_span).collect::<Result<_, _>>()?;
        let lefts = spans.split_off(heights + 1);
        let (bars, bars_digest, chain) =
            (reader.blob()?.into(), Digest::decode(reader)?, Digest::decode(reader)?);
        let mut segments = Vec::with_capacity(PAGE_EPOCHS as usize);
        while !reader.is_empty() {
            let epoch = spans[0].epochs.start + u64::from(reader.byte()?);
            segments.push((epoch, Place { offset: reader.varint32()?, len: reader.varint32()? }));
        }
        Ok(Self { spans, lefts, bars, bars_digest, chain, segments, links: OnceLock::new() })
    }
}
