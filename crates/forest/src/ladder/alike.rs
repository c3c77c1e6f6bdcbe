//! Counts like trades together before they are tallied. A busy symbol's epoch has few prices, and a few sizes make up
//! most of its trades.

use tickproof_core::codec::Malformed;
use tickproof_core::proof::leaf::Entry;
use tickproof_core::{Price, Qty, Seq, Side};

use super::extremes::Fill;
use crate::body::read_entries;

/// A product with it has high bits that depend on all those of the other factor.
pub(super) const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// 2 to this power of groups are remembered, which is more than one leaf is likely to have.
const SLOT_BITS: u32 = 8;

/// Some trades of one price, quantity and side.
#[derive(Clone, Copy)]
pub(crate) struct Alike {
    pub price: Price,
    pub qty: Qty,
    pub side: Side,
    pub count: u64,
    pub first: Seq,
    pub last: Seq,
}

impl Alike {
    #[inline(always)]
    pub fn volume(&self) -> u128 {
        u128::from(self.qty.0) * u128::from(self.count)
    }
}

impl From<Fill> for Alike {
    #[inline(always)]
    fn from(Fill { qty, side, mark }: Fill) -> Self {
        Self { price: mark.price, qty, side, count: 1, first: mark.seq, last: mark.seq }
    }
}

/// Room to count one segment's trades at a time.
pub(crate) struct Groups {
    groups: Vec<Alike>,
    /// By a hash of a trade, where its group may be.
    slots: [u32; 1 << SLOT_BITS],
}

impl Groups {
    pub fn new() -> Self {
        Self { groups: Vec::new(), slots: [0; _] }
    }

    /// Has each of a segment's trades in one group. Groups may be alike too.
    pub fn of(&mut self, segment: &[u8]) -> Result<&[Alike], Malformed> {
        let Self { groups, slots } = self;
        groups.clear();
        read_entries(segment, |trade @ &Entry { seq, price, qty, side, .. }| {
            let key = (price.0.cast_unsigned() ^ qty.0.rotate_left(u32::BITS)).wrapping_add(side as u64);
            let slot = &mut slots[(key.wrapping_mul(SCATTER) >> (u64::BITS - SLOT_BITS)) as usize];
            match groups.get_mut(*slot as usize) {
                Some(group) if (group.price == price) & (group.qty == qty) & (group.side == side) => {
                    (group.count, group.first, group.last) =
                        (group.count + 1, group.first.min(seq), group.last.max(seq));
                }
                _ => {
                    *slot = groups.len() as u32;
                    groups.push(Fill::from(trade).into());
                }
            }
        })?;
        Ok(groups)
    }
}
