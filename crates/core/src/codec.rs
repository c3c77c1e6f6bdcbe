//! Canonical variable-length integers and length-checked reading.

use ethnum::{I256, U256};

/// Bytes that are no valid encoding. The text names what was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub &'static str);

/// A value with one byte encoding.
pub trait Encoded: Sized {
    /// Appends the encoding.
    fn encode(&self, out: &mut Vec<u8>);

    /// Reads one value.
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed>;

    /// The encoding alone.
    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut out);
        out
    }

    /// Reads a value that fills `bytes`.
    fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let value = Self::decode(&mut reader)?;
        reader.finish()?;
        Ok(value)
    }
}

impl<T: Encoded> Encoded for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.len() as u64);
        self.iter().for_each(|item| item.encode(out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        (0..reader.length()?).map(|_| T::decode(reader)).collect()
    }
}

/// A position in untrusted bytes. No method panics or allocates.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    /// The unread bytes.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// Whether all is read.
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Fails if anything is left.
    pub fn finish(&self) -> Result<(), Malformed> {
        if self.is_empty() { Ok(()) } else { Err(Malformed("bytes left over")) }
    }

    /// The next `count` bytes.
    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.rest.split_off(..count).ok_or(Malformed("cut short"))
    }

    /// The next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.rest.split_first_chunk().ok_or(Malformed("cut short"))?;
        self.rest = rest;
        Ok(*array)
    }

    /// The next byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.array().map(|[byte]| byte)
    }

    /// Steps over the next byte if it is `byte`, and says whether it was.
    #[inline]
    pub fn skip(&mut self, byte: u8) -> bool {
        self.rest.strip_prefix(&[byte]).map(|rest| self.rest = rest).is_some()
    }

    /// An unsigned LEB128 integer in its shortest form.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        // Lengths are as good as random, so a word is decoded whole where a loop would mispredict.
        let Some(word) = self.rest.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)) else {
            return self.varint_by_bytes();
        };
        let ends = !word & 0x8080_8080_8080_8080;
        let (length, value) = (ends.trailing_zeros() / 8 + 1, word & (ends ^ ends.wrapping_sub(1)));
        if ends == 0 || (length > 1) & (value >> (8 * (length - 1)) == 0) {
            return self.varint_by_bytes();
        }
        self.rest = &self.rest[length as usize..];
        Ok(without_high_bits(value))
    }

    /// Three varints. Short ones share a word, and then none waits for the length of the one before.
    #[inline(always)]
    pub fn three_varints(&mut self) -> Result<[u64; 3], Malformed> {
        const HIGH: u64 = 0x8080_8080_8080_8080;
        let word = self.rest.first_chunk().map_or(HIGH, |bytes| u64::from_le_bytes(*bytes));
        let first = !word & HIGH;
        let second = first & first.wrapping_sub(1);
        let third = second & second.wrapping_sub(1);
        // A last byte of zero after another is not the shortest form.
        let overlong = first & word << 8 & !((word & !HIGH) + !HIGH) & (third ^ third.wrapping_sub(1));
        if third == 0 || overlong != 0 {
            return Ok([self.varint()?, self.varint()?, self.varint()?]);
        }
        let ([a, b, c], bits) =
            ([first, second, third].map(|ends| ends.trailing_zeros() / 8 + 1), without_high_bits(word));
        self.rest = &self.rest[c as usize..];
        Ok([(0, a), (a, b), (b, c)].map(|(start, end)| (bits & !(u64::MAX << (7 * end))) >> (7 * start)))
    }

    fn varint_by_bytes(&mut self) -> Result<u64, Malformed> {
        let first = self.byte()?;
        let mut value = u64::from(first & 0x7f);
        if first < 0x80 {
            return Ok(value);
        }
        for shift in (7..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && byte != 0 && (shift < 63 || byte == 1) {
                return Ok(value);
            } else if byte < 0x80 {
                break;
            }
        }
        Err(Malformed("overlong integer"))
    }

    /// A varint that fits 32 bits.
    pub fn varint32(&mut self) -> Result<u32, Malformed> {
        u32::try_from(self.varint()?).map_err(|_| Malformed("integer out of range"))
    }

    /// A zigzag varint.
    #[inline]
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        self.varint().map(|value| (value >> 1).cast_signed() ^ -(value & 1).cast_signed())
    }

    /// A varint of up to 252 bits.
    #[inline(always)]
    pub fn wide(&mut self) -> Result<U256, Malformed> {
        let mut narrow = self.clone();
        let Ok(value) = narrow.varint() else { return self.wide_by_bytes() };
        *self = narrow;
        Ok(value.into())
    }

    #[cold]
    fn wide_by_bytes(&mut self) -> Result<U256, Malformed> {
        let mut value = U256::ZERO;
        for shift in (0..252u32).step_by(7) {
            let byte = self.byte()?;
            value |= U256::from(byte & 0x7f) << shift;
            match byte {
                0 => break,
                1..0x80 => return Ok(value),
                _ => {}
            }
        }
        Err(Malformed("overlong integer"))
    }

    /// A zigzag varint of up to 252 bits.
    #[inline(always)]
    pub fn wide_signed(&mut self) -> Result<I256, Malformed> {
        self.wide().map(|value| (value >> 1u32).as_i256() ^ -(value & 1).as_i256())
    }

    /// A count of items of at least one byte each, so never more than the bytes that remain.
    #[inline]
    pub fn length(&mut self) -> Result<usize, Malformed> {
        let length = usize::try_from(self.varint()?).ok().filter(|length| *length <= self.rest.len());
        length.ok_or(Malformed("length past the end"))
    }

    /// Bytes behind their length.
    #[inline]
    pub fn blob(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.length()?;
        self.take(length)
    }

    /// UTF-8 behind its length.
    #[inline]
    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        utf8(self.blob()?)
    }
}

