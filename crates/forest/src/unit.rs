//! Powers of ten that divide their multiples by a shift and a multiplication, which is several times faster.

use tickproof_core::proof::stats::Scale;

/// One such power.
#[derive(Clone, Copy)]
pub(crate) struct Unit {
    pub power: u8,
    /// Of 5 to that power, modulo 2<sup>128</sup>.
    inverse: i128,
    /// The most of it that fit 64 bits.
    most: u64,
}

/// Up to that of a turnover: a step of price times one of quantity.
const UNITS: [Unit; 31] = {
    const FIFTH: i128 = (u128::MAX / 5 * 4 + 1).cast_signed();
    let (mut units, mut power) = ([Unit { power: 0, inverse: 1, most: u64::MAX }; 31], 1);
    while power < units.len() {
        let Unit { inverse, most, .. } = units[power - 1];
        units[power] = Unit { power: power as u8, inverse: inverse.wrapping_mul(FIFTH), most: most / 10 };
        power += 1;
    }
    units
};

impl Unit {
    #[inline]
    pub fn new(power: u8) -> Self {
        UNITS[usize::from(power)]
    }

    /// Those of a scale's prices and quantities.
    #[inline]
    pub fn of(scale: Scale) -> [Self; 2] {
        [scale.0 >> 4, scale.0 & 15].map(Self::new)
    }

    #[inline]
    pub fn count(self, multiple: u64) -> u64 {
        (multiple >> self.power).wrapping_mul(self.inverse as u64)
    }

    #[inline]
    pub fn count_signed(self, multiple: i64) -> i64 {
        (multiple >> self.power).wrapping_mul(self.inverse as i64)
    }

    #[inline]
    pub fn count_wide(self, multiple: i128) -> i128 {
        (multiple >> self.power).wrapping_mul(self.inverse)
    }

    #[inline]
    pub fn divides(self, value: u64) -> bool {
        value.wrapping_mul(self.inverse as u64).rotate_right(self.power.into()) <= self.most
    }

    /// Becomes the largest unit, of at most its own size, that divides `value`.
    #[inline]
    pub fn fit(&mut self, value: u64) {
        while !self.divides(value) {
            *self = Self::new(self.power - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::proof::stats::{MAX_POWER, ten_to};

    use super::*;

    #[test]
    fn it_divides_as_division_does() {
        let factors = [0, 1, 2, 5, 7, 10, 25, 999, 9223, 18_446, u64::MAX];
        for (power, factor) in (0..=MAX_POWER).flat_map(|power| factors.map(|factor| (power, factor))) {
            let (value, mut unit) = (factor.wrapping_mul(ten_to(power)), Unit::new(MAX_POWER));
            unit.fit(value);
            let largest = (0..=MAX_POWER).rfind(|power| value.is_multiple_of(ten_to(*power)));
            assert_eq!(Some(unit.power), largest);
            let count = value / ten_to(unit.power);
            assert_eq!((unit.count(value), unit.count_wide(-i128::from(value))), (count, -i128::from(count)));
            if let Ok(value) = i64::try_from(value) {
                assert_eq!(unit.count_signed(-value), -count.cast_signed());
            }
        }
    }
}
