//! Asks the processor for memory that is about to be read, and does not wait for it. That changes no result.
//!
//! Most of a live update's time, and some of a rebuild's, goes to waiting for memory. See `journal/fetching-ahead.md`.

use std::sync::Arc;

use branches::prefetch_read_data;

/// Where each row takes little work, one is fetched while this many others still come before it.
pub(crate) const ROWS_AHEAD: usize = 16;

const LINE_BYTES: usize = 64;
/// From here on the processor follows a run of reads by itself.
const RUN_BYTES: usize = 1024;
/// Of a longer list, most would not be read.
const ALL_BYTES: usize = 16 << 10;

/// Fetches the start of a value that will be read in order, or all of a small one.
#[inline]
pub(crate) fn fetch<T: ?Sized>(value: &T) {
    fetch_lines(std::ptr::from_ref(value).cast(), size_of_val(value).min(RUN_BYTES));
}

/// Fetches items that will be read in any order, unless they are many.
#[inline]
pub fn fetch_all<T>(items: &[T]) {
    if size_of_val(items) <= ALL_BYTES {
        fetch_lines(items.as_ptr().cast(), size_of_val(items));
    }
}

/// Fetches a shared value's counts of references, which lie just before it.
#[inline]
pub(crate) fn fetch_count<T: ?Sized>(shared: &Arc<T>) {
    fetch_shared(shared, 0);
}

/// The same, and the value's first `bytes`.
#[inline]
pub(crate) fn fetch_shared<T: ?Sized>(shared: &Arc<T>, bytes: usize) {
    const COUNT_BYTES: usize = 2 * size_of::<usize>();
    fetch_lines(Arc::as_ptr(shared).cast::<u8>().wrapping_sub(COUNT_BYTES), COUNT_BYTES + bytes);
}

/// Fetches the place where the next item would be pushed.
#[inline]
pub fn fetch_end<T>(items: &[T]) {
    fetch_lines(items.as_ptr_range().end.cast(), 1);
}

#[inline]
fn fetch_lines(start: *const u8, bytes: usize) {
    let skew = start.addr() % LINE_BYTES;
    // An empty list points at nothing, and the search for that costs as much as a miss.
    for at in (0..if bytes == 0 { 0 } else { skew + bytes }).step_by(LINE_BYTES) {
        prefetch_read_data::<_, 0>(start.wrapping_sub(skew).wrapping_add(at));
    }
}
