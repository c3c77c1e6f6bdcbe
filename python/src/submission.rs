//! Python's values as the fields of a trade.

use std::borrow::Cow;
use std::fmt::Display;
use std::str::FromStr;

use pyo3::exceptions::PyArithmeticError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyFloat, PyInt, PyString};
use tickproof_core::{NumberError, Price, Qty, Side, Submission};
use tickproof_publisher::{RowError, RowRules, Sums, TradeBatch};

use crate::floats::refuse_widened;

/// The significant digits that a float is sure to keep. Any beyond them come from its arithmetic.
const FLOAT_DIGITS: usize = 15;

/// Why a row is not taken.
pub enum Fault {
    Bad(String),
    /// Python's own, such as the `KeyboardInterrupt` that writing out a number can raise. It says nothing of the row.
    Raised(PyErr),
}

impl From<String> for Fault {
    fn from(cause: String) -> Self {
        Self::Bad(cause)
    }
}

impl From<RowError> for Fault {
    fn from(error: RowError) -> Self {
        let remedy = match error {
            RowError::Total(_) | RowError::Sum => {
                "; drop the row, or give Publisher no_totals=True if every row is a trade"
            }
            RowError::Unlisted(_) => "; drop the row, or add the symbol to the Publisher's symbols",
            RowError::Kind(_) => {
                "; say what the values mean, as in Publisher's kinds={'odd': ['I', 'X'], 'regular': '*'}"
            }
            RowError::Code(_) => {
                "; add it to the Publisher's kinds, where 'regular': '*' covers all the rest"
            }
            RowError::Action(_) => {
                "; drop the row, and give a bust or correction to amend(). If it is a trade, \
                 give Publisher actions={'new': 'T'} with \
                 that value, or rename the column to side if it holds sides"
            }
            _ => "",
        };
        Self::Bad(format!("{error}{remedy}"))
    }
}

