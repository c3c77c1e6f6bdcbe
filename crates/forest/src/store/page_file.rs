//! A page's file of nodes: its header's length, its header, and then *entries*: the table at the page's start, each
//! epoch's change to it, the tiles, and each lane's record and ladders. If amendments take effect at the page's end,
//! one more entry holds their notices.

use std::cmp::Reverse;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Digest, Format, HashInput, MAX_SYMBOLS, Tag};

use super::blocks::Blocks;
use super::loaded::Growing;
use super::record::Record;
use super::vetting;
use super::{Archive, FileId, Kind, damaged};
use crate::GENUINE;
use crate::Tree;
use crate::Unavailable;
use crate::directory::BLOCK_LANES;
use crate::fetch::fetch;
use crate::hashes::{GROUP, Hashes};
use crate::integers::sorted_by_number;
use crate::ladder::{Ladder, Of, Stored};
use crate::links::Links;
use crate::market::{Tables, tiles_before, tiles_ending};
use crate::notices::Notices;
use crate::threads::Threads;

/// One entry for the table at the page's start, and one for each epoch.
const TABLE_ENTRIES: usize = PAGE_EPOCHS as usize + 1;
/// Added to the header's length in format 2.
const FORMAT_2: u32 = 1 << 31;
/// Added to it if the header holds words of the sources.
const HAS_WORDS: u32 = 1 << 30;
/// The bits of the length itself.
const LENGTH: u32 = HAS_WORDS - 1;
/// More than a header and the lengths of its entries take: for the market, and for each lane.
const FRONT_BYTES: (usize, usize) = (64 << 10, 16);
/// The most lanes of a page that are found without a search.
const NUMBERED_LANES: usize = 12_000;

#[derive(Debug)]
pub(crate) struct PageHeader {
    pub page: u64,
    /// The digest of the page file before, so that the newest head proves them all.
    pub previous: Digest,
    /// The digest of each epoch's body.
    pub bodies: Vec<Digest>,
    pub tables: Tables,
}

impl PageHeader {
    pub fn format(&self) -> Format {
        if self.tables.items.is_empty() { Format::One } else { Format::Two }
    }

    /// How many entries come before those of lanes.
    fn market_entries(&self) -> usize {
        let tiles = tiles_before(PAGE_EPOCHS as usize - 1)
            + tiles_ending(self.page.wrapping_add(1).wrapping_mul(PAGE_EPOCHS));
        TABLE_ENTRIES + if self.format() == Format::Two { tiles } else { 0 }
    }
}

/// The market's entries, or those of one block of lanes.
#[derive(Debug, Default)]
pub(crate) struct Part {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
    /// In format 2, the lanes that have entries.
    lanes: Vec<u32>,
    digest: Digest,
}

impl Part {
    /// With room for about `bytes` of records.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// The market's, which comes first.
    pub fn entries<'a>(entries: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let mut part = Self::with_capacity(entries.clone().map(<[u8]>::len).sum());
        entries.for_each(|entry| part.put(|out| out.extend_from_slice(entry)));
        Self { digest: Digest::of(Tag::PageFile, &part.bytes), ..part }
    }

    fn put(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        fill(&mut self.bytes);
        self.lengths.push((self.bytes.len() - start) as u32);
    }

    /// Call this for the blocks' after their last records. Those of about one length are hashed together.
    pub fn hash_all(parts: &mut [Self], threads: Threads) {
        let mut parts = Vec::from_iter(parts);
        parts.sort_unstable_by_key(|part| Reverse(part.bytes.len()));
        threads.map(parts.chunks_mut(GROUP).collect(), |parts: &mut [&mut Self]| {
            let mut hashes = Hashes::with_room(parts.iter().map(|part| part.bytes.len()));
            parts
                .iter()
                .for_each(|part| hashes.add(|input| _ = input.put(&[Tag::PageFile as u8]).put(&part.bytes)));
            parts.iter_mut().zip(hashes.finish()).for_each(|(part, digest)| part.digest = digest);
        });
    }

    /// Passes over lanes that have no trades in the page. Format 1 gives each an empty record.
    pub fn skip_lanes(&mut self, count: usize, format: Format) {
        self.lengths.extend(std::iter::repeat_n(0, if format == Format::One { count } else { 0 }));
    }

    /// Adds the next lane's [`Record`], and in format 2 all its ladders' rungs.
    pub fn put_lane(&mut self, lane: u32, (record, rungs): (&[u8], &[u8]), format: Format) {
        self.put(|out| out.extend_from_slice(record));
        if format == Format::Two {
            self.lanes.push(lane);
            self.put(|out| out.extend_from_slice(rungs));
        }
    }
}

