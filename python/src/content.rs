//! Turns a result's content into Python objects, and only when it is asked for.

use std::hash::Hash;

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyByteArray, PyDict, PyList, PyString, PyTuple, PyType};
use pyo3::{IntoPyObjectExt, intern};
use rustc_hash::FxHashMap;
use tickproof_client::{Decimal, Rows, Trade, TradeWindow, Value};
use tickproof_core::{Price, Qty, Seq, Side, TradeKind};

use crate::errors::value_error;

/// From here on, pausing the cycle collector saves more than it costs.
const MANY_TRADES: usize = 500;

type Object<'py> = Bound<'py, PyAny>;
/// A trade's fields, as a pickle holds them.
type PlainTrade<Text> = (u64, u64, Text, i64, u64, u8, Text);

/// Through text, which is exact whatever the precision of the caller's decimal context.
fn decimal(py: Python<'_>, value: Decimal) -> PyResult<Object<'_>> {
    static DECIMAL: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let mut digits = Vec::with_capacity(32);
    tickproof_json::write_decimal(&mut digits, value);
    DECIMAL.import(py, "decimal", "Decimal")?.call1((PyString::from_bytes(py, &digits)?,))
}

fn cell<'py>(py: Python<'py>, value: Value<'_>) -> PyResult<Object<'py>> {
    match value {
        Value::Null => Ok(py.None().into_bound(py)),
        Value::Symbol(symbol) => Ok(text(py, symbol)),
        Value::Count(count) => count.into_bound_py_any(py),
        Value::Decimal(value) => decimal(py, value),
    }
}

/// The nearest float.
#[inline]
fn float(Decimal { units, decimals }: Decimal) -> f64 {
    match i64::try_from(units) {
        // Both operands are exact, so the division rounds once.
        Ok(small) if small.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && decimals == 9 => small as f64 / 1e9,
        _ => format!("{units}e-{decimals}").parse().expect("digits and an exponent are a float"),
    }
}

/// The rows of an aggregate.
#[pyclass(frozen, module = "tickproof._native")]
pub struct Table(pub Arc<Rows>);

#[pymethods]
impl Table {
    fn columns(&self) -> Vec<&str> {
        self.0.names().collect()
    }

    /// What each column would be called without `AS`, which tells its type.
    fn sources(&self) -> Vec<&'static str> {
        self.0.columns().iter().map(|column| column.name()).collect()
    }

    fn rows<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyDict>>> {
        let names: Vec<_> = self.columns().into_iter().map(|name| PyString::intern(py, name)).collect();
        let mut rows = Vec::new();
        for row in self.0.iter() {
            let cells = PyDict::new(py);
            for (name, (_, value)) in names.iter().zip(row.values()) {
                cells.set_item(name, cell(py, value)?)?;
            }
            rows.push(cells);
        }
        Ok(rows)
    }

    /// A column of decimals as the nearest floats, packed for NumPy. A null is NaN.
    fn floats<'py>(&self, py: Python<'py>, column: usize) -> Bound<'py, PyByteArray> {
        let cells = self.0.iter().map(|row| match row.at(column) {
            Value::Decimal(value) => float(value),
            _ => f64::NAN,
        });
        PyByteArray::new(py, &Vec::from_iter(cells.flat_map(f64::to_ne_bytes)))
    }

    /// A column's values.
    fn cells<'py>(&self, py: Python<'py>, column: usize) -> PyResult<Vec<Object<'py>>> {
        self.0.iter().map(|row| cell(py, row.at(column))).collect()
    }
}

/// The trades in one result's window.
#[pyclass(frozen, module = "tickproof._native")]
#[derive(Clone)]
pub struct Tape {
    pub window: TradeWindow,
    /// Whether its query counts any kind but the regular one. Only then is the kind a field of each trade.
    #[pyo3(get)]
    pub names_kinds: bool,
}

