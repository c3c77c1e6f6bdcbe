"""Queries as data. The audit writes their text and never parses any."""

import operator
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from audit import decimals

COMPARISONS: dict[str, Callable[[int, int], bool]] = {
    "=": operator.eq,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
ZONE, ZONE_MINUTES = "+05:45", 345


class Trade(NamedTuple):
    seq: int
    epoch: int
    time_ns: int | None  # unknown for the generator's trades, which have no acknowledgements
    symbol: str
    price: int
    qty: int
    side: str | None
    ref: str | None


class Bound(NamedTuple):
    column: str  # price or qty
    comparison: str  # a key of COMPARISONS, or BETWEEN
    value: int
    upper: int = 0  # with BETWEEN

    def holds(self, trade: Trade) -> bool:
        number = trade.price if self.column == "price" else trade.qty
        if self.comparison == "BETWEEN":
            return self.value <= number <= self.upper
        return COMPARISONS[self.comparison](number, self.value)

    def text(self) -> str:
        text = f"{self.column} {self.comparison} {decimals.show(self.value)}"
        return f"{text} AND {decimals.show(self.upper)}" if self.comparison == "BETWEEN" else text


@dataclass(frozen=True)
class Query:
    """Windows and steps count epochs. No columns means `SELECT *`, and no symbols means all."""

    columns: tuple[str, ...]
    window: int
    step: int = 1
    aligned: bool = False
    grouped: bool = False
    symbols: tuple[str, ...] = ()
    bounds: tuple[Bound, ...] = ()
    side: str | None = None
    minute: int | None = None
    """The minute of the day, in UTC, that it is aligned to."""

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> Self:
        tuples: dict[str, Any] = {
            "columns": tuple(fields["columns"]),
            "symbols": tuple(fields["symbols"]),
            "bounds": tuple(Bound(*bound) for bound in fields["bounds"]),
        }
        return cls(**(fields | tuples))

    @property
    def filtered(self) -> bool:
        return bool(self.bounds or self.side)

    def matches(self, trade: Trade) -> bool:
        return (
            (not self.symbols or trade.symbol in self.symbols)
            and (self.side is None or trade.side == self.side)
            and all(bound.holds(trade) for bound in self.bounds)
        )

    def selection(self, respelt: bool = False) -> str:
        """Its text without a window. `respelt` gives other words for the same."""
        order, case = (-1, str.lower) if respelt else (1, str)
        names = ["'" + symbol.replace("'", "''") + "'" for symbol in self.symbols[::order]]
        conditions = [bound.text() for bound in self.bounds]
        if names:
            among = f"= {names[0]}" if len(names) == 1 else f"IN ({', '.join(names)})"
            conditions.append(f"symbol {among}")
        if self.side:
            conditions.append(f"side = '{self.side}'")
        columns = ("symbol", *self.columns) if self.grouped else self.columns
        text = case(f"SELECT {', '.join(columns) or '*'} FROM trades")
        if conditions:
            text += " WHERE " + " AND ".join(conditions[::order])
        return text + " GROUP BY symbol" * self.grouped

    def text(self, epoch_ns: int, respelt: bool = False) -> str:
        def duration(epochs: int) -> str:
            ns = epochs * epoch_ns
            return f"{decimals.show(ns)}s" if respelt else f"{ns // 10**6}ms"

        text = f"{self.selection(respelt)} WINDOW {duration(self.window)}"
        if self.step > 1:
            text += f" EVERY {duration(self.step)}" + " ALIGNED" * self.aligned
        if self.minute is not None:
            hour, minute = divmod((self.minute + ZONE_MINUTES) % 1440, 60)
            text += f" TO '{hour:02}:{minute:02} {ZONE}'"
        return text
