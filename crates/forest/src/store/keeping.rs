//! What a member or a witness keeps beyond its retention for others: the files that the feed's archive lacks, and what other members
//! keep. Like the files that an outage spares, they go when there is no room.

use std::{fs, io};

use rangemap::RangeSet;
use tickproof_core::Feed;
use tickproof_core::codec::{Malformed, Put, Reader};

use super::lineage::LINEAGE;
use super::uncounted::Uncounted;
use super::{Archive, FileId, Kind, Location, Retention, blocks};

/// It holds the address of the feed's archive, while that is awaited.
const AWAITED: &str = "awaited";
/// The same, at a member that knows of the archive only from others.
const INHERITED: &str = "inherited";
/// It holds the page from which the feed's archive is [behind](Archive::archive_behind_from).
const BEHIND: &str = "behind";
/// That page is stored rounded down to a multiple of this, so that the file is seldom written.
const BEHIND_STEP: u64 = 16;
const KINDS: [Kind; 2] = [Kind::Page, Kind::Trades];

/// For each kind, the first page that the feed's archive has yet to get.
#[derive(Default)]
pub(super) struct Awaited {
    /// As it has told this node, and its address.
    own: Option<([u64; 2], String)>,
    /// As it has told other members.
    others: Option<[u64; 2]>,
    /// Until it calls this node: the last word of other members, which outlasts them, and the archive's address.
    inherited: Option<([u64; 2], String)>,
    /// That address, as the folder records it.
    recorded: Option<String>,
    /// Whether the forest has ended no page since it jumped. The files that it lacks then need not be a gap: a recovery
    /// fetches them, and signs nothing before it has.
    has_jumped: bool,
    /// Whether the archive has said what it lacks since the folder was opened. Until then that is judged by the files.
    is_told: bool,
    /// See [`Archive::archive_behind_from`].
    behind: Option<u64>,
    /// At a witness: the latest such page that a member has given.
    wanted: Option<u64>,
}

impl Awaited {
    pub fn first(&self, kind: Kind) -> u64 {
        let held = self.own.iter().chain(&self.inherited).map(|(firsts, _)| firsts);
        held.chain(&self.others)
            .map(|firsts| firsts[kind as usize])
            .chain(self.wanted)
            .min()
            .unwrap_or(u64::MAX)
    }
}

impl Archive {
    /// Until the feed's archive calls again, it is taken to lack all that is here.
    pub(super) fn load_awaited(&self) {
        let address = |name| {
            self.read_whole(name, |bytes| Ok(String::from_utf8_lossy(&bytes).into_owned())).ok().flatten()
        };
        if self.location.dir.join(AWAITED).exists() {
            let (firsts, address) = (self.first_held(), address(AWAITED));
            let behind = self.read_whole(BEHIND, |bytes| Ok(Reader::new(&bytes).varint().ok()));
            self.shelf.lock().awaited.own = Some((firsts, address.clone().unwrap_or_default()));
            self.shelf.lock().awaited.behind = behind.ok().flatten().flatten();
            *self.awaited_address.lock() = address;
        }
        if let Some(address) = address(INHERITED) {
            let (firsts, awaited) = (self.first_held(), &mut self.shelf.lock().awaited);
            (awaited.inherited, awaited.recorded) = (Some((firsts, address.clone())), Some(address));
        }
    }

    /// Call it before a jump, and after a page has ended.
    pub(crate) fn note_jump(&self, has_jumped: bool) {
        let shelf = &mut *self.shelf.lock();
        let Awaited { own, inherited, is_told, .. } = &mut shelf.awaited;
        // An earlier run may have made this jump too, and have left only the newest of the files that it was fetching.
        for (firsts, _) in own.iter_mut().chain(inherited).filter(|_| has_jumped && !*is_told) {
            *firsts = earliest(*firsts, [shelf.pages; 2]);
        }
        shelf.awaited.has_jumped = has_jumped;
    }

    /// Whether its forest has ended no page since it jumped.
    pub fn has_jumped(&self) -> bool {
        self.shelf.lock().awaited.has_jumped
    }

