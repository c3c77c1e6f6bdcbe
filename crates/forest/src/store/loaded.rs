//! The pages that proofs have read, within a limit on memory.
//!
//! Every window ends at the present, so a newer page is in more of them. The oldest go first, and the rest stay warm
//! however far the demand passes the limit. Below it, those go that no window reaches any longer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// The limit unless a relay raises it: the sums of five minutes of a thousand symbols, and the trades of some.
pub const LOADED_BYTES: usize = 384 << 20;

/// A page is forgotten once the feed has finished this many while nobody read it: about a minute.
const MAX_IDLE_PAGES: u32 = 20;

/// A page that grows as more of it is read.
pub(super) trait Growing: Send + Sync + 'static {
    fn memory_bytes(&self) -> usize;
}

pub(super) struct LoadedPages<Page> {
    pages: RwLock<FxHashMap<u64, Kept<Page>>>,
    /// At least what they take.
    bytes: AtomicUsize,
    limit: AtomicUsize,
}

struct Kept<Page> {
    page: Arc<Page>,
    /// The pages that the feed has finished since it was last read.
    idle: AtomicU32,
}

impl<Page: Growing> LoadedPages<Page> {
    pub fn new() -> Self {
        Self { pages: RwLock::default(), bytes: 0.into(), limit: LOADED_BYTES.into() }
    }

    pub fn set_limit(&self, bytes: usize) {
        self.limit.store(bytes, Relaxed);
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<Arc<Page>> {
        self.pages.read().get(&number).map(|Kept { page, idle }| {
            idle.store(0, Relaxed);
            page.clone()
        })
    }

    /// Returns the one that is kept, which another thread may have loaded first.
    pub fn insert(&self, number: u64, page: Page) -> Arc<Page> {
        self.count(page.memory_bytes());
        self.pages.write().entry(number).or_insert(Kept { page: Arc::new(page), idle: 0.into() }).page.clone()
    }

    /// Call it for each page that the feed finishes.
    pub fn age(&self) {
        let is_idle = |_: &u64, kept: &mut Kept<Page>| kept.idle.fetch_add(1, Relaxed) >= MAX_IDLE_PAGES;
        let mut pages = self.pages.write();
        let _forgotten = Vec::from_iter(pages.extract_if(is_idle));
        // They are freed without the lock.
        drop(pages);
    }

    pub fn retain(&self, keeps: impl Fn(u64) -> bool) {
        self.pages.write().retain(|number, _| keeps(*number));
    }

    pub fn remove(&self, number: u64) {
        self.pages.write().remove(&number);
    }

    /// Notes that a page has grown. Past the limit, the oldest make room for a quarter of it.
    pub fn count(&self, bytes: usize) {
        let limit = self.limit.load(Relaxed);
        if self.bytes.fetch_add(bytes, Relaxed) <= limit {
            return;
        }
        let mut pages = self.pages.write();
        let mut sizes =
            Vec::from_iter(pages.iter().map(|(number, kept)| (*number, kept.page.memory_bytes())));
        sizes.sort_unstable();
        let (mut left, mut forgotten) = (sizes.iter().map(|(_, bytes)| bytes).sum::<usize>(), Vec::new());
        for (number, bytes) in sizes {
            if left > limit / 4 * 3 {
                left -= bytes;
                forgotten.extend(pages.remove(&number));
            }
        }
        self.bytes.store(left, Relaxed);
        drop(pages);
        if !forgotten.is_empty() {
            // Freeing them takes longer than a live result should wait.
            _ = std::thread::Builder::new().spawn(|| drop(forgotten));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Growing for usize {
        fn memory_bytes(&self) -> usize {
            *self
        }
    }

    #[test]
    fn the_newest_pages_stay_while_windows_ask_for_several_times_the_limit() {
        let (loaded, mut loads) = (LoadedPages::new(), [0; 100]);
        loaded.set_limit(400);
        for number in (0..100).cycle().take(1000) {
            if loaded.get(number).is_none() {
                loaded.insert(number, 10);
                loads[number as usize] += 1;
            }
            assert!(loaded.pages.read().len() <= 42);
        }
        assert_eq!((loads[0], &loads[70..]), (10, &[1; 30][..]));
    }

    #[test]
    fn a_page_is_forgotten_once_it_has_been_idle_for_long() {
        let loaded = LoadedPages::new();
        (0..2).for_each(|number| _ = loaded.insert(number, 10));
        for _ in 0..=MAX_IDLE_PAGES {
            assert_eq!((loaded.pages.read().len(), loaded.get(1).is_some()), (2, true));
            loaded.age();
        }
        assert_eq!([0, 1].map(|number| loaded.get(number).is_some()), [false, true]);
    }
}
