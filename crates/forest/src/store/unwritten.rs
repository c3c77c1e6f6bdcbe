//! The finished files that the disk has not taken. They wait in memory, where others can still fetch them.
//!
//! Past a limit, a witness [follows no further](Archive::is_clogged), and any other relay gives up the newest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Archive, FileId, Kind, MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES};

/// By page and kind.
#[derive(Default)]
pub(super) struct Unwritten(BTreeMap<(u64, Kind), Arc<Vec<u8>>>);

impl Unwritten {
    pub fn insert(&mut self, id: FileId, contents: Vec<u8>) {
        self.0.insert((id.page, id.kind), contents.into());
    }

    pub fn retain(&mut self, is_wanted: impl Fn(FileId) -> bool) {
        self.0.retain(|&(page, kind), _| is_wanted(FileId { kind, page }));
    }

    pub fn oldest(&self) -> Option<(FileId, Arc<Vec<u8>>)> {
        self.0.first_key_value().map(|(&(page, kind), contents)| (FileId { kind, page }, contents.clone()))
    }

    fn is_over_limit(&self) -> bool {
        self.0.len() > MAX_UNSYNCED_FILES
            || self.0.values().map(|it| it.len()).sum::<usize>() > MAX_UNSYNCED_BYTES
    }

    /// Gives up the newest files before page `end` until the rest are within the limits. Those are then missing.
    pub fn trim(&mut self, end: u64) {
        while self.is_over_limit()
            && let Some(&key) = self.0.keys().rfind(|(page, _)| *page < end)
        {
            self.0.remove(&key);
        }
    }
}

impl Archive {
    /// The contents of a file that waits to be written again.
    pub fn unwritten(&self, id: FileId) -> Option<Arc<Vec<u8>>> {
        self.unwritten.lock().0.get(&(id.page, id.kind)).cloned()
    }

    /// Whether it is a witness's, and so many do that its forest must wait.
    pub fn is_clogged(&self) -> bool {
        let is_bound = self.shelf.lock().is_bound();
        is_bound && self.unwritten.lock().is_over_limit()
    }

    /// Whether any file of these pages waits.
    pub fn has_unwritten(&self, pages: Range<u64>) -> bool {
        self.unwritten.lock().0.keys().any(|(page, _)| pages.contains(page))
    }
}

#[test]
fn beyond_its_limit_it_keeps_the_oldest_pages_and_those_that_views_still_hold() {
    let (mut unwritten, most) = (Unwritten::default(), MAX_UNSYNCED_FILES as u64);
    for page in 0..most + 10 {
        unwritten.insert(FileId { kind: Kind::Trades, page }, Vec::new());
        unwritten.trim(page.saturating_sub(1));
    }
    assert!(unwritten.0.keys().map(|(page, _)| *page).eq((0..most - 2).chain([most + 8, most + 9])));
}
