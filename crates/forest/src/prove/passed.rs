//! The links that a shared step passes over, noted so that the next view's step can reuse their bytes.
//!
//! A step of a second has up to ten links, each in the memory of another epoch. The step that ends an epoch later
//! has the same, less the oldest and plus a new one. See `journal/expected-pieces.md`.

use tickproof_core::codec::Reader;
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::stats::Scale;
use tickproof_core::query::{Bounds, Filter};
use tickproof_core::{Digest, Price};

use super::lanes::{WrittenLinks, put_held_links};
use crate::GENUINE;
use crate::directory::Leaf;

#[derive(Clone, Copy)]
pub(super) struct Passed {
    /// They hold all the links' trades, and perhaps those of some links before.
    pub bounds: Bounds,
    /// A bit for each epoch with a link, from the step's first on.
    epochs: u32,
    link_bytes: u16,
    /// What the links were written with.
    units: (u64, Scale),
    /// The last price.
    close: Price,
}

impl Passed {
    /// That of a step which shows no links.
    pub const NOTHING: Self = Self {
        bounds: Bounds { price: Filter::ALL.price, qty: Filter::ALL.qty },
        epochs: 0,
        link_bytes: 0,
        units: (0, Scale::COARSEST),
        close: Price(0),
    };

    pub fn has_trades(&self) -> bool {
        self.epochs != 0
    }

    /// The same links, but for any of the first epoch, in the step that starts an epoch later.
    #[inline]
    pub fn an_epoch_later(&self) -> Self {
        Self { epochs: self.epochs >> 1, ..*self }
    }

    /// What is left of it and of the links in its `step` without their first epoch, if a step to `leaf` can use that.
    #[inline]
    pub fn slid<'a>(&self, step: &'a [u8], leaf: &Leaf) -> Option<(Self, &'a [u8])> {
        if step.is_empty() || (self.has_trades() && self.units != (leaf.tick, leaf.totals.scale)) {
            return None;
        }
        // The digest of the lane's tree follows them.
        let end = step.len().saturating_sub(size_of::<Digest>());
        let links = &mut Reader::new(&step[end - usize::from(self.link_bytes)..end]);
        if self.epochs & 1 == 1 {
            Prices::read(Price(0), 1, 1, links).expect(GENUINE);
        }
        Some((self.an_epoch_later(), links.rest()))
    }

    /// Writes the step from `old` to `leaf`, given the `bytes` of its own links. The `later` ones come with their
    /// epochs' places in the step.
    #[inline]
    pub fn put_step(
        mut self,
        [old, leaf]: [&Leaf; 2],
        bytes: &[u8],
        later: impl ExactSizeIterator<Item = (u32, Prices)>,
        out: &mut Vec<u8>,
    ) -> Self {
        let close = if self.has_trades() { self.close } else { old.totals.close };
        let written = WrittenLinks { count: self.epochs.count_ones() as usize, bytes, close };
        let later = later.map(|(offset, prices)| {
            self.bounds =
                if self.has_trades() { union(self.bounds, prices.bounds()) } else { prices.bounds() };
            self.epochs |= 1 << offset;
            prices
        });
        let link_bytes = put_held_links(leaf, old, written, later, out) as u16;
        Self { link_bytes, units: (leaf.tick, leaf.totals.scale), close: leaf.totals.close, ..self }
    }
}

fn union(a: Bounds, b: Bounds) -> Bounds {
    Bounds {
        price: (a.price.0.min(b.price.0), a.price.1.max(b.price.1)),
        qty: (a.qty.0.min(b.qty.0), a.qty.1.max(b.qty.1)),
    }
}
