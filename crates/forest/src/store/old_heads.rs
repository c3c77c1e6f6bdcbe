//! *Old heads* are the fingerprints of the last heads of deleted pages, in one file for each pack of pages.
//!
//! A gap can open in the archive long after the members have deleted the head before it. The archive still has that head, but
//! its word and a retired key's signature must not make a result. By the fingerprint a member knows the head for its own, and
//! can [vouch](View::vouches) for it. They never expire.
//!
//! Release 0.5.0 kept none. So a member [learns](View::learn_old_heads) those from the archive, while hashes still link them to its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use rangemap::RangeSet;
use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::{Details, Digest, Epoch, Feed, Head, Lineage, Tag};

use super::pack::PACK_PAGES;
use super::{Archive, Kind, blocks};
use crate::{ForestError, PAGE_EPOCHS, View};

const SUFFIX: &str = ".heads";
/// How many packs are read at one time, so that a long backlog does not hold up new pages.
const PACKS_AT_ONCE: usize = 2;

/// The stored files by their first pages, each with its digest once it has been read.
pub(super) type OldHeads = BTreeMap<u64, Option<Digest>>;

/// Whoever stores old heads holds this.
#[derive(Default)]
pub(super) struct Noted {
    /// The pages that this run has dealt with.
    pages: RangeSet<u64>,
    /// How many changes of history the folder had had then.
    cuts: usize,
}

fn name(first_page: u64) -> String {
    format!("{first_page:012}{SUFFIX}")
}

