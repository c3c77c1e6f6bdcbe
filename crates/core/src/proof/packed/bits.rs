//! Codes for single numbers. Bits fill each byte from its lowest.

use crate::codec::Malformed;

const LEFT_OVER: Malformed = Malformed("bytes left over");

/// How long the numbers of one kind have lately been.
#[derive(Clone, Copy, Debug, Default)]
pub struct Model {
    /// In 256ths of a bit.
    length: i32,
    /// How many it has seen, up to 15.
    seen: u32,
}

impl Model {
    /// One that expects its first number to have so many bits.
    pub const fn about(bits: i32) -> Self {
        Self { length: bits << 8, seen: 0 }
    }

    /// Has it learn as quickly again as if it had seen one number.
    pub fn doubt(&mut self) {
        self.seen = self.seen.min(1);
    }

    /// How many low bits of the next number are sent as they are.
    #[inline(always)]
    fn order(self, shift: u32) -> u32 {
        (((self.length - 32) >> 8) + shift.cast_signed()).clamp(0, 63).cast_unsigned()
    }

    #[inline(always)]
    fn learn(&mut self, value: u64, shift: u32) {
        let length = (length(value).cast_signed() - shift.cast_signed()) << 8;
        self.length += (length - self.length) >> (self.seen + 1).ilog2();
        self.seen = (self.seen + 1).min(15);
    }
}

/// The bits of `value`, without leading zeros.
#[inline(always)]
pub fn length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// A power of five that divides some prices. A scale leaves it in them, where the market moves by halves or quarters.
#[derive(Clone, Copy, Debug)]
pub struct Tick {
    size: i64,
    /// Their product wraps to 1.
    inverse: i64,
}

impl Tick {
    /// That of any prices.
    pub const ONE: Self = Self { size: 1, inverse: 1 };

    /// By their exponents.
    const ALL: [Self; 16] = {
        let (mut all, mut fives) = ([Self::ONE; 16], 1);
        while fives < all.len() {
            let Self { size, inverse } = all[fives - 1];
            all[fives] = Self { size: 5 * size, inverse: inverse.wrapping_mul(-0x3333_3333_3333_3333) };
            fives += 1;
        }
        all
    };

    /// How many ticks `value` is, which this divides.
    #[inline(always)]
    pub fn count(self, value: i64) -> i64 {
        value.wrapping_mul(self.inverse)
    }

    /// The same for any value, rounded towards zero.
    pub fn nearest(self, value: i64) -> i64 {
        value / self.size
    }

    /// What so many `ticks` are.
    #[inline(always)]
    pub fn times(self, ticks: i64) -> i64 {
        ticks.wrapping_mul(self.size)
    }
}

/// Writes or reads numbers. Each method returns what a reader gets, and only a writer asks for the `value`.
pub trait Coder {
    /// The lowest `count` bits of a number.
    fn bits(&mut self, count: u32, value: impl FnOnce() -> u64) -> u64;

    /// Up to 64, as that many zeros and a one.
    fn unary(&mut self, value: impl FnOnce() -> u32) -> u32;

    /// `value()` for a writer, and 0 for a reader.
    fn given(&self, value: impl FnOnce() -> u64) -> u64;

    /// One bit.
    #[inline(always)]
    fn flag(&mut self, value: impl FnOnce() -> bool) -> bool {
        self.bits(1, || value().into()) == 1
    }

    /// Any number, which is likely to be `shift` bits longer than `model` has it.
    #[inline(always)]
    fn shifted(&mut self, model: &mut Model, shift: u32, value: impl FnOnce() -> u64) -> u64 {
        let (order, value) = (model.order(shift), self.given(value));
        let more = self.unary(|| length(value >> order));
        // Its highest bit is known to be 1, unless it fits the order.
        let count = (order + more.saturating_sub(1)).min(63);
        let value = self.bits(count, || value) | u64::from(more > 0) << count;
        model.learn(value, shift);
        value
    }

    /// Any number.
    #[inline(always)]
    fn number(&mut self, model: &mut Model, value: impl FnOnce() -> u64) -> u64 {
        self.shifted(model, 0, value)
    }

    /// Any signed number, by its distance from `guess`.
    #[inline(always)]
    fn near(&mut self, model: &mut Model, shift: u32, guess: i64, value: impl FnOnce() -> i64) -> i64 {
        let zigzag = |rise: i64| (rise << 1 ^ rise >> 63).cast_unsigned();
        let code = self.shifted(model, shift, || zigzag(value().wrapping_sub(guess)));
        guess.wrapping_add((code >> 1).cast_signed() ^ -(code & 1).cast_signed())
    }