/// All that precedes the entries.
struct Front {
    header: PageHeader,
    /// In format 2, the lanes of each part after the market's. The part of the notices has none.
    lanes: Vec<Vec<u32>>,
    /// Where each entry ends, counted from the first one's start. Stored as lengths.
    ends: Vec<u32>,
}

/// Whether the last of the parts with these `lanes` is that of the notices.
fn has_notices(lanes: &[Vec<u32>]) -> bool {
    lanes.last().is_some_and(Vec::is_empty)
}

#[derive(Debug)]
pub(crate) struct PageFile {
    pub header: PageHeader,
    /// Where the entries start.
    base: usize,
    ends: Vec<u32>,
    /// The first lanes by their numbers, so that they can be fetched without a search.
    numbered: Vec<Loaded>,
    /// The other lanes that have a record, by rising number.
    listed: Vec<Listed>,
    /// The entry of the notices, if it has any, and what has been read of them.
    notices: Option<(usize, OnceLock<Notices>)>,
    /// The memory that has been added to those.
    loaded_bytes: AtomicUsize,
    /// For a page that has just been finished: all before the entries, and then each part, with where it starts.
    memory: Vec<(usize, Vec<u8>)>,
}

/// What has been read or made so far for one lane.
#[derive(Debug, Default)]
struct Loaded {
    /// That of its record. Only a lane with trades in the page has one.
    entry: Option<u32>,
    record: OnceLock<Box<[u8]>>,
    /// See [`PageFile::closed_trades`].
    closed_trades: OnceLock<Digest>,
    /// Without their segments' ladders, and with them.
    links: [OnceLock<Box<Links>>; 2],
    /// Those of its spans.
    ladders: OnceLock<Box<[StoredLadder]>>,
}

/// A lane that takes little room until it is read, since a page may have a million.
#[derive(Debug)]
struct Listed {
    lane: u32,
    entry: u32,
    loaded: OnceLock<Box<Loaded>>,
}

#[derive(Debug)]
struct StoredLadder {
    key: u8,
    rungs: Box<[u8]>,
    built: OnceLock<Box<Ladder>>,
}

impl Growing for PageFile {
    fn memory_bytes(&self) -> usize {
        self.base
            + 4 * self.ends.len()
            + size_of_val(&self.numbered[..])
            + size_of_val(&self.listed[..])
            + self.loaded_bytes.load(Relaxed)
    }
}

impl PageFile {
    /// The file and its digest.
    pub fn build(header: PageHeader, mut parts: Vec<Part>) -> (Self, Digest) {
        parts.retain(|part| !part.lengths.is_empty());
        let lanes = parts[1..].iter_mut().map(|part| std::mem::take(&mut part.lanes)).collect();
        let mut end = 0;
        let ends = parts.iter().flat_map(|part| &part.lengths).map(|length| (end += length, end).1).collect();
        let front = Front { header, lanes, ends };
        let bytes = front.to_bytes();
        let digests =
            [Digest::of(Tag::PageFile, &bytes)].into_iter().chain(parts.iter().map(|part| part.digest));
        let (digest, mut file, mut start) = (Tree::new(digests).root(), Self::new(front, bytes.len()), 0);
        for part in [bytes].into_iter().chain(parts.into_iter().map(|part| part.bytes)) {
            let end = start + part.len();
            file.memory.push((std::mem::replace(&mut start, end), part));
        }
        (file, digest)
    }

    fn new(Front { header, lanes, ends }: Front, base: usize) -> Self {
        let entries = header.market_entries() as u32..ends.len() as u32;
        let notices = has_notices(&lanes).then(|| (ends.len() - 1, OnceLock::new()));
        let listed: Vec<(u32, u32)> = match header.format() {
            Format::One => {
                (0..).zip(entries).filter(|(_, at)| ends[*at as usize] > ends[*at as usize - 1]).collect()
            }
            Format::Two => lanes.into_iter().flatten().zip(entries.step_by(2)).collect(),
        };
        // Lanes that lie idle take no more room than those that trade.
        let listed = sorted_by_number(&listed, |(lane, _)| *lane);
        let most = NUMBERED_LANES.min(2 * listed.len());
        let (low, high) = listed.split_at(listed.partition_point(|(lane, _)| (*lane as usize) < most));
        let mut numbered = Vec::with_capacity(low.last().map_or(0, |(lane, _)| *lane as usize + 1));
        for &&(lane, entry) in low {
            numbered.resize_with(lane as usize, Loaded::default);
            numbered.push(Loaded { entry: Some(entry), ..Loaded::default() });
        }
        let listed =
            high.iter().map(|&&(lane, entry)| Listed { lane, entry, loaded: OnceLock::new() }).collect();
        Self { header, base, ends, numbered, listed, notices, loaded_bytes: 0.into(), memory: Vec::new() }
    }

