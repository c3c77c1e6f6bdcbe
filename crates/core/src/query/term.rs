//! Expressions over one row's columns, and their exact values.

use std::cmp::Ordering;

use ethnum::I256;
use num_bigint::BigInt;

use super::Column;
use super::fraction::{Fraction, Whole};
use crate::number::DECIMALS;
use crate::{Decimal, Value};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Term {
    Column(Column),
    Number(Decimal),
    Abs(Box<Self>),
    /// What a column with this expression shows. A name from `AS` stands for that.
    Rounded(Box<Self>),
    Pair(Operator, Box<[Self; 2]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
}

/// Gives the values of a row's proven columns.
pub(crate) type Cells<'a, 'r> = &'r dyn Fn(Column) -> Value<'a>;

impl Term {
    pub fn pair(self, operator: Operator, other: Self) -> Self {
        Self::Pair(operator, Box::new([self, other]))
    }

    /// The column that it merely names, or else [`Column::Computed`].
    pub fn column(&self) -> Column {
        if let Self::Column(column) = self { *column } else { Column::Computed }
    }

    /// What a result shows for it. It must [fit](Self::fits).
    pub fn value<'a>(&self, cells: Cells<'a, '_>) -> Value<'a> {
        match self {
            Self::Column(column) => cells(*column),
            Self::Rounded(term) => term.value(cells),
            _ => self.shown::<i128>(cells).or_else(|| self.shown::<BigInt>(cells)).unwrap_or(Value::Null),
        }
    }

    /// How its exact value compares with zero, unless it is null.
    pub fn sign(&self, cells: Cells<'_, '_>) -> Option<Ordering> {
        self.exact::<i128>(cells).map_or_else(|| self.exact::<BigInt>(cells)?.sign(), |it| it.sign())
    }

    fn shown<T: Whole>(&self, cells: Cells<'_, '_>) -> Option<Value<'static>> {
        self.exact::<T>(cells)?.rounded()
    }

    /// `None` if `T` is too narrow.
    fn exact<T: Whole>(&self, cells: Cells<'_, '_>) -> Option<Fraction<T>> {
        match self {
            Self::Column(column) => Fraction::of(cells(*column)),
            Self::Number(number) => Fraction::of(Value::Decimal(*number)),
            Self::Abs(term) => term.exact(cells)?.abs(),
            Self::Rounded(term) => Fraction::of(term.shown::<T>(cells)?),
            Self::Pair(operator, terms) => {
                let (left, right) = (terms[0].exact::<T>(cells)?, terms[1].exact(cells)?);
                match operator {
                    Operator::Add => left.plus(right),
                    Operator::Subtract => left.plus(right.negated()?),
                    Operator::Multiply => left.times(right),
                    Operator::Divide => left.over(right),
                }
            }
        }
    }

    /// Whether a [`Decimal`] holds its value whatever has traded.
    pub fn fits(&self) -> bool {
        self.size().whole_bits + decimal_bits(DECIMALS.into()) < I256::BITS
    }

    fn size(&self) -> Size {
        let exactly =
            |whole_bits, decimals: u8| Size { whole_bits, decimals: decimals.into(), divisor_bits: 0 };
        match self {
            Self::Column(Column::Count) => exactly(64, 0),
            Self::Column(Column::Volume) => exactly(64 + 35, DECIMALS),
            Self::Column(Column::Turnover) => exactly(64 + 35 + 34, 2 * DECIMALS),
            Self::Column(_) => exactly(34, DECIMALS),
            Self::Number(Decimal { units, decimals }) => exactly(
                I256::BITS - (units / I256::new(10).pow((*decimals).into())).leading_zeros(),
                *decimals,
            ),
            Self::Abs(term) => term.size(),
            Self::Rounded(term) => exactly(term.size().whole_bits, DECIMALS),
            Self::Pair(operator, terms) => terms[0].size().with(*operator, terms[1].size()),
        }
    }
}

/// Bounds on a value. It is under 2<sup>`whole_bits`</sup>, and is a whole number divided by 10<sup>`decimals`</sup> and by a
/// further divisor of up to 2<sup>`divisor_bits`</sup>.
#[derive(Clone, Copy)]
struct Size {
    whole_bits: u32,
    decimals: u32,
    divisor_bits: u32,
}

impl Size {
    fn with(self, operator: Operator, other: Self) -> Self {
        let divisor_bits = self.divisor_bits + other.divisor_bits;
        match operator {
            Operator::Add | Operator::Subtract => Self {
                whole_bits: self.whole_bits.max(other.whole_bits) + 1,
                decimals: self.decimals.max(other.decimals),
                divisor_bits,
            },
            Operator::Multiply => Self {
                whole_bits: self.whole_bits + other.whole_bits,
                decimals: self.decimals + other.decimals,
                divisor_bits,
            },
            Operator::Divide => {
                let whole_bits = other.divisor_bits + decimal_bits(other.decimals);
                let inverse = Self { whole_bits, decimals: 0, divisor_bits: whole_bits + other.whole_bits };
                self.with(Operator::Multiply, inverse)
            }
        }
    }
}

fn decimal_bits(digits: u32) -> u32 {
    (digits * 10).div_ceil(3)
}
