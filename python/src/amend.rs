//! Busts and corrections.

use std::path::PathBuf;
use std::pin::pin;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyFloat;
use tickproof_client::First;
use tickproof_core::{Price, Qty, Seq};
use tickproof_publisher::{
    AmendAck, AmendError, Amendment, AmendmentByRef, MAX_AMENDMENTS, PublisherFile, Sought, find_amendments,
};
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
type Values = (Option<Price>, Option<Qty>);

/// Each row has [`Amendment::COLUMNS`], or `by_ref` those of [`read_by_ref`]. It waits until all are signed.
#[pyfunction]
pub fn amend(py: Python<'_>, to: PathBuf, rows: &Bound<'_, PyAny>, by_ref: bool) -> PyResult<Vec<Acked>> {
    let file = PublisherFile::load(&to)?;
    let amendments = match by_ref {
        true => wait(py, find_amendments(&file, &read_all(rows, read_by_ref)?))?,
        false => read_all(rows, read)?,
    };
    let acks = wait(py, tickproof_publisher::amend(&file, &amendments))?;
    let acked = |(row, ack): (&Amendment, AmendAck)| (row.seq.0, ack.epoch, ack.is_repeat, ack.is_superseded);
    Ok(amendments.iter().zip(acks).map(acked).collect())
}

fn read_all<T>(
    rows: &Bound<'_, PyAny>,
    read: fn(&[Bound<'_, PyAny>; 9]) -> Result<T, Fault>,
) -> PyResult<Vec<T>> {
    let read = |(number, row): (u64, PyResult<Bound<'_, PyAny>>)| {
        read(&row?.extract()?).map_err(|fault| match fault {
            Fault::Bad(cause) => PyValueError::new_err(format!("row {number}: {cause}; no row was applied")),
            Fault::Raised(error) => error,
        })
    };
    (1..).zip(rows.try_iter()?.take(MAX_AMENDMENTS + 1)).map(read).collect()
}

/// Acts on Ctrl-C meanwhile.
fn wait<T: Send>(py: Python<'_>, request: impl Future<Output = Result<T, AmendError>> + Send) -> PyResult<T> {
    let (runtime, mut request) = (Builder::new_current_thread().enable_all().build()?, pin!(request));
    let outcome = loop {
        match py.detach(|| runtime.block_on(async { timeout(SIGNAL_CHECK, &mut request).await })) {
            Ok(outcome) => break outcome,
            Err(_) => py.check_signals()?,
        }
    };
    outcome.map_err(|error| match error {
        AmendError::Failed(error @ tickproof_publisher::PublishError::Unavailable { .. }) => {
            PublishError::new_err(format!("{error}; the rows may or may not be applied, so give them again"))
        }
        AmendError::Unmatched(_) | AmendError::Failed(tickproof_publisher::PublishError::Invalid(_)) => {
            value_error(error)
        }
        AmendError::Failed(error) => PublishError::new_err(error.to_string()),
    })
}

fn read(
    [action, seq, symbol, was_price, was_qty, price, qty, id, time]: &[Bound<'_, PyAny>; 9],
) -> Result<Amendment, Fault> {
    let was = (price_of("was_price", was_price)?, qty_of("was_qty", was_qty)?);
    let (now, id) = read_change(price, qty, id)?;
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
    Amendment::from_row(&code("action", action)?, trade, symbol_of(symbol)?, was, now, &id)
        .map_err(|error| error.to_string().into())
}

fn read_by_ref(
    [action, symbol, reference, time, was_price, was_qty, price, qty, id]: &[Bound<'_, PyAny>; 9],
) -> Result<AmendmentByRef, Fault> {
    let near_ns = code("time", time)?.trim().parse().and_then(First::time_ns);
    let near_ns = near_ns.map_err(|error| format!("time {time:?}: {error}"))?;
    let trade =
        Sought { symbol: symbol_of(symbol)?.into(), reference: code("ref", reference)?.into(), near_ns };
    let was = values(["was_price", "was_qty"], was_price, was_qty)?;
    let (now, id) = read_change(price, qty, id)?;
    AmendmentByRef::from_row(&code("action", action)?, trade, was, now, &id)
        .map_err(|error| error.to_string().into())
}

/// The new values and the id. The exchange compares the old values with the trade, and signs these unchecked.
fn read_change(
    price: &Bound<'_, PyAny>,
    qty: &Bound<'_, PyAny>,
    id: &Bound<'_, PyAny>,
) -> Result<(Values, String), Fault> {
    refuse_widened("price", price).and(refuse_widened("qty", qty))?;
    Ok((values(["price", "qty"], price, qty)?, if is_filled(id) { digits("id", id)? } else { String::new() }))
}

fn values(names: [&str; 2], price: &Bound<'_, PyAny>, qty: &Bound<'_, PyAny>) -> Result<Values, Fault> {
    Ok((
        is_filled(price).then(|| price_of(names[0], price)).transpose()?,
        is_filled(qty).then(|| qty_of(names[1], qty)).transpose()?,
    ))
}

/// `csv.DictReader` has the empty text for a missing value.
fn is_filled(value: &Bound<'_, PyAny>) -> bool {
    is_given(value) && !code("", value).is_ok_and(|text| text.trim().is_empty())
}

/// Like [`code`], and also for the floats that a frame makes of a column of integers that has a gap.
fn digits(part: &str, value: &Bound<'_, PyAny>) -> Result<String, String> {
    let float = value.cast::<PyFloat>().map(|float| float.value());
    match float {
        Ok(float) if float.fract() == 0.0 && float.abs() < EXACT_FLOAT => Ok(float.to_string()),
        _ => code(part, value).map(String::from),
    }
}