    /// The page and the digest that [`Self::build`] gave, from the untrusted contents of a file of a feed that has
    /// `listed` lanes by now.
    pub(super) fn digest(mut contents: impl Read, listed: usize) -> Result<(u64, Digest), Malformed> {
        let mut front = vetting::read(&mut contents, 4)?;
        let length = (u32::from_le_bytes(Reader::new(&front).array()?) & LENGTH) as usize;
        if length > FRONT_BYTES.0 + FRONT_BYTES.1 * listed {
            return Err(Malformed("a page file is too large"));
        }
        front.extend(vetting::read(&mut contents, length)?);
        let Front { header, lanes, ends } = Front::from_bytes(&front)?;
        let (mut parts, mut start) = (vec![Digest::of(Tag::PageFile, &front)], 0);
        let (market, mut records) = ends.split_at(header.market_entries());
        let blocks: Vec<&[u32]> = match header.format() {
            Format::One => records.chunks(BLOCK_LANES).collect(),
            Format::Two => lanes.iter().filter_map(|lanes| records.split_off(..2 * lanes.len())).collect(),
        };
        let notices = has_notices(&lanes).then_some(records);
        for end in [market].into_iter().chain(blocks).chain(notices).filter_map(|ends| ends.last().copied()) {
            let bytes = (end - std::mem::replace(&mut start, end)) as usize;
            parts.push(vetting::digest(&mut contents, Tag::PageFile, bytes)?);
        }
        vetting::finish(&mut contents)?;
        Ok((header.page, Tree::new(parts).root()))
    }

    pub(super) fn header(contents: &[u8]) -> Result<PageHeader, Malformed> {
        Front::decode(&mut Reader::new(contents)).map(|front| front.header)
    }

    pub(super) fn open(blocks: &Blocks) -> io::Result<Self> {
        let length = u32::from_le_bytes(Reader::new(&blocks.read(0..4)?).array().map_err(damaged)?);
        let base = 4 + (length & LENGTH) as usize;
        Ok(Self::new(Front::from_bytes(&blocks.read(0..base)?).map_err(damaged)?, base))
    }

