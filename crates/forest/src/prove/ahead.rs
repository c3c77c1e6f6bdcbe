//! Has the processor fetch what a stream's next update will read, while others are proven.
//!
//! A live proof is mostly cache misses, one after another: another core wrote its lanes, or a second has passed.

use branches::prefetch_read_data;

use super::Stream;
use crate::View;

const CACHE_LINE_BYTES: usize = 64;
/// More lanes, or more epochs of one, would leave the cache before their turn.
const MAX_LANES: usize = 64;
const MAX_EPOCHS: usize = 16;

impl Stream {
    /// Call it shortly before the stream is advanced by `view`. It changes nothing.
    #[inline]
    pub fn fetch_ahead(&self, view: &View) {
        let (Some(newest), Some(before)) = (view.moments.newest(), view.moments.at(self.known)) else {
            return;
        };
        let (lanes, end) = (self.lanes.opened(), newest.end());
        for &(lane, _) in lanes.iter().take(MAX_LANES) {
            let Some((place, leaf)) = newest.directory.find(lane) else { continue };
            fetch(leaf);
            before.directory.find(lane).inspect(|(_, old)| fetch(*old));
            if let (Some(cut), 1) = (&newest.cut, lanes.len()) {
                fetch(cut.signature_above(place));
            }
            if !self.plan.uses_totals() {
                let moments =
                    (self.known + 1..=end).take(MAX_EPOCHS).filter_map(|edge| view.moments.at(edge));
                moments.filter_map(|moment| moment.link(lane)).for_each(fetch);
            }
        }
        self.held
            .spans_cut_by(self.schedule.horizon(end))
            .inspect(|spans| fetch(&spans[..spans.len().min(MAX_LANES)]));
    }
}

#[inline]
fn fetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    let offsets = (0..bytes + start.addr() % CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES);
    offsets.for_each(|offset| prefetch_read_data::<_, 0>(start.wrapping_add(offset)));
}
