//! The packed children of held spans, made once for all of a node's threads and subscribers.
//!
//! Everybody whose window has one length opens a lane's span within one step, and nearly all in the same shape.
//! See `journal/shared-openings.md`.

use std::sync::OnceLock;

use parking_lot::Mutex;
use tickproof_core::Digest;
use tickproof_core::proof::pass::Pass;

use crate::PAGE_EPOCHS;
use crate::fetch::fetch;
use crate::write::packed::{Beneath, Opening};

/// About three times as many as some thousands of lists open in a second. They take about 25 MB once all are in use.
const SLOTS: usize = 1 << 15;
/// A longer one is seldom asked for twice, since few spans are so high.
const MAX_BYTES: usize = 2048;

/// The start of the digest of a span's child, which tells one history's span from another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Print(u64);

impl Print {
    #[inline]
    pub fn of(Digest(child): &Digest) -> Self {
        Self(u64::from_le_bytes(*child.first_chunk().expect("a digest is longer")))
    }
}

/// What an opening shows, but for its shape.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Key {
    print: Print,
    lane: u32,
    /// No pass reads none.
    columns: u8,
    /// The two kinds of lead give two shapes, which must not replace each other.
    leads: bool,
}

impl Key {
    #[inline]
    pub fn new(lane: u32, print: Print, pass: &Pass<'_>) -> Self {
        Self { print, lane, columns: pass.columns as u8, leads: pass.lead(2 * PAGE_EPOCHS) > 0 }
    }
}

#[derive(Default)]
struct Kept {
    key: Key,
    opening: Opening,
}

/// Each opening has one slot, in which it replaces any other. Nobody waits for a slot that another thread is using, since
/// that may have a lower priority.
#[derive(Default)]
pub(crate) struct Openings(OnceLock<Box<[Mutex<Kept>]>>);

impl Openings {
    #[inline]
    fn slot(&self, Key { print, columns, leads, .. }: Key) -> &Mutex<Kept> {
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| Mutex::default()).collect());
        &slots[(print.0 as usize).wrapping_add(2 * usize::from(columns) + usize::from(leads)) % SLOTS]
    }

    #[inline]
    pub(super) fn fetch_slot(&self, key: Key) {
        fetch(self.slot(key));
    }

    /// After that, fetches the opening. Says whether it is there.
    #[inline]
    pub(super) fn fetch(&self, key: Key) -> bool {
        let kept = self.slot(key).try_lock().filter(|kept| kept.key == key);
        kept.inspect(|kept| {
            fetch(&kept.opening.bytes[..]);
            fetch(&kept.opening.spans[..]);
        })
        .is_some()
    }

    /// Gives `take` the opening, if it is there in the shape that `pass` would give it.
    #[inline]
    pub(super) fn read(&self, key: Key, pass: &Pass<'_>, take: impl FnOnce(&Opening)) -> bool {
        let fits = |span: &Beneath| span.shown == span.shown_by(pass);
        let kept = self.slot(key).try_lock().filter(|it| it.key == key && it.opening.spans.iter().all(fits));
        kept.map(|kept| take(&kept.opening)).is_some()
    }

    /// Keeps a copy.
    pub(super) fn keep(&self, key: Key, Opening { bytes, plain_bytes, spans }: &Opening) {
        if let Some(mut kept) = self.slot(key).try_lock().filter(|_| bytes.len() <= MAX_BYTES) {
            let opening = Opening { bytes: bytes.clone(), plain_bytes: *plain_bytes, spans: spans.clone() };
            *kept = Kept { key, opening };
        }
    }
}