    fn first_held(&self) -> [u64; 2] {
        KINDS.map(|kind| self.files().find(|id| id.kind == kind).map_or(u64::MAX, |id| id.page))
    }

    /// Takes the feed's archive at `address` to lack all that is here, unless it has said otherwise. The next
    /// [`stop_keeping_for`](Self::stop_keeping_for) records that.
    pub fn presume_lacked_by(&self, address: &str) {
        let firsts = self.first_held();
        let shelf = &mut *self.shelf.lock();
        let Awaited { own, inherited, .. } = &mut shelf.awaited;
        if own.is_none() && inherited.as_ref().is_none_or(|(_, known)| known != address) {
            *inherited = Some((firsts.map(|first| first.min(shelf.pages)), address.into()));
        }
    }

    /// Records the same in a folder that no forest has open, if release 0.4.0 or an earlier one has written it. Those never
    /// recorded whether the archive had called.
    pub fn presume_after_upgrade(location: Location, feed: Feed, address: &str) -> io::Result<()> {
        if !location.dir.is_dir() || location.dir.join(LINEAGE).exists() {
            return Ok(());
        }
        let archive = Self::open(location, feed, Retention::FOR_EVER)?;
        if archive.files().next().is_some() {
            archive.presume_lacked_by(address);
        }
        archive.stop_keeping_for(|_| false)
    }

    /// Lets none of these files expire, since the feed's archive at `address` lacks them. Blocks.
    pub fn keep_for(&self, address: &str, lacked: &RangeSet<FileId>) -> io::Result<()> {
        let stored = &mut *self.awaited_address.lock();
        let [was_behind, behind] = {
            let shelf = &mut *self.shelf.lock();
            let absent = shelf.lacking(shelf.pages.saturating_sub(1));
            let first = |kind: Kind| {
                let kept = kind.run(shelf.oldest(kind)..u64::MAX);
                let mut runs = lacked.overlapping(&kept).map(|run| run.start.max(kept.start)..run.end);
                let first =
                    runs.find_map(|run| absent.gaps(&run).next()).map_or(u64::MAX, |run| run.start.page);
                let most = if shelf.awaited.has_jumped { shelf.awaited.first(kind) } else { u64::MAX };
                first.min(most).max(shelf.edge(kind, shelf.pages))
            };
            // Files that this node lacks count too, since others may have them. The archive lists none that are gone.
            let since = Kind::Trades.run(shelf.awaited.behind.unwrap_or(shelf.pages)..u64::MAX);
            let next = lacked.overlapping(&since).next().map(|run| run.start.max(since.start).page);
            let behind = next.unwrap_or(u64::MAX).min(shelf.pages);
            shelf.awaited.own = Some((KINDS.map(first), address.into()));
            shelf.awaited.is_told = true;
            [shelf.awaited.behind.replace(behind), Some(behind)]
                .map(|it| it.map(|page| page - page % BEHIND_STEP))
        };
        if stored.as_deref() != Some(address) {
            self.write_whole(AWAITED, blocks::whole(address.as_bytes()))?;
            *stored = Some(address.into());
        }
        if let Some(page) = behind.filter(|_| behind != was_behind) {
            let mut bytes = Vec::new();
            bytes.put_varint(page);
            self.write_whole(BEHIND, blocks::whole(&bytes))?;
        }
        Ok(())
    }

    /// The first page whose trades the feed's archive has yet to get, of those that have ended since it was first awaited.
    pub fn archive_behind_from(&self) -> Option<u64> {
        self.shelf.lock().awaited.behind
    }

    /// Keeps and wants the files from a member's [such page](Self::archive_behind_from) on, as a witness does. A member that
    /// was away has only an earlier page, so the latest counts.
    pub fn want_from(&self, page: Option<u64>) {
        let shelf = &mut *self.shelf.lock();
        let oldest = KINDS.map(|kind| shelf.oldest(kind));
        shelf.awaited.wanted = shelf.awaited.wanted.max(page);
        shelf.losses += u64::from(KINDS.into_iter().any(|kind| shelf.oldest(kind) < oldest[kind as usize]));
    }

