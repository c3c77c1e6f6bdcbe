"""Results as DataFrames. Only this module needs pandas."""

from __future__ import annotations

from typing import Any

from ._native import Table, Tape
from ._pickled import PickledTable

try:
    import numpy
    import pandas
except ImportError as error:
    raise ImportError("to_pandas needs pandas: pip install pandas") from error


def table_frame(table: Table | PickledTable, floats: bool) -> pandas.DataFrame:
    def column(at: int, source: str) -> Any:
        if floats and source not in ("symbol", "kind", "count"):
            return numpy.frombuffer(table.floats(at), numpy.float64)
        return numpy.array(table.cells(at), numpy.int64 if source == "count" else object)

    columns = [column(at, source) for at, source in enumerate(table.sources())]
    return pandas.DataFrame(dict(zip(table.columns(), columns, strict=True)), copy=False)


def parts_frame(parts: list[tuple[int, pandas.DataFrame]]) -> pandas.DataFrame:
    """Each part is its first instant, in nanoseconds, and its frame."""
    starts = numpy.array([start_ns for start_ns, _ in parts], "datetime64[ns]")
    index = pandas.DatetimeIndex(starts.repeat([len(frame) for _, frame in parts]), tz="UTC", name="start")
    return pandas.concat([frame for _, frame in parts]).set_axis(index)


def tape_frame(tape: Tape, floats: bool) -> pandas.DataFrame:
    distinct, (seq, time, symbol, price, qty, side, ref, kind) = tape.columns(floats)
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
    if tape.names_kinds:
        columns["kind"] = objects(kind)
    return pandas.DataFrame(columns, copy=False)
