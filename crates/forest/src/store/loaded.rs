//! The pages that proofs have read, within a limit on memory.
//!
//! Every window ends at the present, so a newer page is in more of them. The oldest go first, and the rest stay warm
//! however far the demand passes the limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// The limit unless a relay raises it: the sums of five minutes of a thousand symbols, and the trades of some.
pub const LOADED_BYTES: usize = 384 << 20;

/// A page that grows as more of it is read.
pub(super) trait Growing: Send + Sync + 'static {
    fn memory_bytes(&self) -> usize;
}

pub(super) struct LoadedPages<Page> {
    pages: RwLock<FxHashMap<u64, Arc<Page>>>,
    /// At least what they take.
    bytes: AtomicUsize,
    limit: AtomicUsize,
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
        self.pages.read().get(&number).cloned()
    }

    /// Returns the one that is kept, which another thread may have loaded first.
    pub fn insert(&self, number: u64, page: Page) -> Arc<Page> {
        self.count(page.memory_bytes());
        self.pages.write().entry(number).or_insert(Arc::new(page)).clone()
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
        let mut sizes = Vec::from_iter(pages.iter().map(|(number, page)| (*number, page.memory_bytes())));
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
}
