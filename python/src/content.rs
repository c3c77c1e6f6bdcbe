//! Turns a result's content into Python objects, and only when it is asked for.

use std::hash::Hash;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyByteArray, PyDict, PyList, PyString, PyTuple, PyType};
use pyo3::{IntoPyObjectExt, intern};
use rustc_hash::FxHashMap;
use tickproof_client::{Decimal, Rows, Trade, Value};

use crate::window::Window;

type Object<'py> = Bound<'py, PyAny>;

/// Through text, which is exact whatever the precision of the caller's decimal context.
fn decimal(py: Python<'_>, value: Decimal) -> PyResult<Object<'_>> {
    static DECIMAL: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    DECIMAL.import(py, "decimal", "Decimal")?.call1((value.to_string(),))
}

/// The float nearest to a price or a quantity.
fn float(billionths: i128) -> f64 {
    match i64::try_from(billionths) {
        // Both operands are exact, so the division rounds once.
        Ok(small) if small.unsigned_abs() < 1 << f64::MANTISSA_DIGITS => small as f64 / 1e9,
        _ => format!("{billionths}e-9").parse().expect("digits and an exponent are a float"),
    }
}

/// The rows of an aggregate.
#[pyclass(frozen, module = "tickproof._native")]
pub struct Table(pub Rows);

#[pymethods]
impl Table {
    fn columns(&self) -> Vec<&'static str> {
        self.0.columns().iter().map(|column| column.name()).collect()
    }

    fn rows<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyDict>>> {
        let names: Vec<_> = self.columns().into_iter().map(|name| PyString::intern(py, name)).collect();
        let mut rows = Vec::new();
        for row in self.0.iter() {
            let cells = PyDict::new(py);
            for (name, (_, value)) in names.iter().zip(row.values()) {
                match value {
                    Value::Null => cells.set_item(name, py.None()),
                    Value::Symbol(symbol) => cells.set_item(name, symbol),
                    Value::Count(count) => cells.set_item(name, count),
                    Value::Decimal(value) => cells.set_item(name, decimal(py, value)?),
                }?;
            }
            rows.push(cells);
        }
        Ok(rows)
    }
}

/// The trades in one result's window.
#[pyclass(frozen, module = "tickproof._native")]
pub struct Tape(pub Window);

#[pymethods]
impl Tape {
    /// The newest `count` trades, as tuples of type `kind`.
    fn trades<'py>(&self, kind: Bound<'py, PyType>, count: usize) -> PyResult<Vec<Object<'py>>> {
        let py = kind.py();
        let new = py.get_type::<PyTuple>().getattr(intern!(py, "__new__"))?;
        let (mut objects, mut trades) = (Objects::new(py), Vec::new());
        self.0.visit(count, |trade| {
            let [symbol, side, reference] = objects.texts(trade)?;
            let [price, qty] = objects.decimals(trade)?;
            trades
                .push(new.call1((&kind, (trade.seq.0, trade.time_ns, symbol, price, qty, side, reference)))?);
            PyResult::Ok(())
        })?;
        Ok(trades)
    }

    /// The whole window, a column at a time. Integers and floats are packed for NumPy.
    fn columns<'py>(&self, py: Python<'py>, floats: bool) -> PyResult<[Object<'py>; 7]> {
        let mut objects = Objects::new(py);
        let mut packed: [Vec<u8>; 4] = Default::default();
        let lists: [_; 5] = std::array::from_fn(|_| PyList::empty(py));
        self.0.visit(self.0.len(), |trade| {
            packed[0].extend(trade.seq.0.to_ne_bytes());
            packed[1].extend(trade.time_ns.to_ne_bytes());
            lists.iter().zip(objects.texts(trade)?).try_for_each(|(list, text)| list.append(text))?;
            if floats {
                packed[2].extend(float(trade.price.0.into()).to_ne_bytes());
                packed[3].extend(float(trade.qty.0.into()).to_ne_bytes());
            } else {
                lists[3..].iter().zip(objects.decimals(trade)?).try_for_each(|(list, n)| list.append(n))?;
            }
            PyResult::Ok(())
        })?;
        let [seq, time, float_price, float_qty] = packed.map(|bytes| PyByteArray::new(py, &bytes).into_any());
        let [symbol, side, reference, price, qty] = lists.map(Bound::into_any);
        let [price, qty] = if floats { [float_price, float_qty] } else { [price, qty] };
        Ok([seq, time, symbol, price, qty, side, reference])
    }
}

/// Makes one object for each distinct symbol and number, since a window repeats few of them many times.
struct Objects<'py> {
    py: Python<'py>,
    /// By the name's address, which the trades of one symbol mostly share.
    symbols: FxHashMap<*const u8, Object<'py>>,
    /// By billionths.
    numbers: FxHashMap<i128, Object<'py>>,
}

impl<'py> Objects<'py> {
    fn new(py: Python<'py>) -> Self {
        Self { py, symbols: FxHashMap::default(), numbers: FxHashMap::default() }
    }

    /// The symbol, the side and the ref.
    fn texts(&mut self, trade: &Trade) -> PyResult<[Object<'py>; 3]> {
        let py = self.py;
        let symbol = once(&mut self.symbols, trade.symbol.as_ptr(), || trade.symbol.into_bound_py_any(py))?;
        let side = match trade.side.name() {
            Some("buy") => intern!(py, "buy").clone().into_any(),
            Some(_) => intern!(py, "sell").clone().into_any(),
            None => py.None().into_bound(py),
        };
        Ok([symbol, side, Some(&*trade.reference).filter(|text| !text.is_empty()).into_bound_py_any(py)?])
    }

    /// The price and the quantity.
    fn decimals(&mut self, trade: &Trade) -> PyResult<[Object<'py>; 2]> {
        let price = once(&mut self.numbers, trade.price.0.into(), || decimal(self.py, trade.price.into()))?;
        Ok([price, once(&mut self.numbers, trade.qty.0.into(), || decimal(self.py, trade.qty.into()))?])
    }
}

fn once<'py, K: Eq + Hash>(
    made: &mut FxHashMap<K, Object<'py>>,
    key: K,
    make: impl FnOnce() -> PyResult<Object<'py>>,
) -> PyResult<Object<'py>> {
    if let Some(object) = made.get(&key) {
        return Ok(object.clone());
    }
    Ok(made.entry(key).or_insert(make()?).clone())
}
