//! A *quote* is all that a subscriber who follows a lane needs of it at one edge. Each epoch's quotes are the leaves of a
//! salted tree with short digests.

use super::name::SignedName;
use super::totals::{Depth, Totals};
use crate::codec::Malformed;
use crate::{Digest, HashInput, Price, Tag};

/// A quote has a bar for each of these numbers of epochs before its edge.
pub const HORIZONS: [u64; 5] = [1, 5, 10, 20, 50];
/// The longest of them.
pub const LONGEST_HORIZON: u64 = HORIZONS[HORIZONS.len() - 1];
/// The bits that say how many bars have trades.
const COUNT_BITS: u32 = 3;

/// The address of the root. The children of address `a` have `2a` and `2a + 1`.
pub const ROOT_ADDRESS: u32 = 1;
/// Every address is below this.
pub const ADDRESSES: u32 = 1 << 24;

/// The digest of a node of the tree: the first half of a SHA-256 value.
pub type Short = [u8; 16];

/// The prices of some trades. The last of them is the lane's last price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bar {
    /// The first.
    pub open: Price,
    /// The highest.
    pub high: Price,
    /// The lowest.
    pub low: Price,
}

/// For each of the [`HORIZONS`], the bar of its trades if it has any. Each includes the one before.
pub type Bars = [Option<Bar>; HORIZONS.len()];

/// One lane at one edge.
#[derive(Clone, Copy, Debug)]
pub struct Quote<'a> {
    /// As in the directory.
    pub name: SignedName<'a>,
    /// As in the directory.
    pub next: &'a str,
    /// As in the directory.
    pub totals: Totals,
    /// The edge of the lane's newest notice of amendments, or 0.
    pub amended_at: u64,
    /// What [`put_bars`] wrote. It is hashed as it is sent, and only a query that needs it reads it.
    pub bars: &'a [u8],
}

impl Quote<'_> {
    /// The content of its leaf. It has no salt, so it is not shortened.
    #[inline]
    pub fn digest(&self) -> Digest {
        Digest::of_parts(|input| self.put_hashed(input))
    }

    /// What that is the digest of. No name is longer than a byte can say.
    #[inline]
    pub fn put_hashed(&self, input: &mut impl HashInput) {
        input.put(&[Tag::Quote as u8, self.name.bytes() as u8, self.next.len() as u8]);
        Depth::ALL.into_iter().for_each(|column| self.totals.column(column, |bytes| _ = input.put(bytes)));
        self.name.hash(input.put(&self.amended_at.to_le_bytes())).put(self.next.as_bytes()).put(self.bars);
    }

    /// The bar of the horizon with this index.
    pub fn bar(&self, horizon: usize) -> Result<Option<Bar>, Malformed> {
        let (mut bits, Totals { close, scale, .. }) = (BitReader { bytes: self.bars, at: 0 }, self.totals);
        let empty = HORIZONS.len().saturating_sub(bits.take(COUNT_BITS)? as usize);
        if horizon < empty {
            return Ok(None);
        }
        let tick = bits.number()?.cast_signed().wrapping_mul(scale.price_unit());
        let (mut up, mut down, mut open) = (0_u64, 0_u64, 0);
        for _ in (empty..=horizon).filter(|_| tick != 0) {
            (up, down) = (up.wrapping_add(bits.number()?), down.wrapping_add(bits.number()?));
            open = bits.take(width(up.wrapping_add(down)))?;
        }
        let low = close.stepped(down.wrapping_neg().cast_signed(), tick);
        let (open, high) = (low.stepped(open.cast_signed(), tick), close.stepped(up.cast_signed(), tick));
        Ok(Some(Bar { open, high, low }))
    }
}