    /// The address of the feed's archive, if files are kept for it.
    pub fn awaited_archive(&self) -> Option<String> {
        let awaited = &self.shelf.lock().awaited;
        awaited.own.as_ref().or(awaited.inherited.as_ref()).map(|(_, address)| address.clone())
    }

    /// Keeps no more files for an archive whose address `is_removed`, and records any other that members have told of. Blocks.
    pub fn stop_keeping_for(&self, is_removed: impl FnOnce(&str) -> bool) -> io::Result<()> {
        let stored = &mut *self.awaited_address.lock();
        let inherited = || self.shelf.lock().awaited.inherited.clone().map(|(_, address)| address);
        if stored.clone().or_else(inherited).is_some_and(|address| is_removed(&address)) {
            {
                let awaited = &mut self.shelf.lock().awaited;
                (awaited.own, awaited.inherited, awaited.behind, awaited.wanted) = Default::default();
            }
            if stored.take().is_some() {
                fs::remove_file(self.location.dir.join(AWAITED))?;
            }
        }
        let due = inherited();
        if due != self.shelf.lock().awaited.recorded {
            match &due {
                Some(address) => self.write_whole(INHERITED, blocks::whole(address.as_bytes()))?,
                None => fs::remove_file(self.location.dir.join(INHERITED))?,
            }
            self.shelf.lock().awaited.recorded = due;
        }
        Ok(())
    }

    /// Why it keeps more than its retention, for another member's [`keep_as`](Self::keep_as).
    pub fn keeping(&self) -> Vec<u8> {
        let (shelf, mut out) = (self.shelf.lock(), Vec::new());
        let word = shelf.awaited.own.as_ref().or(shelf.awaited.inherited.as_ref());
        for kind in KINDS {
            let first = word.map_or(u64::MAX, |(firsts, _)| firsts[kind as usize]);
            out.put_varint(first.max(shelf.edge(kind, shelf.pages)));
        }
        let address = word.map_or("", |(_, address)| address);
        out.put_varint(shelf.awaited.own.is_some().into());
        out.put_varint(address.len() as u64);
        out.extend(address.as_bytes());
        out.put_varint(shelf.pages);
        out.extend(shelf.uncounted.stored(u64::MAX));
        out
    }

    /// Keeps and wants what other members do.
    pub fn keep_as<'a>(&self, others: impl IntoIterator<Item = &'a [u8]>) -> Result<(), Malformed> {
        let (shelf, mut firsts) = (&mut *self.shelf.lock(), [u64::MAX; 2]);
        let oldest = KINDS.map(|kind| shelf.oldest(kind));
        let (mut direct, mut passed_on) = (Vec::new(), Vec::from_iter(shelf.awaited.inherited.clone()));
        for reader in &mut Vec::from_iter(others.into_iter().map(Reader::new)) {
            let (said, is_direct, length) =
                ([reader.varint()?, reader.varint()?], reader.varint()? == 1, reader.length()?);
            let address = String::from_utf8_lossy(reader.take(length)?).into_owned();
            if is_direct {
                firsts = earliest(firsts, said);
            }
            if !address.is_empty() {
                if is_direct { &mut direct } else { &mut passed_on }.push((said, address));
            }
            let pages = reader.varint()?.min(shelf.pages);
            shelf.uncounted.merge(Uncounted::read(reader.rest())?, pages);
        }
        // The word of a member that the archive has called replaces all that was passed on, so no stale one circulates.
        let words = if direct.is_empty() { passed_on } else { direct };
        let word = words.into_iter().reduce(|(a, address), (b, _)| (earliest(a, b), address));
        shelf.awaited.inherited = word.filter(|_| shelf.awaited.own.is_none());
        shelf.awaited.others = Some(firsts);
        shelf.losses += u64::from(KINDS.into_iter().any(|kind| shelf.oldest(kind) < oldest[kind as usize]));
        Ok(())
    }
}

fn earliest(a: [u64; 2], b: [u64; 2]) -> [u64; 2] {
    [a[0].min(b[0]), a[1].min(b[1])]
}
