//! Refuses a float that may have been widened from a `float32`, in which 9101.1 has become 9101.099609375.

use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt, PyString};

/// Takes a value of any type.
pub fn refuse_widened(part: &str, value: &Bound<'_, PyAny>) -> Result<(), String> {
    let Some(wide) = wide_float(value).filter(|wide| may_be_widened(*wide)) else { return Ok(()) };
    Err(format!(
        "{part} {wide} may be {}, widened from a float32; send the frame of float32 itself, or give the number that you \
         mean as text or as a Decimal, as astype(str) does for a column",
        wide as f32
    ))
}

/// Whether it equals a `float32` that shows as another number.
fn may_be_widened(wide: f64) -> bool {
    let narrow = wide as f32;
    f64::from(narrow) == wide && !is_short(narrow) && narrow.to_string().parse() != Ok(wide)
}

/// A number of up to seven digits is the shortest form of the `float32` that it equals. This spares writing most out.
fn is_short(narrow: f32) -> bool {
    // The product is exact.
    let billionths = f64::from(narrow.abs()) * 1e9;
    let surplus_digits = (billionths as u64).checked_ilog10().unwrap_or(0).saturating_sub(6);
    billionths.fract() == 0.0 && (billionths as u64).is_multiple_of(10_u64.pow(surplus_digits))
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
