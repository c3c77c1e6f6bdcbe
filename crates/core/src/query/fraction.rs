//! Exact fractions. They are never reduced, since that takes longer than all the rest. See `journal/computed-columns.md`.

use std::cmp::Ordering;

use ethnum::I256;
use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{CheckedAdd, CheckedMul, CheckedSub, Signed};

use crate::number::DECIMALS;
use crate::{Decimal, Value};

/// A type of whole numbers. Nearly every row fits `i128`, and the others are worked out again as `BigInt`.
pub(super) trait Whole: Integer + Signed + CheckedAdd + CheckedSub + CheckedMul + From<u64> {
    fn from_wide(wide: I256) -> Option<Self>;
    fn into_wide(self) -> Option<I256>;
}

impl Whole for i128 {
    fn from_wide(wide: I256) -> Option<Self> {
        wide.try_into().ok()
    }

    fn into_wide(self) -> Option<I256> {
        Some(self.into())
    }
}

impl Whole for BigInt {
    fn from_wide(wide: I256) -> Option<Self> {
        Some(Self::from_signed_bytes_le(&wide.to_le_bytes()))
    }

    fn into_wide(self) -> Option<I256> {
        let low = u128::try_from(&self & Self::from(u128::MAX)).ok()?;
        Some(I256::from_words((self >> 128u8).try_into().ok()?, low.cast_signed()))
    }
}

/// It is null if `below` is zero. Each method gives `None` if `T` is too narrow.
pub(super) struct Fraction<T> {
    above: T,
    /// Never negative.
    below: T,
}

impl<T: Whole> Fraction<T> {
    pub fn of(value: Value<'_>) -> Option<Self> {
        let (above, below) = match value {
            Value::Null | Value::Symbol(_) => (T::zero(), 0),
            Value::Count(count) => (count.into(), 1),
            Value::Decimal(Decimal { units, decimals }) => (T::from_wide(units)?, 10u64.pow(decimals.into())),
        };
        Some(Self { above, below: below.into() })
    }

    pub fn sign(&self) -> Option<Ordering> {
        (!self.below.is_zero()).then(|| self.above.cmp(&T::zero()))
    }

    pub fn negated(self) -> Option<Self> {
        Some(Self { above: T::zero().checked_sub(&self.above)?, ..self })
    }

    pub fn abs(self) -> Option<Self> {
        if self.above.is_negative() { self.negated() } else { Some(self) }
    }

    pub fn plus(self, other: Self) -> Option<Self> {
        if self.below == other.below {
            return Some(Self { above: self.above.checked_add(&other.above)?, ..self });
        }
        let above =
            self.above.checked_mul(&other.below)?.checked_add(&other.above.checked_mul(&self.below)?)?;
        Some(Self { above, below: self.below.checked_mul(&other.below)? })
    }

    pub fn times(self, other: Self) -> Option<Self> {
        Some(Self {
            above: self.above.checked_mul(&other.above)?,
            below: self.below.checked_mul(&other.below)?,
        })
    }

    pub fn over(self, other: Self) -> Option<Self> {
        match other.sign() {
            None | Some(Ordering::Equal) => Self::of(Value::Null),
            Some(Ordering::Less) => self.negated()?.over(other.negated()?),
            Some(Ordering::Greater) => self.times(Self { above: other.below, below: other.above }),
        }
    }

    /// Half to even, at 9 decimals.
    pub fn rounded(self) -> Option<Value<'static>> {
        if self.below.is_zero() {
            return Some(Value::Null);
        }
        let (floor, rest) =
            self.above.checked_mul(&10u64.pow(DECIMALS.into()).into())?.div_mod_floor(&self.below);
        let half = rest.cmp(&self.below.checked_sub(&rest)?);
        let goes_up = half.is_gt() || half.is_eq() && floor.is_odd();
        let units = floor.checked_add(&u64::from(goes_up).into())?.into_wide()?;
        Some(Value::Decimal(Decimal { units, decimals: DECIMALS }))
    }
}