#[pymethods]
impl Tape {
    /// Only for unpickling, which is as trustworthy as the pickle. `kinds` has those that are not regular, by `seq`,
    /// if the query names any.
    #[new]
    #[pyo3(signature = (trades, kinds = None))]
    fn new(trades: Vec<PlainTrade<String>>, kinds: Option<FxHashMap<u64, String>>) -> PyResult<Self> {
        let trade = |(seq, time_ns, symbol, price, qty, side, reference): PlainTrade<String>| {
            let side = *Side::ALL.get(usize::from(side)).ok_or_else(|| value_error("no such side"))?;
            let (symbol, reference) = (symbol.into(), reference.into());
            let name = kinds.as_ref().and_then(|kinds| kinds.get(&seq));
            let kind = name.map_or("", String::as_str).parse().map_err(value_error)?;
            Ok(Trade {
                seq: Seq(seq),
                time_ns,
                symbol,
                price: Price(price),
                qty: Qty(qty),
                side,
                reference,
                kind,
            })
        };
        let mut window = TradeWindow::default();
        window.extend(trades.into_iter().map(trade).collect::<PyResult<_>>()?);
        Ok(Self { window, names_kinds: kinds.is_some() })
    }

    fn __getnewargs__<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<(Bound<'py, PyList>, Option<Bound<'py, PyDict>>)> {
        let (trades, kinds) = (PyList::empty(py), PyDict::new(py));
        self.window.visit(
            self.window.len(),
            |Trade { seq, time_ns, symbol, price, qty, side, reference, kind }| {
                if !kind.is_regular() {
                    kinds.set_item(seq.0, kind.name())?;
                }
                let plain: PlainTrade<&str> =
                    (seq.0, *time_ns, symbol, price.0, qty.0, *side as u8, reference);
                trades.append(plain)
            },
        )?;
        Ok((trades, self.names_kinds.then_some(kinds)))
    }

    /// The newest `count` trades, as tuples of type `class`.
    fn trades<'py>(&self, class: Bound<'py, PyType>, count: usize) -> PyResult<Vec<Object<'py>>> {
        let py = class.py();
        let new = py.get_type::<PyTuple>().getattr(intern!(py, "__new__"))?;
        let (mut objects, mut trades) = (Objects::new(py), Vec::new());
        let _paused = (count >= MANY_TRADES).then(|| CollectorPause::new(py)).transpose()?;
        self.window.visit(count, |trade| {
            let ([symbol, side, reference, kind], [price, qty]) =
                (objects.texts(trade), objects.decimals(trade)?);
            let [symbol, price, qty, side, reference, kind] =
                [symbol, price, qty, side, reference, kind].map(|code| &objects.all[code as usize]);
            let (seq, time_ns) = (trade.seq.0, trade.time_ns);
            trades.push(match self.names_kinds {
                true => new.call1((&class, (seq, time_ns, symbol, price, qty, side, reference, kind)))?,
                false => new.call1((&class, (seq, time_ns, symbol, price, qty, side, reference)))?,
            });
            PyResult::Ok(())
        })?;
        Ok(trades)
    }

    /// The whole window as a list of objects, and its columns in the order of a `Trade`, packed for NumPy.
    /// A column holds 64-bit numbers, or 32-bit places in that list.
    fn columns<'py>(&self, py: Python<'py>, floats: bool) -> PyResult<(Vec<Object<'py>>, [Object<'py>; 8])> {
        let mut objects = Objects::new(py);
        let mut columns: [_; 8] = std::array::from_fn(|_| Vec::<u8>::with_capacity(8 * self.window.len()));
        let [seqs, times, symbols, prices, qtys, sides, references, kinds] = &mut columns;
        self.window.visit(self.window.len(), |trade| {
            seqs.extend_from_slice(&trade.seq.0.to_ne_bytes());
            times.extend_from_slice(&trade.time_ns.to_ne_bytes());
            let [symbol, side, reference, kind] = objects.texts(trade);
            symbols.extend_from_slice(&symbol.to_ne_bytes());
            sides.extend_from_slice(&side.to_ne_bytes());
            references.extend_from_slice(&reference.to_ne_bytes());
            kinds.extend_from_slice(&kind.to_ne_bytes());
            if floats {
                prices.extend_from_slice(&float(trade.price.into()).to_ne_bytes());
                qtys.extend_from_slice(&float(trade.qty.into()).to_ne_bytes());
            } else {
                let [price, qty] = objects.decimals(trade)?;
                prices.extend_from_slice(&price.to_ne_bytes());
                qtys.extend_from_slice(&qty.to_ne_bytes());
            }
            PyResult::Ok(())
        })?;
        Ok((objects.all, columns.map(|bytes| PyByteArray::new(py, &bytes).into_any())))
    }
}