/// Appends a row, or says what is wrong with it. The row has its symbol, price, quantity, side, ref, action and kind, and then
/// its ignored fields. It may stop after the quantity.
pub fn push(
    batch: &mut TradeBatch,
    rules: &RowRules,
    sums: &mut Sums,
    row: &[Bound<'_, PyAny>],
) -> Result<(), Fault> {
    let [symbol, price, qty, rest @ ..] = row else { return Err(Fault::Bad("it is short".into())) };
    let none = symbol.py().None().into_bound(symbol.py());
    let [side, reference, action, kind] =
        [0, 1, 2, 3].map(|at| rest.get(at).filter(|value| is_given(value)).unwrap_or(&none));
    if !action.is_none() {
        rules.check_action(&action.str().map_err(Fault::Raised)?.to_string_lossy())?;
    }
    let symbol = symbol_of(symbol)?;
    let is_side =
        |known: &Side| text(side).is_some_and(|word| word.eq_ignore_ascii_case(known.name().unwrap_or("")));
    let side = Side::ALL
        .into_iter()
        .find(is_side)
        .ok_or_else(|| format!("side {side:?} is not 'buy', 'sell' or None"))?;
    let reference = code("ref", reference)?;
    refuse_widened("price", price).and(refuse_widened("qty", qty))?;
    let (price, qty) = (price_of("price", price)?, qty_of("qty", qty)?);
    let others = rest.iter().skip(3).filter_map(text).map(str::as_bytes);
    let kind = rules.kind(&code("kind", kind)?)?;
    let trade = rules.admit(Submission { symbol, price, qty, side, reference: &reference }, others)?;
    rules.check_sums(sums, &trade)?;
    batch.push_as(kind, &trade);
    Ok(())
}

/// A frame has NaN for a missing value.
pub fn is_given(value: &Bound<'_, PyAny>) -> bool {
    !value.cast::<PyFloat>().is_ok_and(|float| float.value().is_nan())
}

pub fn symbol_of<'a>(value: &'a Bound<'_, PyAny>) -> Result<&'a str, String> {
    text(value).ok_or_else(|| format!("the symbol {value:?} is no text"))
}

pub fn price_of(part: &str, value: &Bound<'_, PyAny>) -> Result<Price, Fault> {
    billionths(value).map(Price).map_or_else(|| number(part, value), Ok)
}

pub fn qty_of(part: &str, value: &Bound<'_, PyAny>) -> Result<Qty, Fault> {
    billionths(value).and_then(|qty| qty.try_into().ok()).map(Qty).map_or_else(|| number(part, value), Ok)
}

/// What [`number`] gives for most integers and floats, without writing them out.
fn billionths(value: &Bound<'_, PyAny>) -> Option<i64> {
    if value.is_exact_instance_of::<PyInt>() {
        return value.extract::<i64>().ok()?.checked_mul(1_000_000_000);
    }
    let float = value.cast::<PyFloat>().ok()?.value();
    let units = (float * 1e9).round();
    // No two numbers of so few digits have the same float, so these are its shortest digits.
    (units.abs() < 10_f64.powi(FLOAT_DIGITS as i32) && units / 1e9 == float).then_some(units as i64)
}

/// `None` is the empty text.
fn text<'a>(value: &'a Bound<'_, PyAny>) -> Option<&'a str> {
    if value.is_none() { Some("") } else { value.cast::<PyString>().ok()?.to_str().ok() }
}

/// Text, or an integer's digits.
pub fn code<'a>(part: &str, value: &'a Bound<'_, PyAny>) -> Result<Cow<'a, str>, String> {
    if value.is_instance_of::<PyBool>() {
        return Err(format!(
            "the {part} {value:?} is no text or integer; convert it with astype(str) or astype(int)"
        ));
    }
    let digits = || Some(value.extract::<i128>().ok()?.to_string().into());
    text(value)
        .map(Cow::from)
        .or_else(digits)
        .ok_or_else(|| format!("the {part} {value:?} is no text or integer"))
}

fn number<T: FromStr<Err = NumberError> + PartialEq + Display>(
    part: &str,
    value: &Bound<'_, PyAny>,
) -> Result<T, Fault> {
    let shown =
        as_shown(value).map_err(Fault::Raised)?.map_err(|error| format!("{part} {value:?} {error}"))?;
    // A narrow float stands both for its shortest digits and for the number that it equals.
    match narrow_float(value).and_then(|exact| exact.to_string().parse::<T>().ok()) {
        Some(exact) if exact != shown => Err(Fault::Bad(format!(
            "{part} {value:?} may be {shown} or {exact}; choose the first with astype(str), or the second with \
             astype('float64').astype(str)"
        ))),
        _ => Ok(shown),
    }
}

/// The value of a NumPy float that has fewer bits than Python's.
fn narrow_float(value: &Bound<'_, PyAny>) -> Option<f64> {
    if value.is_instance_of::<PyFloat>()
        || value.is_instance_of::<PyInt>()
        || value.is_instance_of::<PyString>()
    {
        return None;
    }
    let name = value.get_type().name().ok()?;
    (name == "float32" || name == "float16").then(|| value.extract().ok())?
}

fn as_shown<T: FromStr<Err = NumberError>>(value: &Bound<'_, PyAny>) -> PyResult<Result<T, NumberError>> {
    if let Ok(float) = value.cast::<PyFloat>() {
        let float = float.value();
        return Ok(float.to_string().parse().or_else(|_| {
            let kept: f64 =
                format!("{float:.0$e}", FLOAT_DIGITS - 1).parse().map_err(|_| NumberError::Syntax)?;
            kept.to_string().parse()
        }));
    }
    if value.is_instance_of::<PyBool>() {
        return Ok(Err(NumberError::Syntax));
    }
    let written = value.str()?;
    let Ok(written) = written.to_str() else { return Ok(Err(NumberError::Syntax)) };
    if !written.contains(['e', 'E']) {
        return Ok(written.parse());
    }
    let plain = || {
        let decimal = value.py().import("decimal")?.getattr("Decimal")?.call1((written,))?;
        // A larger exponent gives no price or quantity, only a very long text.
        let is_modest = decimal.call_method0("adjusted")?.extract::<i64>()?.abs() <= 100;
        is_modest.then(|| decimal.call_method1("__format__", ("f",))?.extract::<String>()).transpose()
    };
    match plain() {
        Ok(Some(plain)) => Ok(plain.parse()),
        Err(error) if !error.is_instance_of::<PyArithmeticError>(value.py()) => Err(error),
        _ => Ok(Err(NumberError::Syntax)),
    }
}