    /// What it holds in `cell`. The first time, `read` gives that and its size.
    #[inline]
    pub(crate) fn keep<'a, T>(
        &self,
        archive: &Archive,
        cell: &'a OnceLock<T>,
        read: impl FnOnce() -> Result<(usize, T), Unavailable>,
    ) -> Result<&'a T, Unavailable> {
        if let Some(value) = cell.get() {
            return Ok(value);
        }
        let (bytes, value) = read()?;
        self.loaded_bytes.fetch_add(bytes, Relaxed);
        archive.loaded.count(bytes);
        Ok(cell.get_or_init(|| value))
    }

    /// The whole file, for a page that has just been finished.
    pub(crate) fn bytes(&self) -> Option<Vec<u8>> {
        (!self.memory.is_empty())
            .then(|| Vec::from_iter(self.memory.iter().map(|(_, part)| &part[..])).concat())
    }

    /// Entry 0 makes the table at the page's start from nothing, in a base page. Each later one adds an epoch.
    pub fn table_change(&self, archive: &Archive, entry: usize) -> Result<Vec<u8>, Unavailable> {
        self.read(archive, entry)
    }

    /// The page's `index`th tile.
    pub fn tile(&self, archive: &Archive, index: usize) -> Result<Vec<u8>, Unavailable> {
        self.read(archive, TABLE_ENTRIES + index)
    }

    /// Those at the page's end, which a log has said that there are.
    pub fn notices(&self, archive: &Archive) -> Result<&Notices, Unavailable> {
        let (entry, loaded) = self.notices.as_ref().ok_or(Unavailable::Missing(self.id()))?;
        self.keep(archive, loaded, || Ok(Notices::read(self.read(archive, *entry)?.into()).expect(GENUINE)))
    }

    /// The same as they are stored.
    pub fn stored_notices(&self, archive: &Archive) -> Result<Vec<u8>, Unavailable> {
        self.read(archive, self.notices.as_ref().ok_or(Unavailable::Missing(self.id()))?.0)
    }

    pub fn id(&self) -> FileId {
        FileId { kind: Kind::Page, page: self.header.page }
    }

    /// The entry of a lane's record, and what is loaded of it.
    #[inline]
    fn find(&self, archive: &Archive, lane: u32) -> Result<(usize, &Loaded), Unavailable> {
        let missing = || Unavailable::Missing(self.id());
        let loaded = match self.numbered.get(lane as usize) {
            Some(loaded) => loaded,
            None => {
                let at =
                    self.listed.binary_search_by_key(&lane, |listed| listed.lane).map_err(|_| missing())?;
                let Listed { entry, loaded, .. } = &self.listed[at];
                let new = || Box::new(Loaded { entry: Some(*entry), ..Loaded::default() });
                self.keep(archive, loaded, || Ok((size_of::<Loaded>(), new())))?
            }
        };
        Ok((loaded.entry.ok_or_else(missing)? as usize, loaded))
    }

    /// Fetches what says where a lane's record is.
    #[inline]
    pub fn fetch_lane(&self, lane: u32) {
        self.numbered.get(lane as usize).into_iter().for_each(fetch);
    }

    /// Fetches the record, if it has been read.
    #[inline]
    pub fn fetch_record(&self, lane: u32) {
        self.numbered
            .get(lane as usize)
            .and_then(|loaded| loaded.record.get())
            .into_iter()
            .for_each(|bytes| fetch(&**bytes));
    }

    /// The nodes of a lane that end with this page.
    #[inline]
    pub fn record(&self, archive: &Archive, lane: u32) -> Result<Record<'_>, Unavailable> {
        let (entry, loaded) = self.find(archive, lane)?;
        let read = || self.read(archive, entry).map(|bytes| (bytes.len(), bytes.as_slice().into()));
        let bytes = match self.in_memory(entry) {
            Some(bytes) => bytes,
            None => self.keep(archive, &loaded.record, read)?,
        };
        fetch(bytes);
        Ok(Record::new(bytes, self.header.format()))
    }

    /// The digest over a lane's ladders and chain, which each proof of its bars shows. `hash` makes it the first time.
    #[inline]
    pub fn closed_trades(
        &self,
        archive: &Archive,
        lane: u32,
        hash: impl FnOnce() -> Digest,
    ) -> Result<&Digest, Unavailable> {
        Ok(self.find(archive, lane)?.1.closed_trades.get_or_init(hash))
    }

    /// All of a lane's ladders, as [`Stored::each`] reads them.
    pub fn stored_ladders(&self, archive: &Archive, lane: u32) -> Result<Vec<u8>, Unavailable> {
        match self.header.format() {
            Format::One => Ok(Vec::new()),
            Format::Two => self.read(archive, self.find(archive, lane)?.0 + 1),
        }
    }

    /// The ladder on `axis` of the lane's span of `height` that ends with this page, if it has that.
    pub fn ladder(
        &self,
        archive: &Archive,
        lane: u32,
        height: u8,
        axis: Axis,
    ) -> Result<Option<&Ladder>, Unavailable> {
        let all = self.keep(archive, &self.find(archive, lane)?.1.ladders, || {
            let bytes = self.stored_ladders(archive, lane)?;
            let spans = Stored::each(&bytes).filter(|stored| stored.key >= Of::Span(0, Axis::Qty).key());
            let all: Box<[_]> = spans
                .map(|Stored { key, rungs }| StoredLadder {
                    key,
                    rungs: rungs.into(),
                    built: OnceLock::new(),
                })
                .collect();
            Ok((size_of_val(&*all) + all.iter().map(|stored| stored.rungs.len()).sum::<usize>(), all))
        })?;
        let key = Of::Span(height, axis).key();
        let Some(stored) = all.iter().find(|stored| stored.key == key) else { return Ok(None) };
        let build = || {
            let ladder = Stored { key, rungs: &stored.rungs }.build();
            Ok((ladder.memory_bytes(), Box::new(ladder)))
        };
        Ok(Some(self.keep(archive, &stored.built, build)?))
    }

    /// The links of a lane, which `build` makes from the page's bodies the first time. A busy lane's ladders take
    /// several times the memory of its links, so they are kept only for a proof that `climbs`.
    pub fn links(
        &self,
        archive: &Archive,
        lane: u32,
        climbs: bool,
        build: impl FnOnce() -> Result<Links, Unavailable>,
    ) -> Result<&Links, Unavailable> {
        let [bare, whole] = &self.find(archive, lane)?.1.links;
        let cell = if climbs || whole.get().is_some() { whole } else { bare };
        Ok(self.keep(archive, cell, || build().map(|links| (links.memory_bytes(), Box::new(links))))?)
    }

    /// Where an entry is in the file.
    #[inline]
    fn range(&self, entry: usize) -> Range<usize> {
        let start = entry.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        self.base + start..self.base + self.ends[entry] as usize
    }

    #[inline]
    fn in_memory(&self, entry: usize) -> Option<&[u8]> {
        if self.memory.is_empty() {
            return None;
        }
        let range = self.range(entry);
        let (start, part) =
            self.memory[..self.memory.partition_point(|(start, _)| *start <= range.start)].last()?;
        Some(&part[range.start - start..range.end - start])
    }

    fn read(&self, archive: &Archive, entry: usize) -> Result<Vec<u8>, Unavailable> {
        match self.in_memory(entry) {
            Some(bytes) => Ok(bytes.to_vec()),
            None if self.range(entry).is_empty() => Ok(Vec::new()),
            None => {
                archive.checked(self.id(), archive.page_blocks(self.header.page)?.read(self.range(entry)))
            }
        }
    }
}