    /// A number up to `most`, in the bits that this takes or one fewer.
    #[inline(always)]
    fn up_to(&mut self, most: u64, value: impl FnOnce() -> u64) -> u64 {
        let (count, value) = ((most | 1).ilog2(), self.given(value));
        let low = self.bits(count, || value);
        low | self.bits(u32::from(low | 1 << count <= most), || value >> count) << count
    }

    /// The largest tick of some `prices`, or 1 if all ticks divide them, as they do zero.
    #[inline(always)]
    fn tick(&mut self, model: &mut Model, prices: impl Iterator<Item = i64>) -> Tick {
        const LARGEST: usize = Tick::ALL.len() - 1;
        // Where a tick does not divide a price, their count is so large that the product overflows.
        let divides = |tick: Tick, price| tick.count(price).checked_mul(tick.size).is_some();
        let fives = |mut fives: usize, price| {
            while !divides(Tick::ALL[fives], price) {
                fives -= 1;
            }
            fives
        };
        let fives = self.number(model, || (prices.fold(LARGEST, fives) % LARGEST) as u64);
        Tick::ALL[fives as usize % Tick::ALL.len()]
    }
}

/// A position in untrusted bits. Past their end it reads zeros, and fails its next check.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
    /// The most bytes that may be unpacked.
    room: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8], room: usize) -> Self {
        Self { bytes, at: 0, room }
    }

    /// At least the next 57 bits.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let word = rest.first_chunk().map_or_else(
            || rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
            |bytes| u64::from_le_bytes(*bytes),
        );
        word >> (self.at % 8)
    }

    #[inline(always)]
    fn few_bits(&mut self, count: u32) -> u64 {
        let value = self.peek() & ((1 << count) - 1);
        self.at += count as usize;
        value
    }

    /// Appends the next `count` bytes, which need not start with a byte.
    pub fn copy(&mut self, count: u64, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let count = usize::try_from(count).ok().filter(|count| *count <= self.bytes.len());
        let count = count.ok_or(Malformed("length past the end"))?;
        (0..count / 4).for_each(|_| out.extend_from_slice(&(self.few_bits(32) as u32).to_le_bytes()));
        (0..count % 4).for_each(|_| out.push(self.few_bits(8) as u8));
        self.check(out.len())
    }

    /// Fails if it has passed the end, or if so many bytes are more than may be `unpacked`.
    #[inline(always)]
    pub fn check(&self, unpacked: usize) -> Result<(), Malformed> {
        if self.at > 8 * self.bytes.len() {
            Err(Malformed("cut short"))
        } else if unpacked > self.room {
            Err(Malformed("it unpacks to too much"))
        } else {
            Ok(())
        }
    }

    /// Also passes the rest of a byte, which must be zeros. Says whether more bytes follow.
    pub fn next_run(&mut self, unpacked: usize) -> Result<bool, Malformed> {
        self.check(unpacked)?;
        let rest = self.few_bits((self.at.next_multiple_of(8) - self.at) as u32);
        if rest == 0 { Ok(self.at < 8 * self.bytes.len()) } else { Err(LEFT_OVER) }
    }

    /// The same, but fails if any do.
    pub fn finish(&mut self, unpacked: usize) -> Result<(), Malformed> {
        if self.next_run(unpacked)? { Err(LEFT_OVER) } else { Ok(()) }
    }
}

impl Coder for BitReader<'_> {
    #[inline(always)]
    fn bits(&mut self, count: u32, _: impl FnOnce() -> u64) -> u64 {
        if count <= 56 { self.few_bits(count) } else { self.few_bits(32) | self.few_bits(count - 32) << 32 }
    }

    #[inline(always)]
    fn unary(&mut self, _: impl FnOnce() -> u32) -> u32 {
        let mut zeros = self.peek().trailing_zeros();
        if zeros > 56 {
            self.at += 32;
            zeros = 32 + self.peek().trailing_zeros().min(32);
            self.at -= 32;
        }
        self.at += zeros as usize + 1;
        zeros
    }

    #[inline(always)]
    fn given(&self, _: impl FnOnce() -> u64) -> u64 {
        0
    }
}
