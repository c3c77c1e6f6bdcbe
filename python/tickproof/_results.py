"""Verified results."""

from __future__ import annotations

from collections import namedtuple
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from functools import cached_property
from typing import TYPE_CHECKING, Literal, NamedTuple, TypedDict

from ._native import Table, Tape, Witness
from ._notices import Rewritten, Skipped
from ._pickled import PickledTable

if TYPE_CHECKING:
    import pandas

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_SHOWN_ROWS = 20

Sources = Literal["kept_up", "behind", "late"]


def utc_time(time_ns: int) -> datetime:
    return UNIX_EPOCH + timedelta(microseconds=time_ns // 1000)


class Trade(NamedTuple):
    """One verified trade. Its time is the exchange's, in nanoseconds since 1970."""

    seq: int
    time_ns: int
    symbol: str
    price: Decimal
    qty: Decimal
    side: Literal["buy", "sell"] | None
    ref: str | None

    @property
    def kind(self) -> str:
        """What its publisher said that it is. This is an eighth field only if the query names other kinds."""
        return "regular"


class TradeOfKind(namedtuple("TradeOfKind", [*Trade._fields, "kind"]), Trade):  # type: ignore[misc]
    """A trade from a query that names a kind other than `regular`."""

    __slots__ = ()


class Amended(NamedTuple):
    """A bust or correction of a trade that matches the query, before it or after."""

    was: Trade | None
    """The trade before, unless that did not match."""
    now: Trade | None
    """The trade after, unless it is busted or no longer matches."""
    in_window: bool
    """Whether the window reflects it: the query reads `amended_trades`, and the trade's time lies within."""


class Restated(NamedTuple):
    """An interval in which trades of a symbol have been amended, in nanoseconds since 1970."""

    symbol: str
    from_ns: int
    to_ns: int


class Row(TypedDict, total=False):
    """One row of an aggregate, with the columns that the query selects.

    To type the names that `AS` gives, extend this class and `cast` the rows to it.
    """

    symbol: str
    kind: str
    count: int
    volume: Decimal
    turnover: Decimal
    vwap: Decimal | None
    open: Decimal | None
    high: Decimal | None
    low: Decimal | None
    close: Decimal | None
    last: Decimal | None
    prev_close: Decimal | None


@dataclass(frozen=True, eq=False)
class _Result:
    fresh: bool
    """Whether the window provably ended at most 2 s before this result was taken."""
    query: int
    """Which of the client's queries this answers, counted from 0."""
    epoch: int
    """The last epoch of the window."""
    start_ns: int
    """The first instant of the window, in nanoseconds since 1970."""
    end_ns: int
    """The first instant after the window, in nanoseconds since 1970."""
    relay: str | None
    """Who delivered it, unless it comes from a recording."""
    _history: tuple[int, bool, int | None, tuple[Sources | None, int | None, int | None], int | None]
    _witness: Witness | None = field(default=None, kw_only=True)

    @property
    def timeline(self) -> int:
        """Which of the feed's histories proved it. Each of the operator's recoveries starts a later one."""
        return self._history[0]

    @property
    def rewritten(self) -> Rewritten | None:
        """Set if the exchange has given up some of its history since the query's last result."""
        is_rewritten, epoch = self._history[1:3]
        return Rewritten(self.query, epoch) if is_rewritten else None

    @property
    def skipped(self) -> Skipped | None:
        """Set if a query with `LATEST ONLY` has passed over the results just before this one."""
        # An earlier release may have pickled it.
        epoch = self._history[4] if len(self._history) > 4 else None
        return None if epoch is None else Skipped(self.query, epoch, self.epoch)

    @property
    def sources(self) -> Sources | None:
        """How the feed's publishers did during the window, or None if the exchange signed no word of that.

        They `kept_up` throughout, or one was `behind` at its end, or one was `late` earlier in it.
        """
        return self._history[3][0]

    @property
    def incomplete(self) -> bool:
        """Whether a publisher was silent or lagging during the window, so that it may lack trades."""
        return self.sources in ("behind", "late")

    @property
    def start_lag_ms(self) -> int | None:
        """If the window starts a fixed interval, by how much the slowest publisher lagged then."""
        return self._history[3][1]

    @property
    def end_lag_ms(self) -> int | None:
        """The same if it ends one."""
        return self._history[3][2]

    @property
    def start(self) -> datetime:
        """The first instant of the window."""
        return utc_time(self.start_ns)

    @property
    def end(self) -> datetime:
        """The first instant after the window."""
        return utc_time(self.end_ns)

    def __getstate__(self) -> dict[str, object]:
        """A copy cannot know how long it has been kept, so it is not fresh."""
        return {name: value for name, value in vars(self).items() if name in self.__dataclass_fields__} | {
            "_witness": None,
            "fresh": False,
        }

    def __setstate__(self, state: dict[str, object]) -> None:
        """A result that an earlier release pickled names no history, or says nothing of the sources."""
        self.__dict__.update({"_history": (0, False, None)} | state)
        self.__dict__["_history"] = (*self._history, (None, None, None))[:4]

    def _title(self) -> str:
        end, mark = self.end.isoformat(timespec="milliseconds"), "fresh" if self.fresh else "not fresh"
        mark += ", may be incomplete" * self.incomplete
        return f"{type(self).__name__} of query {self.query}, epoch {self.epoch}, ending {end}, {mark}"


@dataclass(frozen=True, eq=False, repr=False)
class Aggregate(_Result):
    """A verified result of a query that selects columns."""

    _table: Table | PickledTable
    _restated: Sequence[tuple[str, int, int]] = ()

    @property
    def restated(self) -> list[Restated]:
        """Where the amendments that took effect in this result's last step have changed its symbols."""
        return [Restated(*fields) for fields in self._restated]

    @cached_property
    def rows(self) -> list[Row]:
        """The whole result, in the order of its ORDER BY, and otherwise by symbol and kind."""
        return self._table.rows()

    def to_pandas(self, *, floats: bool = False) -> pandas.DataFrame:
        """The rows as a DataFrame. Numbers are `Decimal`, or with `floats` the nearest float64."""
        from ._frames import table_frame

        return table_frame(self._table, floats)

    def __getstate__(self) -> dict[str, object]:
        table = PickledTable(self._table.columns(), self._table.rows(), self._table.sources())
        return super().__getstate__() | {"_table": table}

    def __repr__(self) -> str:
        shown = [row.values() for row in self.rows[:_SHOWN_ROWS]]
        return f"{self._title()}\n{_show(self._table.columns(), shown, len(self.rows) - len(shown))}"


@dataclass(frozen=True, eq=False, repr=False)
class Trades(_Result):
    """A verified result of `SELECT *`. It stays as it is while later results slide the window."""

    reset: bool
    """Whether `added` is the whole window, since no earlier result is known to lead up to this one.

    A subscriber has that with a query's very first result, and with `rewritten`. `verify` also gives it
    wherever the proofs start afresh, as after a resume or a change of clocks.
    """
    expired: int
    """How many of the oldest trades left since the last result."""
    size: int
    """How many trades the window holds."""
    _added: int
    _tape: Tape
    _amended: tuple[Tape, list[tuple[bool, bool, bool]]] | None = None

    @property
    def _trade_class(self) -> type[Trade]:
        return TradeOfKind if self._tape.names_kinds else Trade

    @cached_property
    def added(self) -> list[Trade]:
        """The trades that entered since the last result, in sequence order. A resume repeats none."""
        return self._tape.trades(self._trade_class, self._added)

    @cached_property
    def amended(self) -> list[Amended]:
        """The amendments that took effect in this result's last step, however old their trades."""
        if self._amended is None:
            return []
        tape, flags = self._amended
        versions = iter(tape.trades(self._trade_class, 2 * len(flags)))
        return [
            Amended(next(versions) if has_was else None, next(versions) if has_now else None, in_window)
            for has_was, has_now, in_window in flags
        ]

    @cached_property
    def window(self) -> list[Trade]:
        """All trades in the window, in sequence order."""
        return self._tape.trades(self._trade_class, self.size)

    def to_pandas(self, *, floats: bool = False) -> pandas.DataFrame:
        """The whole window as a DataFrame. Numbers are `Decimal`, or with `floats` the nearest float64."""
        from ._frames import tape_frame

        return tape_frame(self._tape, floats)

    def __repr__(self) -> str:
        newest = self._tape.trades(self._trade_class, _SHOWN_ROWS)
        counts = f"{self.size:,} trades, {self._added:,} added, {self.expired:,} expired. The newest:"
        table = _show(self._trade_class._fields, newest, self.size - len(newest))
        return f"{self._title()}: {counts}\n{table}"


def _show(columns: Sequence[str], rows: Sequence[Iterable[object]], more: int) -> str:
    """A table of right-aligned cells. Other people's text is escaped."""
    cells = [
        list(columns),
        *([repr(cell)[1:-1] if isinstance(cell, str) else _text(cell) for cell in row] for row in rows),
    ]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    lines = ["  ".join(map(str.rjust, row, widths)) for row in cells]
    return "\n".join(lines + [f"... and {more:,} more"] * (more > 0))


def _text(value: object) -> str:
    return f"{value:f}" if isinstance(value, Decimal) else str(value)


Result = Aggregate | Trades
RESULTS: dict[str, Callable[..., Result]] = {"Aggregate": Aggregate, "Trades": Trades}
