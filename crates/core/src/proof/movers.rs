//! *Movers* bound the prices of nearly all lanes at once, so that an alert far from its price needs no path.

use super::quote::LONGEST_HORIZON;
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::query::{Bounds, Filter, Overlap};
use crate::{Digest, Price, Tag};

/// The movers of an edge speak of so many epochs before it.
pub const MOVER_EPOCHS: u64 = LONGEST_HORIZON;
/// The most lanes that they leave out.
pub const MAX_LISTED: usize = 255;
/// A reach is a fraction with so many binary places.
const REACH_BITS: u32 = 13;

/// Stands for a lane's name. Lanes that share one are left out together, which costs only bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint(pub [u8; 2]);

impl Fingerprint {
    /// That of the lane with this name.
    pub fn of(name: &str) -> Self {
        Self(Digest::of(Tag::Name, name.as_bytes()).0.as_chunks().0[0])
    }
}

/// Says of each symbol's lane that is not listed, and each edge in the last [`MOVER_EPOCHS`] at which it had a last price
/// `p`: no trade since then lies further from `p` than `bound` times the size of `p`. A price of zero has the size of
/// the smallest other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Movers {
    /// A [reach](Self::reach). `u64::MAX` bounds nothing.
    pub bound: u64,
    /// At most [`MAX_LISTED`].
    pub listed: Vec<Fingerprint>,
}

impl Movers {
    /// A bound that holds for a lane if all its trades in those epochs, and its last price before them, lie from `low` to
    /// `high`.
    #[inline]
    pub fn reach(low: Price, high: Price) -> u64 {
        let (span, least) = Self::fraction(low, high);
        span.div_ceil(least).try_into().unwrap_or(u64::MAX)
    }

    /// Whether `bound` holds for such a lane. This needs no division.
    #[inline]
    pub fn is_within(bound: u64, low: Price, high: Price) -> bool {
        let (span, least) = Self::fraction(low, high);
        span <= u128::from(bound) * least
    }

    #[inline]
    fn fraction(low: Price, high: Price) -> (u128, u128) {
        let least = low.0.max(0).max(high.0.saturating_neg()).max(1);
        (u128::from(high.0.abs_diff(low.0)) << REACH_BITS, least.unsigned_abs().into())
    }

    /// What a lane's trades since some edge lie within, if its last price at that edge lay within these prices.
    #[inline]
    fn widen(&self, lane: Fingerprint, prices: (Price, Price)) -> Option<(Price, Price)> {
        // A search that does not stop early compares many at once.
        let numbers = self.listed.iter().map(|listed| u16::from_ne_bytes(listed.0));
        let is_listed = numbers.fold(false, |found, number| found | (number == u16::from_ne_bytes(lane.0)));
        self.widen_unlisted(prices).filter(|_| !is_listed)
    }

    /// The same for any lane that is not listed.
    #[inline]
    pub fn widen_unlisted(&self, (low, high): (Price, Price)) -> Option<(Price, Price)> {
        let size = u128::from(low.0.unsigned_abs().max(high.0.unsigned_abs()).max(1));
        let reach = i64::try_from((size * u128::from(self.bound)).div_ceil(1 << REACH_BITS)).ok()?;
        (self.bound < u64::MAX)
            .then_some((Price(low.0.checked_sub(reach)?), Price(high.0.checked_add(reach)?)))
    }
}

impl Encoded for Movers {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.bound);
        out.push(self.listed.len().try_into().expect("no more are listed"));
        out.extend(self.listed.iter().flat_map(|lane| lane.0));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (bound, count) = (reader.varint()?, usize::from(reader.byte()?));
        let listed = reader.take(count * size_of::<Fingerprint>())?.as_chunks().0;
        Ok(Self { bound, listed: listed.iter().copied().map(Fingerprint).collect() })
    }
}

/// What a subscriber knows of the last price of a lane that has traded. Its relay keeps a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Drift {
    lane: Fingerprint,
    /// An edge, and what the last price lay within there. It moves on only when movers no longer reach back to it.
    base: (u64, (Price, Price)),
    /// The same for the newest edge that the subscriber knows.
    newest: (u64, (Price, Price)),
}

impl Drift {
    /// For a lane with exactly this last price at `edge`.
    pub fn at(lane: Fingerprint, edge: u64, last: Price) -> Self {
        Self { lane, base: (edge, (last, last)), newest: (edge, (last, last)) }
    }

    /// The same at the later edge `to`, if that edge's `movers` show that no trade in between matches `filter`.
    #[inline]
    pub fn advanced(&self, to: u64, movers: &Movers, filter: &Filter) -> Option<Self> {
        let base = [self.base, self.newest].into_iter().find(|(edge, _)| to <= edge + MOVER_EPOCHS)?;
        let price = movers.widen(self.lane, base.1)?;
        let is_clear = filter.overlap(&Bounds { price, qty: Filter::ALL.qty }) == Overlap::Outside;
        is_clear.then_some(Self { lane: self.lane, base, newest: (to, price) })
    }
}

#[test]
fn a_reach_covers_every_move_between_its_prices() {
    const PRICES: [i64; 12] =
        [i64::MIN, -9001, -9000, -1, 0, 1, 2, 9000, 9001, 1 << 62, (1 << 62) + 1, i64::MAX];
    let (lane, mut bounded) = (Fingerprint::of("A"), 0);
    for (first, last) in (0..PRICES.len()).flat_map(|last| (0..=last).map(move |first| (first, last))) {
        let (low, high) = (Price(PRICES[first]), Price(PRICES[last]));
        let movers = Movers { bound: Movers::reach(low, high), listed: Vec::new() };
        for price in PRICES[first..=last].iter().map(|price| Price(*price)) {
            if let Some((least, most)) = movers.widen(lane, (price, price)) {
                assert!(least <= low && high <= most, "{price:?} in {low:?} to {high:?}");
                bounded += 1;
            }
            assert_eq!(Movers { listed: vec![lane], ..movers.clone() }.widen(lane, (price, price)), None);
        }
    }
    assert!(bounded > 80);
}
