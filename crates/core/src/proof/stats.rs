//! What is known of a set of trades without listing them.

use ethnum::I256;

use crate::codec::{Malformed, Put, Reader};
use crate::query::Bounds;
use crate::{Price, Qty, Seq};

/// The highest power of ten that a format divides by.
pub const MAX_POWER: u8 = 15;

/// 10<sup>`power`</sup>, for a power up to [`MAX_POWER`].
#[inline]
pub fn ten_to(power: u8) -> u64 {
    const POWERS: [u64; 16] = {
        let mut powers = [1; 16];
        let mut index = 1;
        while index < powers.len() {
            powers[index] = powers[index - 1] * 10;
            index += 1;
        }
        powers
    };
    POWERS[usize::from(power & MAX_POWER)]
}

/// Powers of ten that divide every price and every quantity of some trades. Encodings leave them out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale(pub u8);

impl Scale {
    /// The scale of no trades.
    pub const COARSEST: Self = Self(0xff);

    /// From the two exponents.
    pub fn new(price_power: u8, qty_power: u8) -> Self {
        Self(price_power << 4 | qty_power)
    }

    /// The scale of both sets together.
    pub fn common(self, other: Self) -> Self {
        Self::new((self.0 >> 4).min(other.0 >> 4), (self.0 & 15).min(other.0 & 15))
    }

    /// Billionths in one step of price.
    #[inline]
    pub fn price_unit(self) -> i64 {
        ten_to(self.0 >> 4).cast_signed()
    }

    /// Billionths in one step of quantity.
    #[inline]
    pub fn qty_unit(self) -> u64 {
        ten_to(self.0 & 15)
    }

    /// What one step of price times one of quantity adds to a turnover.
    #[inline]
    pub fn turnover_unit(self) -> I256 {
        (i128::from(self.price_unit()) * i128::from(self.qty_unit())).into()
    }
}

impl Price {
    /// The price that lies `steps` of `unit` above this one.
    #[inline]
    pub(super) fn stepped(self, steps: i64, unit: i64) -> Self {
        Self(self.0.wrapping_add(steps.wrapping_mul(unit)))
    }
}

/// The part of [`Stats`] that can be subtracted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    /// The number of trades.
    pub count: u64,
    /// Their quantities, in billionths.
    pub volume: u128,
    /// Their prices times quantities, with 18 decimals.
    pub turnover: I256,
}

impl Sums {
    /// The sums of two disjoint sets.
    #[inline]
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            count: self.count.wrapping_add(other.count),
            volume: self.volume.wrapping_add(other.volume),
            turnover: self.turnover.wrapping_add(other.turnover),
        }
    }

    /// The sums without a subset.
    pub fn minus(&self, subset: &Self) -> Self {
        Self {
            count: self.count.wrapping_sub(subset.count),
            volume: self.volume.wrapping_sub(subset.volume),
            turnover: self.turnover.wrapping_sub(subset.turnover),
        }
    }

    /// Writes the volume, and the turnover beyond that volume at the price `base`. The caller writes the count.
    pub fn put_amounts(&self, scale: Scale, base: Price, out: &mut Vec<u8>) {
        self.put_volume(scale, out);
        self.put_turnover(scale, base, out);
    }

    /// The first half of that.
    pub fn put_volume(&self, scale: Scale, out: &mut Vec<u8>) {
        match u64::try_from(self.volume) {
            Ok(volume) => out.put_varint(volume / scale.qty_unit()),
            Err(_) => out.put_wide((self.volume / u128::from(scale.qty_unit())).into()),
        }
    }

    /// The second.
    pub fn put_turnover(&self, scale: Scale, base: Price, out: &mut Vec<u8>) {
        // Rebuilding does this four times for each segment, and the usual sizes are much faster in 128 bits.
        let narrow = || {
            let at_base = i128::from(u64::try_from(self.volume).ok()?) * i128::from(base.0);
            let excess = i128::try_from(self.turnover).ok()?.checked_sub(at_base)?;
            i64::try_from(excess / scale.turnover_unit().as_i128()).ok()
        };
        if let Some(excess) = narrow() {
            return out.put_signed(excess);
        }
        let excess = self.turnover.wrapping_sub(I256::from(self.volume).wrapping_mul(base.0.into()));
        out.put_wide_signed(excess / scale.turnover_unit());
    }

    #[inline(always)]
    pub(crate) fn read_amounts(
        count: u64,
        scale: Scale,
        base: Price,
        reader: &mut Reader<'_>,
    ) -> Result<Self, Malformed> {
        let volume = Self::read_volume(scale, reader)?;
        Ok(Self { count, volume, turnover: Self::read_turnover(volume, scale, base, reader)? })
    }

    #[inline(always)]
    pub(super) fn read_volume(scale: Scale, reader: &mut Reader<'_>) -> Result<u128, Malformed> {
        let volume = u128::try_from(reader.wide()?).map_err(|_| Malformed("volume out of range"))?;
        Ok(volume.wrapping_mul(scale.qty_unit().into()))
    }

    #[inline(always)]
    pub(super) fn read_turnover(
        volume: u128,
        scale: Scale,
        base: Price,
        reader: &mut Reader<'_>,
    ) -> Result<I256, Malformed> {
        let excess = reader.wide_signed()?.wrapping_mul(scale.turnover_unit());
        Ok(excess.wrapping_add(I256::from(volume).wrapping_mul(base.0.into())))
    }
}

