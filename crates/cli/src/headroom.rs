//! Keeps free memory ready for a burst.
//!
//! A burst triples what a node holds of its last pages. On a virtual machine, memory that has never been used can take
//! 3 ms a megabyte to touch, and every result would wait for that. See `journal/burst.md`.

use std::hint::black_box;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use tickproof_forest::View;

/// A burst adds about this many times an ordinary body to a node's memory.
const BODIES: usize = 512;
/// That is enough at 400,000 trades a second, and no more is sought in the burst itself.
const MAX_BYTES: usize = 160 << 20;
/// So much is touched at a time, which is two huge pages, and this often.
const PIECE_BYTES: usize = 4 << 20;
const PAUSE: Duration = Duration::from_millis(100);
/// The smallest page of any system.
const PAGE_BYTES: usize = 4096;
#[cfg(target_os = "linux")]
const LEAST_PRIORITY: i32 = 19;

static PIECES: AtomicUsize = AtomicUsize::new(0);

/// Keeps enough for a burst of a feed like that of `view`, from now on.
pub fn keep_for(view: &View) {
    static STARTED: Once = Once::new();
    let body_bytes = view.latest().map_or(0, |latest| latest.body.bytes().len());
    PIECES.store((BODIES * body_bytes).min(MAX_BYTES) / PIECE_BYTES, Relaxed);
    STARTED.call_once(|| _ = thread::Builder::new().name("headroom".into()).spawn(sweep));
}

/// Touches, piece by piece, the memory that the allocator would hand out next. Only the piece in hand is withheld from
/// other threads, and one that is ready costs next to nothing.
fn sweep() {
    // Elsewhere it would apply to the whole process.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(LEAST_PRIORITY);
    for turn in 0usize.. {
        thread::sleep(PAUSE);
        let Some(index) = turn.checked_rem(PIECES.load(Relaxed)) else { continue };
        let mut pieces = Vec::from_iter((0..=index).map(|_| Vec::<u8>::with_capacity(PIECE_BYTES)));
        let mut piece = black_box(&mut pieces).swap_remove(index);
        drop(pieces);
        piece.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
        black_box(piece);
    }
}