/// The first page of the file of this name, if it is one of these.
pub(super) fn page_of(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

fn first_of_pack(page: u64) -> u64 {
    page - page % PACK_PAGES
}

/// It covers the head's stint, so one from a history that was given up matches nothing in the present one.
fn fingerprint(feed: &Feed, head: &Head, lineage: Lineage<'_>) -> Option<[u8; 32]> {
    Some(lineage.stint_at(head.epoch)?.stamped(&head.digest(feed)).0)
}

impl View {
    /// Whether it holds this very head, or has kept its fingerprint.
    pub(super) fn knows(&self, head: &Head) -> bool {
        let is_noted = |print| {
            let stored = self.archive.export_old_heads(first_of_pack(head.epoch.0 / PAGE_EPOCHS));
            stored.as_chunks().0.contains(&print)
        };
        fingerprint(self.feed(), head, self.lineage()).is_some_and(|print| {
            self.epoch(head.epoch).map_or_else(|_| is_noted(print), |held| held.head.head == *head)
        })
    }

    /// The pages of the newest pack before page `end` for which it lacks fingerprints and has a head that may lead to them.
    pub fn pages_without_old_heads(&self, end: u64) -> Option<Range<u64>> {
        let count = |first| self.archive.export_old_heads(first).as_chunks::<32>().0.len() as u64;
        let may_learn = |first: &u64| {
            let (own, next) = (count(*first), first + PACK_PAGES);
            own < PACK_PAGES && (own > 0 || next >= self.archive.oldest(Kind::Trades) || count(next) > 0)
        };
        let first = (0..end.div_ceil(PACK_PAGES)).rev().map(|pack| pack * PACK_PAGES).find(may_learn)?;
        Some(first..end.min(first + PACK_PAGES))
    }

    /// Stores the fingerprints of the pages before `end` among another node's untrusted [`heads`](Archive::export_heads), where hashes
    /// link them to a head that it knows. Returns how many pages those are.
    pub fn learn_old_heads(&self, heads: &[u8], end: u64) -> Result<u64, ForestError> {
        let (reader, mut all) = (&mut Reader::new(heads), Vec::new());
        while !reader.is_empty() {
            all.push((Head::decode(reader)?, Details::decode(reader)?));
        }
        let (mut expected, mut prints) = (None, BTreeMap::<u64, BTreeSet<_>>::new());
        for (head, details) in all.iter().rev().filter(|(head, _)| head.epoch < self.end()) {
            let (page, ends_page) =
                (head.epoch.0 / PAGE_EPOCHS, head.epoch.next().0.is_multiple_of(PAGE_EPOCHS));
            let is_own = expected == Some(head.digest(self.feed())) || ends_page && self.knows(head);
            expected = (is_own && details.digest() == head.details).then_some(details.previous);
            if is_own && ends_page && page < end {
                prints.entry(first_of_pack(page)).or_default().extend(fingerprint(
                    self.feed(),
                    head,
                    self.lineage(),
                ));
            }
        }
        for (first, prints) in &prints {
            self.archive.merge_old_heads(*first, &Vec::from_iter(prints.iter().flatten().copied()))?;
        }
        Ok(prints.values().map(|prints| prints.len() as u64).sum())
    }
}

impl Archive {
    /// The head and the details of each epoch in those of `pages` whose trades it holds.
    pub fn export_heads(&self, pages: Range<u64>) -> Vec<u8> {
        let mut out = Vec::new();
        for file in pages.filter_map(|page| self.open_trades_file(page).ok()) {
            for (head, details) in (0..PAGE_EPOCHS).filter_map(|epoch| file.front(epoch).ok()) {
                head.encode(&mut out);
                details.encode(&mut out);
            }
        }
        out
    }

    /// Stores the last heads of the pages that are about to be deleted, with the rest of their packs. Says whether that is
    /// done, or needs another call.
    pub(super) fn note_old_heads(&self) -> bool {
        let noted = &mut *self.noted.lock();
        let (end, stints, files) = {
            let shelf = self.shelf.lock();
            let end = shelf.undeleted(Kind::Trades);
            let Some(stints) = shelf.stints.clone().filter(|_| shelf.is_bound() && end > 0) else {
                return true;
            };
            if noted.cuts != shelf.cuts.len() {
                *noted = Noted { pages: RangeSet::new(), cuts: shelf.cuts.len() };
            }
            (end, stints, shelf.files(0))
        };
        let (lineage, done) = (Lineage { stints: &stints, end: Epoch::MAX }, noted.pages.clone());
        let files = files.filter(|id| id.kind == Kind::Trades && !done.contains(&id.page) && self.has(*id));
        let mut pages = files.map(|id| id.page).peekable();
        for _ in 0..PACKS_AT_ONCE {
            let Some(first) = pages.peek().filter(|page| **page < end).map(|page| first_of_pack(*page))
            else {
                return true;
            };
            let mut prints = Vec::new();
            while let Some(page) = pages.next_if(|page| *page < first + PACK_PAGES) {
                let head = self.open_trades_file(page).ok().and_then(|file| file.last_head().ok());
                prints.extend(head.and_then(|head| fingerprint(self.feed(), &head, lineage)));
                noted.pages.insert(page..page + 1);
            }
            // Deleting must go on, since it is what mends a full disk. The other members have them too.
            if let Err(error) = self.add_old_heads(first, prints.as_flattened()) {
                tracing::warn!(page = first, %error, "cannot keep the heads of pages that expire");
            }
        }
        pages.next().is_none_or(|page| page >= end)
    }

    /// The digest of each file of old heads, by its first page.
    pub fn old_heads(&self) -> BTreeMap<u64, Digest> {
        let files = self.shelf.lock().old_heads.clone();
        let digest = |first| {
            let _alone = self.noted.lock();
            self.note_contents(first, &self.export_old_heads(first))
        };
        files.into_iter().map(|(first, known)| (first, known.unwrap_or_else(|| digest(first)))).collect()
    }

    /// The contents of one, which are none if it is absent or damaged.
    pub fn export_old_heads(&self, first_page: u64) -> Vec<u8> {
        self.read_whole(&name(first_page), Ok).ok().flatten().unwrap_or_default()
    }

    /// Adds the contents of another member's file to its own, durably.
    pub fn merge_old_heads(&self, first_page: u64, contents: &[u8]) -> io::Result<()> {
        let _alone = self.noted.lock();
        self.add_old_heads(first_page, contents)
    }

    fn add_old_heads(&self, first_page: u64, more: &[u8]) -> io::Result<()> {
        let stored = self.read_whole(&name(first_page), Ok)?.unwrap_or_default();
        let all = BTreeSet::from_iter([&stored[..], more].into_iter().flat_map(|it| it.as_chunks::<32>().0));
        let contents = Vec::from_iter(all.into_iter().flatten().copied());
        if contents != stored {
            self.write_whole(&name(first_page), blocks::whole(&contents))?;
        }
        self.note_contents(first_page, &contents);
        Ok(())
    }

    fn note_contents(&self, first_page: u64, contents: &[u8]) -> Digest {
        let digest = Digest::of(Tag::Body, contents);
        self.shelf.lock().old_heads.insert(first_page, Some(digest));
        digest
    }
}
