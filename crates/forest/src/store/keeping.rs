//! What a member keeps beyond its retention for others: the files that the feed's archive lacks, and what other members
//! keep. Like the files that an outage spares, they go when there is no room.

use std::{fs, io};

use rangemap::RangeSet;
use tickproof_core::codec::{Malformed, Put, Reader};

use super::uncounted::Uncounted;
use super::{Archive, FileId, Kind, blocks};

/// It holds the address of the feed's archive, while that is awaited.
const AWAITED: &str = "awaited";
const KINDS: [Kind; 2] = [Kind::Page, Kind::Trades];

/// For each kind, the first page that the feed's archive has yet to get.
#[derive(Default)]
pub(super) struct Awaited {
    /// As it has told this node.
    own: Option<[u64; 2]>,
    /// As it has told other members.
    others: Option<[u64; 2]>,
}

impl Awaited {
    pub fn first(&self, kind: Kind) -> u64 {
        self.own.iter().chain(&self.others).map(|firsts| firsts[kind as usize]).min().unwrap_or(u64::MAX)
    }
}

impl Archive {
    /// Until the feed's archive calls again, it is taken to lack all that is here.
    pub(super) fn load_awaited(&self) {
        if self.location.dir.join(AWAITED).exists() {
            let first = |kind| self.files().find(|id| id.kind == kind).map_or(u64::MAX, |id| id.page);
            let firsts = KINDS.map(first);
            self.shelf.lock().awaited.own = Some(firsts);
            let address = self.read_whole(AWAITED, |bytes| Ok(String::from_utf8_lossy(&bytes).into_owned()));
            *self.awaited_address.lock() = address.ok().flatten();
        }
    }

    /// Lets none of these files expire, since the feed's archive at `address` lacks them. Blocks.
    pub fn keep_for(&self, address: &str, lacked: &RangeSet<FileId>) -> io::Result<()> {
        let stored = &mut *self.awaited_address.lock();
        {
            let shelf = &mut *self.shelf.lock();
            let absent = shelf.lacking(shelf.pages.saturating_sub(1));
            let first = |kind: Kind| {
                let kept = kind.run(shelf.oldest(kind)..u64::MAX);
                let mut runs = lacked.overlapping(&kept).map(|run| run.start.max(kept.start)..run.end);
                let first =
                    runs.find_map(|run| absent.gaps(&run).next()).map_or(u64::MAX, |run| run.start.page);
                first.max(shelf.edge(kind, shelf.pages))
            };
            shelf.awaited.own = Some(KINDS.map(first));
        }
        if stored.as_deref() != Some(address) {
            self.write_whole(AWAITED, blocks::whole(address.as_bytes()))?;
            *stored = Some(address.into());
        }
        Ok(())
    }

    /// Keeps no more files for an archive whose address `is_removed`. Blocks.
    pub fn stop_keeping_for(&self, is_removed: impl FnOnce(&str) -> bool) -> io::Result<()> {
        let stored = &mut *self.awaited_address.lock();
        if stored.take_if(|address| is_removed(address)).is_some() {
            self.shelf.lock().awaited.own = None;
            fs::remove_file(self.location.dir.join(AWAITED))?;
        }
        Ok(())
    }

    /// Why it keeps more than its retention, for another member's [`keep_as`](Self::keep_as).
    pub fn keeping(&self) -> Vec<u8> {
        let (shelf, mut out) = (self.shelf.lock(), Vec::new());
        for kind in KINDS {
            let first = shelf.awaited.own.map_or(u64::MAX, |firsts| firsts[kind as usize]);
            out.put_varint(first.max(shelf.edge(kind, shelf.pages)));
        }
        out.put_varint(shelf.pages);
        out.extend(shelf.uncounted.stored(u64::MAX));
        out
    }

    /// Keeps and wants what other members do.
    pub fn keep_as<'a>(&self, others: impl IntoIterator<Item = &'a [u8]>) -> Result<(), Malformed> {
        let (shelf, mut firsts) = (&mut *self.shelf.lock(), [u64::MAX; 2]);
        let oldest = KINDS.map(|kind| shelf.oldest(kind));
        for reader in &mut Vec::from_iter(others.into_iter().map(Reader::new)) {
            firsts = [firsts[0].min(reader.varint()?), firsts[1].min(reader.varint()?)];
            let pages = reader.varint()?.min(shelf.pages);
            shelf.uncounted.merge(Uncounted::read(reader.rest())?, pages);
        }
        shelf.awaited.others = Some(firsts);
        shelf.losses += u64::from(KINDS.into_iter().any(|kind| shelf.oldest(kind) < oldest[kind as usize]));
        Ok(())
    }
}