/// Turns the cycle collector off until dropped. New tuples are no garbage, yet making many sets it off again
/// and again.
struct CollectorPause<'py>(Option<Bound<'py, PyModule>>);

impl<'py> CollectorPause<'py> {
    fn new(py: Python<'py>) -> PyResult<Self> {
        let gc = py.import("gc")?;
        let was_on = gc.call_method0("isenabled")?.is_truthy()?;
        gc.call_method0("disable")?;
        Ok(Self(was_on.then_some(gc)))
    }
}

impl Drop for CollectorPause<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|gc| drop(gc.call_method0("enable")));
    }
}

/// A place in [`Objects::all`].
type Code = u32;

/// One object for each distinct symbol and number, since a window repeats few of them many times.
struct Objects<'py> {
    py: Python<'py>,
    /// Starts with the sides in the order of their codes, the first of which is `None`.
    all: Vec<Object<'py>>,
    /// By the name's address, which the trades of one symbol mostly share.
    symbols: FxHashMap<*const u8, Code>,
    kinds: FxHashMap<TradeKind, Code>,
    prices: FxHashMap<i64, Code>,
    qtys: FxHashMap<u64, Code>,
}

impl<'py> Objects<'py> {
    fn new(py: Python<'py>) -> Self {
        let name = |side: Side| side.name().map_or(py.None().into_bound(py), |name| text(py, name));
        let all = Side::ALL.map(name).into();
        Self {
            py,
            all,
            symbols: FxHashMap::default(),
            kinds: FxHashMap::default(),
            prices: FxHashMap::default(),
            qtys: FxHashMap::default(),
        }
    }

    /// The symbol, the side, the ref and the kind.
    #[inline]
    fn texts(&mut self, trade: &Trade) -> [Code; 4] {
        let mut add = |value| add(&mut self.all, text(self.py, value));
        let symbol = *self.symbols.entry(trade.symbol.as_ptr()).or_insert_with(|| add(&trade.symbol));
        let kind = *self.kinds.entry(trade.kind).or_insert_with(|| add(trade.kind.name()));
        [symbol, trade.side as Code, if trade.reference.is_empty() { 0 } else { add(&trade.reference) }, kind]
    }

    /// The price and the quantity.
    #[inline]
    fn decimals(&mut self, trade: &Trade) -> PyResult<[Code; 2]> {
        let mut add = |value| PyResult::Ok(add(&mut self.all, decimal(self.py, value)?));
        let price = once(&mut self.prices, trade.price.0, || add(trade.price.into()))?;
        Ok([price, once(&mut self.qtys, trade.qty.0, || add(trade.qty.into()))?])
    }
}

fn text<'py>(py: Python<'py>, text: &str) -> Object<'py> {
    PyString::new(py, text).into_any()
}

fn add<'py>(all: &mut Vec<Object<'py>>, object: Object<'py>) -> Code {
    all.push(object);
    (all.len() - 1) as Code
}

#[inline]
fn once<K: Eq + Hash>(
    made: &mut FxHashMap<K, Code>,
    key: K,
    make: impl FnOnce() -> PyResult<Code>,
) -> PyResult<Code> {
    match made.get(&key) {
        Some(code) => Ok(*code),
        None => Ok(*made.entry(key).or_insert(make()?)),
    }
}