/// The low seven bits of each byte, side by side.
#[inline(always)]
fn without_high_bits(mut word: u64) -> u64 {
    word = (word & 0x007f_007f_007f_007f) | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    word = (word & 0x0000_3fff_0000_3fff) | (word & 0x3fff_0000_3fff_0000) >> 2;
    (word & 0x0fff_ffff) | (word & 0x0fff_ffff_0000_0000) >> 4
}

/// Reads `bytes` as text.
pub fn utf8(bytes: &[u8]) -> Result<&str, Malformed> {
    str::from_utf8(bytes).map_err(|_| Malformed("text is not UTF-8"))
}

/// The writing side of [`Reader`].
pub trait Put {
    /// See [`Reader::varint`].
    fn put_varint(&mut self, value: u64);
    /// See [`Reader::signed`].
    fn put_signed(&mut self, value: i64);
    /// See [`Reader::wide`].
    fn put_wide(&mut self, value: U256);
    /// See [`Reader::wide_signed`].
    fn put_wide_signed(&mut self, value: I256);
    /// See [`Reader::blob`].
    fn put_blob(&mut self, bytes: &[u8]);
    /// Turns everything from `start` on into a blob, by inserting its length before it.
    fn close_blob(&mut self, start: usize);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        // As in reading, a word is written whole where a loop would mispredict. It must not grow the buffer.
        if value >> 28 == 0 && self.capacity() - self.len() >= 4 {
            let (more, start) = ((value | 1).ilog2() / 7, self.len());
            let groups = (value & 0x3fff | value << 2 & 0x3fff_0000) as u32;
            let word = (groups + (groups & 0x3f80_3f80)) | (0x0080_8080 >> (24 - 8 * more));
            self.extend_from_slice(&word.to_le_bytes());
            return self.truncate(start + 1 + more as usize);
        }
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn put_signed(&mut self, value: i64) {
        self.put_varint(((value << 1) ^ (value >> 63)).cast_unsigned());
    }

    #[inline]
    fn put_wide(&mut self, mut value: U256) {
        while value > U256::from(u64::MAX) {
            self.push(value.as_u8() | 0x80);
            value >>= 7u32;
        }
        self.put_varint(value.as_u64());
    }

    fn put_wide_signed(&mut self, value: I256) {
        self.put_wide(((value << 1u32) ^ (value >> 255u32)).as_u256());
    }

    #[inline]
    fn put_blob(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn close_blob(&mut self, start: usize) {
        let end = self.len();
        if end - start < 0x80 {
            return self.insert(start, (end - start) as u8);
        }
        self.put_varint((end - start) as u64);
        let mut prefix = [0; 10];
        let prefix = &mut prefix[..self.len() - end];
        prefix.copy_from_slice(&self[end..]);
        self.copy_within(start..end, start + prefix.len());
        self[start..start + prefix.len()].copy_from_slice(prefix);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_round_trip_at_every_width() {
        for bits in 0..250u32 {
            for value in [(I256::ONE << bits) - 1, I256::ONE << bits, -(I256::ONE << bits)] {
                let (mut out, mut roomy) = (Vec::new(), Vec::with_capacity(64));
                out.put_wide_signed(value);
                roomy.put_wide_signed(value);
                assert_eq!(out, roomy);
                assert_eq!(Reader::new(&out).wide_signed(), Ok(value));
                assert_eq!(Reader::new(&out).signed().ok(), i64::try_from(value).ok());
            }
        }
    }

    #[test]
    fn a_word_is_read_as_its_bytes_are() {
        for pattern in 0..5usize.pow(9) {
            let bytes = std::array::from_fn::<_, 9, _>(|place| {
                [0, 0x55, 0x7f, 0x80, 0xaa][pattern / 5usize.pow(place as u32) % 5]
            });
            let (mut whole, mut single) = (Reader::new(&bytes), Reader::new(&bytes));
            assert_eq!((whole.varint(), whole.rest()), (single.varint_by_bytes(), single.rest()));
            let (mut whole, mut single) = (Reader::new(&bytes), Reader::new(&bytes));
            let singly =
                (|| Ok([single.varint_by_bytes()?, single.varint_by_bytes()?, single.varint_by_bytes()?]))();
            assert_eq!((whole.three_varints(), whole.rest()), (singly, single.rest()));
        }
    }

    #[test]
    fn only_the_shortest_form_is_read() {
        for bytes in [&[0x80, 0][..], &[0x81, 0x80, 0], &[0x80, 0, 1], &[0xff; 40], &[0x80]] {
            assert!(Reader::new(bytes).varint().is_err());
            assert!(Reader::new(bytes).wide().is_err());
        }
    }
}
