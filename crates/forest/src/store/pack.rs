//! Many history files of one kind in one file on disk, so that inodes, syncs and the time to start do not grow with
//! every page.
//!
//! A pack starts with a table: for each of its pages, the offset and length of that page's file, or zeros. Only the
//! run that made a pack adds to it, so another run's unsynced bytes are never built on, and copies may be hard links.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::{fmt, io};

use tickproof_core::Feed;

use super::blocks::Blocks;
use super::{FileId, Kind};

/// The pages of one pack: nearly an hour of 100 ms epochs.
pub(super) const PACK_PAGES: u64 = 1024;
const SLOT_BYTES: u64 = 16;
pub(super) const TABLE_BYTES: u64 = PACK_PAGES * SLOT_BYTES;

/// It prints as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PackId {
    pub kind: Kind,
    pub first_page: u64,
    /// Of two packs that hold a page, the later counts.
    pub number: u32,
}

impl PackId {
    /// The first pack that could hold `id`.
    pub fn first_for(id: FileId) -> Self {
        Self { kind: id.kind, first_page: id.page - id.page % PACK_PAGES, number: 0 }
    }

    pub fn from_name(name: &str) -> Option<Self> {
        let (first, number) = name.strip_suffix(".pack")?.split_once('-')?;
        let id = Self { number: number.parse().ok()?, ..Self::first_for(FileId::from_name(first)?) };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}.pack", FileId { kind: self.kind, page: self.first_page }, self.number)
    }
}

fn range(slot: &[u8; SLOT_BYTES as usize]) -> Range<u64> {
    let slot = u128::from_le_bytes(*slot);
    slot as u64..(slot as u64).saturating_add((slot >> 64) as u64)
}

fn slot_offset(page: u64) -> u64 {
    page % PACK_PAGES * SLOT_BYTES
}

/// The length of each file that lies wholly within the pack, by its page's place in the table.
pub(super) fn read_table(path: &Path) -> io::Result<Vec<(u64, u64)>> {
    let (file, mut table) = (File::open(path)?, vec![0; TABLE_BYTES as usize]);
    let length = file.metadata()?.len();
    match file.read_exact_at(&mut table, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(Vec::new()),
        read => read?,
    }
    let ranges = (0..).zip(table.as_chunks().0.iter().map(range));
    let whole = ranges.filter(|(_, range)| !range.is_empty() && range.end <= length);
    Ok(whole.map(|(place, range)| (place, range.end - range.start)).collect())
}

/// The contents of each trades file in the pack at `path`, oldest first, unless its name is not that of a pack of trades.
/// Release 0.1.0 stored each such file by itself, and that will do too.
pub fn trades_in(
    path: &Path,
    feed: Feed,
) -> Option<io::Result<impl Iterator<Item = (FileId, io::Result<Vec<u8>>)>>> {
    let (name, path) = (path.file_name()?.to_str()?, path.to_owned());
    let pack = PackId::from_name(name);
    let first =
        pack.map(|it| FileId { kind: it.kind, page: it.first_page }).or_else(|| FileId::from_name(name));
    let first = first.filter(|id| id.kind == Kind::Trades)?;
    let table = if pack.is_some() { read_table(&path) } else { Ok(vec![(0, 0)]) };
    let read = move |id: FileId| {
        let file = File::open(&path)?;
        let range = if pack.is_some() { find(&file, id.page)? } else { 0..file.metadata()?.len() };
        Blocks::open(file, range, &id.to_string(), &feed).and_then(|blocks| blocks.read(0..blocks.len()))
    };
    let ids = table
        .map(|table| table.into_iter().map(move |(place, _)| FileId { page: first.page + place, ..first }));
    Some(ids.map(|ids| ids.map(move |id| (id, read(id)))))
}

/// Where a page's file lies.
pub(super) fn find(pack: &File, page: u64) -> io::Result<Range<u64>> {
    let mut slot = [0; SLOT_BYTES as usize];
    pack.read_exact_at(&mut slot, slot_offset(page)).map(|()| range(&slot))
}

/// Says where a page's file lies.
pub(super) fn enter(pack: &File, page: u64, range: Range<u64>) -> io::Result<()> {
    let slot = u128::from(range.end - range.start) << 64 | u128::from(range.start);
    pack.write_all_at(&slot.to_le_bytes(), slot_offset(page))
}

/// Takes out these pages' files, and returns their size.
///
/// The table has no checksum, so a range is freed only if `is_file` finds the page's file to lie just there. The room of
/// any other comes back with the whole pack's.
pub(super) fn release(
    path: &Path,
    pages: &[u64],
    is_file: impl Fn(File, u64, Range<u64>) -> bool,
) -> io::Result<u64> {
    let (pack, mut bytes) = (File::options().read(true).write(true).open(path)?, 0);
    // Another folder may keep them for longer.
    let is_own = pack.metadata()?.nlink() == 1;
    for page in pages {
        let range = find(&pack, *page)?;
        if is_file(pack.try_clone()?, *page, range.clone()) {
            bytes += range.end - range.start;
            if is_own {
                free(&pack, range);
            }
        }
    }
    // Last, since on some file systems any write needs room.
    pages.iter().filter(|_| is_own).try_for_each(|page| enter(&pack, *page, 0..0)).map(|()| bytes)
}

/// Gives back the room of `range`. Where that is not supported, it comes back with the whole pack's.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(super) fn free(pack: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags as Flags, fallocate};
        fallocate(pack, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, range.start, range.end - range.start).ok();
    }
}