/// Appends the bars of a lane with these `totals`.
///
/// After the number of bars with trades comes the *tick*: the greatest common divisor of their prices' distances from
/// the last price. Each bar then has how many ticks it adds above and below the one before, and where it opens.
#[inline]
pub fn put_bars(bars: &Bars, totals: &Totals, out: &mut Vec<u8>) {
    let (mut bits, count) = (BitWriter { out, pending: 0, used: 0 }, bars.iter().flatten().count());
    bits.put(count as u64, COUNT_BITS);
    // Most lanes of a wide market have one price in all their bars.
    if bars[HORIZONS.len() - 1].is_none_or(|bar| (bar.low, bar.high) == (totals.close, totals.close)) {
        (0..count.min(1)).for_each(|_| bits.put_number(0));
        return bits.finish();
    }
    // A node does this for most lanes in every epoch. So it works in the scale's units, and a missing bar is all zeros.
    let (close, unit) = (totals.close, Divisor::of(totals.scale.price_unit().cast_unsigned()));
    let distances = bars.map(|bar| {
        let Bar { open, high, low } = bar.unwrap_or(Bar { open: close, high: close, low: close });
        [(high, close), (close, low), (open, low)].map(|(one, other)| unit.into(one.0.abs_diff(other.0)))
    });
    let tick = common_divisor(distances.as_flattened());
    bits.put_number(tick);
    if tick > 0 {
        let (tick, mut above, mut below) = (Divisor::of(tick), 0, 0);
        for distances in &distances[HORIZONS.len() - count..] {
            let [high, low, open] = distances.map(|distance| tick.into(distance));
            bits.put_number(high - std::mem::replace(&mut above, high));
            bits.put_number(low - std::mem::replace(&mut below, low));
            bits.put(open, width(high + low));
        }
    }
    bits.finish();
}

/// Divides its multiples with a multiplication.
#[derive(Clone, Copy)]
struct Divisor {
    twos: u32,
    /// That of its odd part, modulo 2<sup>64</sup>.
    inverse: u64,
}

impl Divisor {
    /// Each step of Newton's method doubles the bits that are right, and the first guess has five.
    #[inline]
    fn of(number: u64) -> Self {
        let odd = number >> number.trailing_zeros();
        let step = |inverse: u64, _| inverse.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(inverse)));
        Self { twos: number.trailing_zeros(), inverse: (0..4).fold(odd.wrapping_mul(3) ^ 2, step) }
    }

    #[inline]
    fn into(self, multiple: u64) -> u64 {
        (multiple >> self.twos).wrapping_mul(self.inverse)
    }
}

/// The greatest, or 0 if all the numbers are.
#[inline]
fn common_divisor(numbers: &[u64]) -> u64 {
    // The least but for zeros is usually the answer.
    let mut divisor =
        numbers.iter().fold(u64::MAX, |least, it| least.min(it.wrapping_sub(1))).wrapping_add(1);
    for number in numbers {
        let mut other = *number;
        if divisor <= 1 {
            break;
        }
        while other % divisor > 0 {
            (divisor, other) = (other % divisor, divisor);
        }
    }
    divisor
}

/// How many bits it takes to write any number up to `most`.
#[inline]
fn width(most: u64) -> u32 {
    u64::BITS - most.leading_zeros()
}

/// Fills each byte from its lowest bit.
struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    /// The bits that are not yet in `out`, and how many they are: less than all.
    pending: u64,
    used: u32,
}

