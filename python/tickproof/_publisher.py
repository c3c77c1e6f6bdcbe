"""Publishes trades, in order and exactly once."""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import repeat
from os import PathLike
from typing import TYPE_CHECKING, Any, NamedTuple

from ._native import Outbox

if TYPE_CHECKING:
    import pandas

_REQUIRED = ("symbol", "price", "qty")
_OPTIONAL = ("side", "ref")


class Ack(NamedTuple):
    """Says that `rows` consecutive rows are trades in a signed epoch. Rows count from 1 in their stream."""

    first_row: int
    rows: int
    first_seq: int
    time_ns: int
    epoch: int


class Publisher:
    """One stream of trades to the exchange that `to`, a publisher.toml, names.

    With `resume`, send the stream's rows again from the first: those that the exchange has are compared
    and skipped. Without it, all rows become new trades. Leaving a `with` block normally waits for every
    acknowledgement.
    """

    def __init__(self, to: str | PathLike[str], stream: str, *, resume: bool = False) -> None:
        self._outbox: Outbox | None = None
        self._outbox = self._open = Outbox(to, stream, resume)

    def skip_published(self) -> int:
        """For a source that can seek: returns how many rows the stream has. Send those after them."""
        return self._open.skip_published()

    def send(self, rows: pandas.DataFrame | Iterable[Mapping[str, Any] | Sequence[Any]]) -> list[Ack]:
        """Queues all of `rows` or none, and returns the acknowledgements that have come since the last call.

        A row has `symbol`, `price`, `qty` and optionally `side` and `ref`, by name or in that order. A float
        that has more than 9 decimals is read at 15 significant digits, so 0.00031099999999999997 is
        0.000311. A number that still has more is refused, never rounded.
        """
        fields = _columns(rows) if hasattr(rows, "columns") else map(_fields, rows)
        return [Ack(*ack) for ack in self._open.send(fields)]

    def flush(self) -> list[Ack]:
        """Waits until every row is acknowledged, and returns the acknowledgements not yet returned."""
        return [Ack(*ack) for ack in self._open.flush()]

    def close(self) -> None:
        """Flushes and ends the stream. Fails if a resumed stream was given fewer rows than it had."""
        if outbox := self._outbox:
            try:
                outbox.flush()
                outbox.check_complete()
            finally:
                self._abandon()

    def _abandon(self) -> None:
        self._outbox = None
        self._open.close()

    def __enter__(self) -> Publisher:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None:
            self.close()
        else:
            self._abandon()

    def __del__(self) -> None:
        # A script that forgets to close must not lose the rows that are still on their way.
        if self._outbox:
            warnings.warn("a tickproof.Publisher was not closed", ResourceWarning, stacklevel=1)
            self.close()


def _fields(row: Any) -> tuple[Any, ...]:
    named = row._asdict() if hasattr(row, "_asdict") else row
    if isinstance(named, Mapping):
        _require(named)
        return tuple(map(named.get, _REQUIRED + _OPTIONAL))
    if isinstance(row, str | bytes) or not len(_REQUIRED) <= len(row) <= len(_REQUIRED + _OPTIONAL):
        raise ValueError(f"a row is (symbol, price, qty[, side[, ref]]), not {row!r}; send takes many rows")
    return (*row, None, None)[:5]


def _columns(frame: Any) -> Iterator[tuple[Any, ...]]:
    _require(frame.columns)
    if ignored := [name for name in frame.columns if name not in _REQUIRED + _OPTIONAL]:
        warnings.warn(f"ignoring the columns {ignored}", stacklevel=3)

    def values(name: str) -> Iterable[Any]:
        if name not in frame.columns:
            return repeat(None, len(frame))
        column = frame[name]
        # A narrow float is its own shortest digits, and not those of the wide one that equals it.
        is_narrow = column.dtype.kind == "f" and column.dtype.itemsize < 8
        plain = column.to_numpy(f"f{column.dtype.itemsize}").astype(str) if is_narrow else column
        listed: list[Any] = plain.tolist()
        for gap in column.isna().to_numpy().nonzero()[0]:
            listed[gap] = None
        return listed

    return zip(*map(values, _REQUIRED + _OPTIONAL), strict=True)


def _require(names: Any) -> None:
    if missing := [name for name in _REQUIRED if name not in names]:
        raise ValueError(f"{' and '.join(missing)} missing among {list(names)}; rename or add the columns")
