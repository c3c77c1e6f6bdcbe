"""Results as DataFrames. Only this module needs pandas."""

from __future__ import annotations

from typing import Any

from ._native import Table, Tape

try:
    import numpy
    import pandas
except ImportError as error:
    raise ImportError("to_pandas needs pandas: pip install pandas") from error


def table_frame(table: Table, floats: bool) -> pandas.DataFrame:
    rows: list[Any] = table.rows()
    kinds = {"symbol": object, "count": numpy.int64}
    numbers = numpy.float64 if floats else object
    columns = {
        name: numpy.array([row[name] for row in rows], kinds.get(name, numbers)) for name in table.columns()
    }
    return pandas.DataFrame(columns, copy=False)


def tape_frame(tape: Tape, floats: bool) -> pandas.DataFrame:
    seq, time, symbol, price, qty, side, ref = tape.columns(floats)
    numbers = _floats if floats else _objects
    columns = {
        "seq": numpy.frombuffer(seq, numpy.int64),
        "time": pandas.DatetimeIndex(numpy.frombuffer(time, "datetime64[ns]"), tz="UTC"),
        "symbol": _objects(symbol),
        "price": numbers(price),
        "qty": numbers(qty),
        "side": _objects(side),
        "ref": _objects(ref),
    }
    return pandas.DataFrame(columns, copy=False)


def _floats(values: Any) -> Any:
    return numpy.frombuffer(values, numpy.float64)


def _objects(values: Any) -> Any:
    return numpy.array(values, object)