impl BitWriter<'_> {
    #[inline]
    fn put(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.used;
        if self.used + bits >= u64::BITS {
            self.out.extend_from_slice(&self.pending.to_le_bytes());
            self.pending = value.unbounded_shr(u64::BITS - self.used);
        }
        self.used = (self.used + bits) % u64::BITS;
    }

    /// A zero for each bit of its width, and then its bits with the highest, which is a one, first.
    #[inline]
    fn put_number(&mut self, number: u64) {
        let (zeros, below) = (width(number), width(number >> 1));
        let rest = (number & ((1 << below) - 1)) << 1 | 1;
        if zeros <= u32::BITS {
            return self.put(rest << zeros, zeros + 1 + below);
        }
        self.put(0, zeros);
        self.put(rest, 1 + below);
    }

    #[inline]
    fn finish(self) {
        let end = self.out.len() + self.used.div_ceil(u8::BITS) as usize;
        self.out.extend_from_slice(&self.pending.to_le_bytes());
        self.out.truncate(end);
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl BitReader<'_> {
    fn take(&mut self, bits: u32) -> Result<u64, Malformed> {
        (0..bits).try_fold(0, |value, bit| {
            let byte = self.bytes.get(self.at / 8).ok_or(Malformed("cut short"))? >> (self.at % 8);
            self.at += 1;
            Ok(value | u64::from(byte & 1) << bit)
        })
    }

    fn number(&mut self) -> Result<u64, Malformed> {
        for width in 0..=u64::BITS {
            if self.take(1)? == 1 {
                return width.checked_sub(1).map_or(Ok(0), |below| Ok(1 << below | self.take(below)?));
            }
        }
        Err(Malformed("overlong integer"))
    }
}

/// Makes each hash in one epoch's tree a function that nobody knew while that epoch's trades could still be chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Salt(pub Short);

impl Salt {
    /// That of the epoch whose head has this signature.
    pub fn of(head_signature: &[u8; 64]) -> Self {
        Self(shortened(&Digest::of(Tag::Salt, head_signature)))
    }

    /// The leaf at `address`, whose quote has this digest.
    #[inline]
    pub fn leaf(&self, address: u32, quote: &Digest) -> Short {
        self.node(Tag::QuoteLeaf, address, &quote.0)
    }

    /// The inner node at `address`.
    #[inline]
    pub fn pair(&self, address: u32, children: &[Short; 2]) -> Short {
        self.node(Tag::QuotePair, address, children.as_flattened())
    }

    #[inline]
    fn node(&self, tag: Tag, address: u32, content: &[u8]) -> Short {
        shortened(&Digest::of_parts(|input| self.put_node(tag, address, content, input)))
    }

    /// What either is the first half of the digest of. With 32 bytes of `content` that is one block of SHA-256.
    #[inline]
    pub fn put_node(&self, tag: Tag, address: u32, content: &[u8], input: &mut impl HashInput) {
        input.put(&((tag as u32) << 24 | address).to_be_bytes()).put(&self.0).put(content);
    }
}

/// The first half.
#[inline]
pub fn shortened(digest: &Digest) -> Short {
    digest.0.as_chunks().0[0]
}

#[test]
fn bars_are_read_as_they_were_written() {
    use super::stats::Scale;
    const PRICES: [i64; 6] = [i64::MIN, -250, 0, 250, 1000, i64::MAX];
    // Each horizon adds no trade or one, and the newest comes first.
    for code in 0..7_usize.pow(HORIZONS.len() as u32) {
        let added =
            std::array::from_fn(|at| PRICES.get(code / 7_usize.pow(at as u32) % 7).map(|it| Price(*it)));
        let mut newer: Option<Bar> = None;
        let bars: Bars = added.map(|added| {
            if let Some(open) = added {
                let (high, low) = newer.map_or((open, open), |bar| (bar.high.max(open), bar.low.min(open)));
                newer = Some(Bar { open, high, low });
            }
            newer
        });
        let is_round = added.iter().flatten().all(|price| price.0 % 10 == 0);
        let close = added.into_iter().flatten().next().unwrap_or_default();
        let (totals, mut out) =
            (Totals { close, scale: Scale::new(is_round.into(), 0), ..Totals::ZERO }, Vec::new());
        put_bars(&bars, &totals, &mut out);
        let name = SignedName { text: "A", is_fenced: false };
        let quote = Quote { name, next: "", totals, amended_at: 0, bars: &out };
        assert_eq!(std::array::from_fn(|horizon| quote.bar(horizon).unwrap()), bars);
    }
}