impl Encoded for Front {
    fn encode(&self, out: &mut Vec<u8>) {
        let (Self { header: PageHeader { page, previous, bodies, tables }, lanes, ends }, start) =
            (self, out.len());
        out.extend([0; 4]);
        out.put_varint(*page);
        previous.encode(out);
        [bodies, &tables.leaves, &tables.peaks, &tables.finished]
            .into_iter()
            .for_each(|digests| digests.encode(out));
        let mut mark = if self.header.format() == Format::Two { FORMAT_2 } else { 0 };
        if mark != 0 {
            tables.items.encode(out);
            [tables.era, tables.base, lanes.len() as u64]
                .into_iter()
                .for_each(|number| out.put_varint(number));
            for lanes in lanes {
                out.put_varint(lanes.len() as u64);
                lanes.iter().for_each(|lane| out.put_varint((*lane).into()));
            }
        }
        if !tables.words.is_empty() {
            tables.words.encode(out);
            mark |= HAS_WORDS;
        }
        ends.iter().fold(0, |start, end| (out.put_varint((end - start).into()), *end).1);
        let length = (out.len() - start - 4) as u32 | mark;
        out[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let length = u32::from_le_bytes(reader.array()?);
        let reader = &mut Reader::new(reader.take((length & LENGTH) as usize)?);
        let (page, previous, bodies) = (reader.varint()?, Digest::decode(reader)?, Vec::decode(reader)?);
        let (leaves, peaks, finished) = (Vec::decode(reader)?, Vec::decode(reader)?, Vec::decode(reader)?);
        let (mut tables, mut lanes, mut ends) =
            (Tables { leaves, peaks, finished, ..Tables::default() }, Vec::new(), Vec::<u32>::new());
        if length & FORMAT_2 != 0 {
            (tables.items, tables.era, tables.base) =
                (Vec::decode(reader)?, reader.varint()?, reader.varint()?);
            for _ in 0..reader.length()?.min(MAX_SYMBOLS) {
                lanes
                    .push((0..reader.length()?).map(|_| reader.varint32()).collect::<Result<Vec<u32>, _>>()?);
            }
        }
        if length & HAS_WORDS != 0 {
            tables.words = Vec::decode(reader)?;
        }
        while !reader.is_empty() {
            let end = reader.varint32()?.checked_add(ends.last().copied().unwrap_or(0));
            ends.push(
                end.filter(|_| ends.len() <= 3 * MAX_SYMBOLS).ok_or(Malformed("a page file is too large"))?,
            );
        }
        let header = PageHeader { page, previous, bodies, tables };
        let listed = header.market_entries()
            + 2 * lanes.iter().map(Vec::len).sum::<usize>()
            + usize::from(has_notices(&lanes));
        let fits = if header.format() == Format::One { ends.len() >= listed } else { ends.len() == listed };
        fits.then_some(Self { header, lanes, ends }).ok_or(Malformed("a page file has the wrong entries"))
    }
}
