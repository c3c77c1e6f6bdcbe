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
pub fn put_bars(bars: &Bars, totals: &Totals, out: &mut Vec<u8>) {
    let (mut bits, bars) = (BitWriter { out, used: u8::BITS }, bars.iter().flatten());
    bits.put(bars.clone().count() as u64, COUNT_BITS);
    if bars.clone().next().is_none() {
        return;
    }
    let prices = bars.clone().flat_map(|bar| [bar.high, bar.low, bar.open]);
    let tick = prices.fold(0, |tick, price| gcd(tick, price.0.abs_diff(totals.close.0)));
    bits.put_number(tick / totals.scale.price_unit().cast_unsigned());
    let ticks = |one: Price, other: Price| one.0.abs_diff(other.0) / tick;
    let (mut high, mut low, mut span) = (totals.close, totals.close, 0);
    for bar in bars.filter(|_| tick > 0) {
        let (up, down) = (ticks(bar.high, high), ticks(bar.low, low));
        (high, low, span) = (bar.high, bar.low, span + up + down);
        bits.put_number(up);
        bits.put_number(down);
        bits.put(ticks(bar.open, low), width(span));
    }
}

fn gcd(mut divisor: u64, mut other: u64) -> u64 {
    while divisor > 0 {
        (divisor, other) = (other % divisor, divisor);
    }
    other
}

/// How many bits it takes to write any number up to `most`.
fn width(most: u64) -> u32 {
    u64::BITS - most.leading_zeros()
}

/// Fills each byte from its lowest bit.
struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    /// Of the last byte.
    used: u32,
}

impl BitWriter<'_> {
    #[inline]
    fn put(&mut self, mut value: u64, mut bits: u32) {
        while bits > 0 {
            if self.used == u8::BITS {
                self.out.push(0);
                self.used = 0;
            }
            let taken = bits.min(u8::BITS - self.used);
            *self.out.last_mut().expect("it has a byte") |= (value as u8) << self.used;
            (value, bits, self.used) = (value >> taken, bits - taken, self.used + taken);
        }
    }

    /// A zero for each bit of its width, and then its bits with the highest, which is a one, first.
    #[inline]
    fn put_number(&mut self, number: u64) {
        let below = width(number).saturating_sub(1);
        self.put(0, width(number));
        self.put(1, 1);
        self.put(number & ((1 << below) - 1), below);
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
