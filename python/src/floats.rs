//! Tells a column of floats from one that was widened from `float32`, in which 9101.1 has become 9101.099609375.

use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt, PyString};
use rustc_hash::FxHashMap;

/// The decimals that the feed can carry.
const DECIMALS: usize = 9;

/// The floats of one column. Each symbol is judged by itself, since another may come from another source.
#[derive(Default)]
pub struct Floats(FxHashMap<String, OfSymbol>);

#[derive(Default)]
struct OfSymbol {
    /// The most decimals of any that no `float32` equals. The symbol needs no widening to have that many.
    own_decimals: Option<usize>,
    /// The first with the most decimals, among those that may have been widened.
    doubt: Option<Doubt>,
}

struct Doubt {
    row: u64,
    decimals: usize,
    narrow: f32,
}

impl Floats {
    /// Takes in a value of any type, which was read as so many `billionths`.
    pub fn add(&mut self, row: u64, symbol: &str, value: &Bound<'_, PyAny>, billionths: u64) {
        let Some(wide) = wide_float(value) else { return };
        let narrow = wide as f32;
        let is_own = f64::from(narrow) != wide;
        if !is_own && !shows_otherwise(narrow, billionths) {
            return;
        }
        let fits = |kept: &usize| billionths.is_multiple_of(10_u64.pow((DECIMALS - kept) as u32));
        let decimals = (0..DECIMALS).find(fits).unwrap_or(DECIMALS);
        let known = match self.0.get_mut(symbol) {
            Some(known) => known,
            None => self.0.entry(symbol.into()).or_default(),
        };
        if is_own {
            known.own_decimals = known.own_decimals.max(Some(decimals));
        } else if known.doubt.as_ref().is_none_or(|doubt| doubt.decimals < decimals) {
            known.doubt = Some(Doubt { row, decimals, narrow });
        }
    }

    /// The first row that may have been widened and what to say of it, given the column's `earlier` floats.
    pub fn check(&self, part: &str, earlier: &Self) -> Result<(), (u64, String)> {
        let doubts = self.0.iter().filter_map(|(symbol, OfSymbol { own_decimals, doubt })| {
            let before = || earlier.0.get(symbol).and_then(|known| known.own_decimals);
            doubt.as_ref().filter(|doubt| Some(doubt.decimals) > before().max(*own_decimals))
        });
        let Some(&Doubt { row, narrow, .. }) = doubts.min_by_key(|doubt| doubt.row) else { return Ok(()) };
        let cause = format!(
            "{part} {} may be {narrow}, widened from a float32; send the frame of float32 itself, or give the number that you \
             mean as text or as a Decimal",
            f64::from(narrow)
        );
        Err((row, cause))
    }

    /// Keeps what `later` floats have shown, which have passed their check.
    pub fn learn(&mut self, later: Self) {
        for (symbol, OfSymbol { own_decimals, .. }) in later.0 {
            let known = self.0.entry(symbol).or_default();
            known.own_decimals = known.own_decimals.max(own_decimals);
        }
    }
}

/// Whether a `float32` that equals so many `billionths` shows as another number.
fn shows_otherwise(narrow: f32, billionths: u64) -> bool {
    // A number of up to seven digits is the shortest form of the `float32` that it equals.
    let surplus_digits = billionths.checked_ilog10().unwrap_or(0).saturating_sub(6);
    if billionths.is_multiple_of(10_u64.pow(surplus_digits)) {
        return false;
    }
    narrow.to_string().parse() != Ok(f64::from(narrow))
}

/// The value of a float, or of Arrow's `float32` scalar, which shows its widened digits.
fn wide_float(value: &Bound<'_, PyAny>) -> Option<f64> {
    match value.cast::<PyFloat>() {
        Ok(float) => Some(float.value()),
        Err(_) if value.is_instance_of::<PyString>() || value.is_instance_of::<PyInt>() => None,
        Err(_) if value.get_type().name().ok()? != "FloatScalar" => None,
        Err(_) => value.call_method0("as_py").ok()?.extract().ok(),
    }
}
