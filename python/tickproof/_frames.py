"""Results as DataFrames. Only this module needs pandas."""

from __future__ import annotations

from typing import Any

from ._native import Tape

try:
    import numpy
    import pandas
except ImportError as error:
    raise ImportError("to_pandas needs pandas: pip install pandas") from error


def table_frame(names: list[str], rows: list[Any], floats: bool) -> pandas.DataFrame:
    kinds = {"symbol": object, "count": numpy.int64}
    numbers = numpy.float64 if floats else object
    columns = {name: numpy.array([row[name] for row in rows], kinds.get(name, numbers)) for name in names}
    return pandas.DataFrame(columns, copy=False)


def tape_frame(tape: Tape, floats: bool) -> pandas.DataFrame:
    distinct, (seq, time, symbol, price, qty, side, ref) = tape.columns(floats)
    table = numpy.fromiter(distinct, object, len(distinct))

    def objects(codes: bytearray) -> pandas.Series[Any]:
        # Naming the type keeps pandas from examining every value.
        return pandas.Series(table.take(numpy.frombuffer(codes, numpy.uint32)), dtype=object, copy=False)

    def numbers(packed: bytearray) -> Any:
        return numpy.frombuffer(packed, numpy.float64) if floats else objects(packed)

    columns = {
        "seq": numpy.frombuffer(seq, numpy.int64),
        "time": pandas.DatetimeIndex(numpy.frombuffer(time, "datetime64[ns]"), tz="UTC"),
        "symbol": objects(symbol),
        "price": numbers(price),
        "qty": numbers(qty),
        "side": objects(side),
        "ref": objects(ref),
    }
    return pandas.DataFrame(columns, copy=False)