/// One trade's place and price.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// The place.
    pub seq: Seq,
    /// The price.
    pub price: Price,
}

/// Every aggregate of a set of trades, and the bounds that a filter is judged by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stats {
    /// Count, volume and turnover.
    pub sums: Sums,
    /// The first trade.
    pub open: Mark,
    /// The last trade.
    pub close: Mark,
    /// The lowest price.
    pub low: Price,
    /// The highest price.
    pub high: Price,
    /// The smallest quantity.
    pub min_qty: Qty,
    /// The largest quantity.
    pub max_qty: Qty,
}

impl Stats {
    /// No trades: merging it changes nothing.
    pub const EMPTY: Self = Self {
        sums: Sums { count: 0, volume: 0, turnover: I256::ZERO },
        open: Mark { seq: Seq(u64::MAX), price: Price(0) },
        close: Mark { seq: Seq(0), price: Price(0) },
        low: Price(i64::MAX),
        high: Price(i64::MIN),
        min_qty: Qty(u64::MAX),
        max_qty: Qty(0),
    };

    /// One trade.
    #[inline]
    pub fn of(seq: Seq, price: Price, qty: Qty) -> Self {
        let turnover = (i128::from(price.0) * i128::from(qty.0)).into();
        let (sums, mark) = (Sums { count: 1, volume: qty.0.into(), turnover }, Mark { seq, price });
        Self { sums, open: mark, close: mark, low: price, high: price, min_qty: qty, max_qty: qty }
    }

    /// Whether there are no trades.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.sums.count == 0
    }

    /// Adds a disjoint set.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.sums = self.sums.plus(&other.sums);
        if other.open.seq < self.open.seq {
            self.open = other.open;
        }
        if other.close.seq > self.close.seq {
            self.close = other.close;
        }
        self.low = self.low.min(other.low);
        self.high = self.high.max(other.high);
        self.min_qty = self.min_qty.min(other.min_qty);
        self.max_qty = self.max_qty.max(other.max_qty);
    }

    /// What a filter judges them by.
    #[inline]
    pub fn bounds(&self) -> Bounds {
        Bounds { price: (self.low, self.high), qty: (self.min_qty, self.max_qty) }
    }

    /// What the next stats of a list are written as differences from.
    pub fn base(&self) -> Mark {
        Mark { seq: self.open.seq, price: self.low }
    }

    /// Writes non-empty stats as differences from `base`.
    pub fn encode(&self, scale: Scale, base: Mark, out: &mut Vec<u8>) {
        let steps = |price: Price| price.0 / scale.price_unit();
        out.put_varint(self.sums.count);
        out.put_signed(steps(self.low).wrapping_sub(steps(base.price)));
        for price in [self.high, self.open.price, self.close.price] {
            out.put_varint(steps(price).abs_diff(steps(self.low)));
        }
        out.put_varint(self.min_qty.0 / scale.qty_unit());
        out.put_varint(self.max_qty.0 / scale.qty_unit());
        out.put_signed(self.open.seq.0.wrapping_sub(base.seq.0).cast_signed());
        out.put_varint(self.close.seq.0.wrapping_sub(self.open.seq.0));
        self.sums.put_amounts(scale, self.low, out);
    }

    /// The same for stats that may be empty.
    pub fn encode_or_none(&self, scale: Scale, base: Mark, out: &mut Vec<u8>) {
        if self.is_empty() { out.push(0) } else { self.encode(scale, base, out) }
    }

    pub(crate) fn decode_or_none(
        scale: Scale,
        base: Mark,
        reader: &mut Reader<'_>,
    ) -> Result<Self, Malformed> {
        if reader.skip(0) { Ok(Self::EMPTY) } else { Self::decode(scale, base, reader) }
    }

    /// Always inlined, so that a caller who needs only the bounds does not pay for the rest.
    #[inline(always)]
    pub(super) fn decode(scale: Scale, base: Mark, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let count = reader.varint()?;
        let low_steps = reader.signed()?.wrapping_add(base.price.0 / scale.price_unit());
        let price =
            |above: u64| Price(low_steps.wrapping_add_unsigned(above).wrapping_mul(scale.price_unit()));
        let (low, high) = (price(0), price(reader.varint()?));
        let (open_price, close_price) = (price(reader.varint()?), price(reader.varint()?));
        let min_qty = Qty(reader.varint()?.wrapping_mul(scale.qty_unit()));
        let max_qty = Qty(reader.varint()?.wrapping_mul(scale.qty_unit()));
        let open = Mark { seq: Seq(base.seq.0.wrapping_add_signed(reader.signed()?)), price: open_price };
        let close = Mark { seq: Seq(open.seq.0.wrapping_add(reader.varint()?)), price: close_price };
        Ok(Self {
            sums: Sums::read_amounts(count, scale, low, reader)?,
            open,
            close,
            low,
            high,
            min_qty,
            max_qty,
        })
    }
}
