//! Exact fixed-point numbers.

use std::{fmt, str::FromStr};

use ethnum::I256;

/// Decimals in a price or a quantity.
pub(crate) const DECIMALS: u8 = 9;

/// A price in billionths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Price(pub i64);

/// A quantity in billionths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Qty(pub u64);

/// `units` × 10<sup>−`decimals`</sup>. It prints without an exponent or trailing zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Decimal {
    /// The digits.
    pub units: I256,
    /// How many of them follow the point: 18 for turnover, otherwise 9.
    pub decimals: u8,
}

/// Why text is no price or quantity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NumberError {
    /// Anything but digits with an optional sign and point.
    #[error("is not a decimal number such as 9101.25")]
    Syntax,
    /// Numbers are never rounded.
    #[error("has more than 9 decimals")]
    TooPrecise,
    /// The price does not fit 64 bits.
    #[error("is outside the price range of ±9223372036.854775807")]
    PriceRange,
    /// The quantity is negative or does not fit 64 bits.
    #[error("is outside the quantity range of 0 to 18446744073.709551615")]
    QtyRange,
}

/// Billionths, saturating far outside the range of either type.
pub(crate) fn parse_units(text: &str) -> Result<i128, NumberError> {
    let digits = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    if whole.len() + fraction.len() == 0 || !whole.bytes().chain(fraction.bytes()).all(|b| b.is_ascii_digit())
    {
        return Err(NumberError::Syntax);
    }
    let fraction = fraction.trim_end_matches('0');
    let padding = usize::from(DECIMALS).checked_sub(fraction.len()).ok_or(NumberError::TooPrecise)?;
    let append = |units: i128, digit: u8| (units * 10 + i128::from(digit - b'0')).min(1 << 80);
    let units = whole.bytes().chain(fraction.bytes()).fold(0, append) * 10i128.pow(padding as u32);
    Ok(if text.starts_with('-') { -units } else { units })
}

impl FromStr for Price {
    type Err = NumberError;

    fn from_str(text: &str) -> Result<Self, NumberError> {
        i64::try_from(parse_units(text)?).map(Self).map_err(|_| NumberError::PriceRange)
    }
}

impl FromStr for Qty {
    type Err = NumberError;

    fn from_str(text: &str) -> Result<Self, NumberError> {
        u64::try_from(parse_units(text)?).map(Self).map_err(|_| NumberError::QtyRange)
    }
}

impl From<Price> for Decimal {
    fn from(price: Price) -> Self {
        Self { units: price.0.into(), decimals: DECIMALS }
    }
}

impl From<Qty> for Decimal {
    fn from(qty: Qty) -> Self {
        Self { units: qty.0.into(), decimals: DECIMALS }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = usize::from(self.decimals);
        let digits = format!("{:01$}", self.units.unsigned_abs(), decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        let fraction = fraction.trim_end_matches('0');
        let sign = if self.units < 0 { "-" } else { "" };
        let point = if fraction.is_empty() { "" } else { "." };
        f.pad(&[sign, whole, point, fraction].concat())
    }
}

impl fmt::Display for Price {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Decimal::from(*self).fmt(f)
    }
}

impl fmt::Display for Qty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Decimal::from(*self).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips() {
        for text in ["0", "-0.000000001", "9101.25", "100", "9223372036.854775807"] {
            assert_eq!(text.parse::<Price>().unwrap().to_string(), text);
        }
        assert_eq!("+1.5000000000".parse(), Ok(Qty(1_500_000_000)));
    }

    #[test]
    fn nothing_is_rounded_or_wrapped() {
        assert_eq!("0.0000000001".parse::<Price>(), Err(NumberError::TooPrecise));
        assert_eq!("9".repeat(60).parse::<Price>(), Err(NumberError::PriceRange));
        assert_eq!("-1".parse::<Qty>(), Err(NumberError::QtyRange));
        for text in ["", ".", "-", "1e3", "1,5", "1.2.3", "--1"] {
            assert_eq!(text.parse::<Price>(), Err(NumberError::Syntax));
        }
    }
}
