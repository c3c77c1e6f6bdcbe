"""What a subscriber is told."""

from __future__ import annotations

from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from functools import cached_property
from typing import TYPE_CHECKING, Literal, NamedTuple, TypedDict

from ._native import Table, Tape

if TYPE_CHECKING:
    import pandas

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


class Trade(NamedTuple):
    """One verified trade. Its time is the exchange's, in nanoseconds since 1970."""

    seq: int
    time_ns: int
    symbol: str
    price: Decimal
    qty: Decimal
    side: Literal["buy", "sell"] | None
    ref: str | None


class Row(TypedDict, total=False):
    """One row of an aggregate, with the columns that the query selects."""

    symbol: str
    count: int
    volume: Decimal
    turnover: Decimal
    vwap: Decimal | None
    open: Decimal | None
    high: Decimal | None
    low: Decimal | None
    close: Decimal | None


@dataclass(frozen=True, eq=False)
class _Result:
    fresh: bool
    """Whether the window provably ended at most 2 s before this result was taken."""
    query: int
    """Which of the client's queries this answers, counted from 0."""
    epoch: int
    """The last epoch of the window."""
    end_ns: int
    """The first instant after the window, in nanoseconds since 1970."""
    relay: str

    @property
    def end(self) -> datetime:
        """The first instant after the window."""
        return UNIX_EPOCH + timedelta(microseconds=self.end_ns // 1000)


@dataclass(frozen=True, eq=False)
class Aggregate(_Result):
    """A verified result of a query that selects columns."""

    _table: Table = field(repr=False)

    @cached_property
    def rows(self) -> list[Row]:
        """The whole result, sorted by symbol. Without GROUP BY there is exactly one row."""
        return self._table.rows()

    def to_pandas(self, *, floats: bool = False) -> pandas.DataFrame:
        """The rows as a DataFrame. Numbers are `Decimal`, or with `floats` the nearest float64."""
        from ._frames import table_frame

        return table_frame(self._table, floats)


@dataclass(frozen=True, eq=False)
class Trades(_Result):
    """A verified result of `SELECT *`. It stays as it is while later results slide the window."""

    reset: bool
    """Whether this is a first result, whose `added` is the whole window."""
    expired: int
    """How many of the oldest trades left since the last result."""
    size: int
    """How many trades the window holds."""
    _added: int = field(repr=False)
    _tape: Tape = field(repr=False)

    @cached_property
    def added(self) -> list[Trade]:
        """The trades that entered since the last result, in sequence order."""
        return self._tape.trades(Trade, self._added)

    @cached_property
    def window(self) -> list[Trade]:
        """All trades in the window, in sequence order."""
        return self._tape.trades(Trade, self.size)

    def to_pandas(self, *, floats: bool = False) -> pandas.DataFrame:
        """The whole window as a DataFrame. Numbers are `Decimal`, or with `floats` the nearest float64."""
        from ._frames import tape_frame

        return tape_frame(self._tape, floats)


@dataclass(frozen=True)
class Stale:
    """A query's last result has grown too old. It is fresh again with its next fresh result."""

    query: int


@dataclass(frozen=True)
class Ended:
    """No relay will serve a query. This is its last event."""

    query: int
    reason: str


@dataclass(frozen=True)
class Rejected:
    """A relay's message failed verification and changed nothing."""

    relay: str
    reason: str


@dataclass(frozen=True)
class Refused:
    """A relay declined one query, or all. The reason is in its own untrusted words."""

    relay: str
    query: int | None
    reason: str
    refusal: Literal["busy", "over_limit", "history_gone", "invalid", "draining", "congested"]


@dataclass(frozen=True)
class Unreachable:
    """A connection to a relay failed before it brought anything."""

    relay: str
    reason: str


@dataclass(frozen=True)
class Switched:
    """Results come over another connection from here on."""

    from_relay: str
    to_relay: str
    reason: str


Result = Aggregate | Trades
Event = Aggregate | Trades | Stale | Ended | Rejected | Refused | Unreachable | Switched
