//! Busts and corrections.

use std::path::PathBuf;
use std::pin::pin;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyFloat;
use tickproof_core::Seq;
use tickproof_publisher::{AmendAck, AmendError, Amendment, MAX_AMENDMENTS, PublisherFile};
use tokio::runtime::Builder;
use tokio::time::timeout;

use crate::errors::value_error;
use crate::floats::refuse_widened;
use crate::publish::{PublishError, SIGNAL_CHECK};
use crate::submission::{Fault, code, is_given, price_of, qty_of, symbol_of};

/// The largest integer below which a float has every other.
const EXACT_FLOAT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// The trade's sequence number, and then the fields of an [`AmendAck`].
type Acked = (u64, u64, bool, bool);

/// Each row has [`Amendment::COLUMNS`]. It waits until all are signed.
#[pyfunction]
pub fn amend(py: Python<'_>, to: PathBuf, rows: &Bound<'_, PyAny>) -> PyResult<Vec<Acked>> {
    let (file, mut amendments) = (PublisherFile::load(&to)?, Vec::new());
    for (number, row) in (1_u64..).zip(rows.try_iter()?.take(MAX_AMENDMENTS + 1)) {
        amendments.push(read(&row?.extract()?).map_err(|fault| match fault {
            Fault::Bad(cause) => PyValueError::new_err(format!("row {number}: {cause}; no row was applied")),
            Fault::Raised(error) => error,
        })?);
    }
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let mut amending = pin!(tickproof_publisher::amend(&file, &amendments));
    let outcome = loop {
        match py.detach(|| runtime.block_on(async { timeout(SIGNAL_CHECK, &mut amending).await })) {
            Ok(outcome) => break outcome,
            Err(_) => py.check_signals()?,
        }
    };
    let acks = outcome.map_err(|error| match error {
        AmendError::Failed(error @ tickproof_publisher::PublishError::Unavailable { .. }) => {
            PublishError::new_err(format!("{error}; the rows may or may not be applied, so give them again"))
        }
        AmendError::Unmatched(_) | AmendError::Failed(tickproof_publisher::PublishError::Invalid(_)) => {
            value_error(error)
        }
        AmendError::Failed(error) => PublishError::new_err(error.to_string()),
    })?;
    let acked = |(row, ack): (&Amendment, AmendAck)| (row.seq.0, ack.epoch, ack.is_repeat, ack.is_superseded);
    Ok(amendments.iter().zip(acks).map(acked).collect())
}

fn read(
    [action, seq, symbol, was_price, was_qty, price, qty, id, time]: &[Bound<'_, PyAny>; 9],
) -> Result<Amendment, Fault> {
    // `csv.DictReader` has the empty text for a missing value.
    let is_filled = |value: &Bound<'_, PyAny>| {
        is_given(value) && !code("", value).is_ok_and(|text| text.trim().is_empty())
    };
    let was = (price_of("was_price", was_price)?, qty_of("was_qty", was_qty)?);
    // The exchange compares the old numbers with the trade, and signs the new ones unchecked.
    refuse_widened("price", price).and(refuse_widened("qty", qty))?;
    let price = is_filled(price).then(|| price_of("price", price)).transpose()?;
    let qty = is_filled(qty).then(|| qty_of("qty", qty)).transpose()?;
    let id = if is_filled(id) { digits("id", id)? } else { String::new() };
    let number = digits("seq", seq)?
        .trim()
        .parse()
        .map_err(|_| format!("seq {seq:?} is not a trade's sequence number"))?;
    let time_ns = digits("was_time_ns", time)
        .map_err(|cause| format!("{cause}; a float has lost its last digits"))?
        .trim()
        .parse()
        .map_err(|_| format!("was_time_ns {time:?} is not a trade's time in nanoseconds"))?;
    let trade = (Seq(number), time_ns);
    Amendment::from_row(&code("action", action)?, trade, symbol_of(symbol)?, was, (price, qty), &id)
        .map_err(|error| error.to_string().into())
}

/// Like [`code`], and also for the floats that a frame makes of a column of integers that has a gap.
fn digits(part: &str, value: &Bound<'_, PyAny>) -> Result<String, String> {
    let float = value.cast::<PyFloat>().map(|float| float.value());
    match float {
        Ok(float) if float.fract() == 0.0 && float.abs() < EXACT_FLOAT => Ok(float.to_string()),
        _ => code(part, value).map(String::from),
    }
}
