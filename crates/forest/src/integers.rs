//! What the standard library lacks for integers.

/// The positions of the bits that are set, lowest first.
pub(crate) fn offsets(mask: impl Into<u128>) -> impl Iterator<Item = usize> + Clone {
    let masks = std::iter::successors(Some(mask.into()), |mask| Some(mask & mask.wrapping_sub(1)));
    masks.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

/// How many of the bits before `index` are set.
#[inline]
pub(crate) fn rank(bits: u128, index: usize) -> usize {
    (bits & ((1 << index) - 1)).count_ones() as usize
}

/// The greatest common divisor.
pub(crate) fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
