//! Exact fractions. They are never reduced. See `journal/computed-columns.md`.

use std::cmp::Ordering;

use ethnum::I256;
use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{CheckedAdd, CheckedMul, CheckedSub, Signed, checked_pow};

use crate::number::DECIMALS;
use crate::{Decimal, Value};

/// A type of whole numbers. Nearly every row fits `i128`, and the others are worked out again as `BigInt`.
pub(super) trait Whole:
    Clone + Integer + Signed + CheckedAdd + CheckedSub + CheckedMul + From<u64>
{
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

/// `above` / `below` / 10<sup>`decimals`</sup>, or null if `below` is zero. Each method gives `None` if `T` is too narrow.
pub(super) struct Fraction<T> {
    above: T,
    /// Never negative.
    below: T,
    /// These stay apart so that they cancel, which keeps the others small.
    decimals: i32,
}

impl<T: Whole> Fraction<T> {
    pub fn of(value: Value<'_>) -> Option<Self> {
        let (above, below, decimals) = match value {
            Value::Null | Value::Symbol(_) => (T::zero(), T::zero(), 0),
            Value::Count(count) => (count.into(), T::one(), 0),
            Value::Decimal(Decimal { units, decimals }) => (T::from_wide(units)?, T::one(), decimals.into()),
        };
        Some(Self { above, below, decimals })
    }

    /// The same value with other `decimals`.
    fn with_decimals(mut self, decimals: i32) -> Option<Self> {
        let part = if decimals > self.decimals { &mut self.above } else { &mut self.below };
        *part = part.checked_mul(&checked_pow(T::from(10), decimals.abs_diff(self.decimals) as usize)?)?;
        Some(Self { decimals, ..self })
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
        if self.decimals != other.decimals {
            let decimals = self.decimals.max(other.decimals);
            return self.with_decimals(decimals)?.plus(other.with_decimals(decimals)?);
        } else if self.below == other.below {
            return Some(Self { above: self.above.checked_add(&other.above)?, ..self });
        }
        let above =
            self.above.checked_mul(&other.below)?.checked_add(&other.above.checked_mul(&self.below)?)?;
        Some(Self { above, below: self.below.checked_mul(&other.below)?, ..self })
    }

    pub fn times(self, other: Self) -> Option<Self> {
        Some(Self {
            above: self.above.checked_mul(&other.above)?,
            below: self.below.checked_mul(&other.below)?,
            decimals: self.decimals + other.decimals,
        })
    }

    pub fn over(self, other: Self) -> Option<Self> {
        match other.sign() {
            None | Some(Ordering::Equal) => Self::of(Value::Null),
            Some(Ordering::Less) => self.negated()?.over(other.negated()?),
            Some(Ordering::Greater) => {
                self.times(Self { above: other.below, below: other.above, decimals: -other.decimals })
            }
        }
    }

    /// Half to even, at 9 decimals.
    pub fn rounded(self) -> Option<Value<'static>> {
        if self.below.is_zero() {
            return Some(Value::Null);
        }
        let Self { above, below, .. } = self.with_decimals(DECIMALS.into())?;
        let (floor, rest) = above.div_mod_floor(&below);
        let half = rest.cmp(&below.checked_sub(&rest)?);
        let goes_up = half.is_gt() || half.is_eq() && floor.is_odd();
        let units = floor.checked_add(&u64::from(goes_up).into())?.into_wide()?;
        Some(Value::Decimal(Decimal { units, decimals: DECIMALS }))
    }
}
