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

/// The `items` by their rising `number`s. Equal ones keep their order.
pub(crate) fn sorted_by_number<'a, T, N: Into<u64>>(
    items: impl IntoIterator<Item = &'a T>,
    number: impl Fn(&T) -> N,
) -> Vec<&'a T> {
    const DIGIT_BITS: u32 = 8;
    let mut items = Vec::from_iter(items.into_iter().map(|item| (number(item).into(), item)));
    let (all, mut room) = (items.iter().fold(0, |all, (number, _)| all | number), items.clone());
    // Lanes, places and rows are small numbers, and two passes by digit take a third of the time of comparing.
    for shift in (0..u64::BITS - all.leading_zeros()).step_by(DIGIT_BITS as usize) {
        let (digit, mut starts) = (|number: u64| usize::from((number >> shift) as u8), [0; 1 << DIGIT_BITS]);
        items.iter().for_each(|(number, _)| starts[digit(*number)] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for item in &items {
            let start = &mut starts[digit(item.0)];
            (room[*start], *start) = (*item, *start + 1);
        }
        std::mem::swap(&mut items, &mut room);
    }
    items.into_iter().map(|(_, item)| item).collect()
}

/// The greatest common divisor.
pub(crate) fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

#[test]
fn sorting_by_number_is_a_stable_sort() {
    for (count, shift) in [(0, 0), (1, 0), (3000, 63), (3000, 55), (3000, 47), (3000, 0)] {
        let items = Vec::from_iter(
            (0..count).map(|nth: u64| (nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift, nth)),
        );
        let mut expected = Vec::from_iter(&items);
        expected.sort_by_key(|(number, _)| *number);
        assert_eq!(sorted_by_number(&items, |(number, _)| *number), expected);
    }
}
