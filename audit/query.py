"""Queries as data. The audit writes their text and never parses any."""

import operator
from collections.abc import Callable
from dataclasses import dataclass, replace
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
REGULAR = "regular"
LASTS = ("last", "prev_close")


class Trade(NamedTuple):
    seq: int
    epoch: int
    time_ns: int | None  # unknown for the generator's trades, which have no acknowledgements
    symbol: str
    price: int
    qty: int
    side: str | None
    ref: str | None
    kind: str = REGULAR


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


class Ranking(NamedTuple):
    """A computed column, `score`, and the clauses that choose rows by it."""

    formula: str  # in postfix order, of numbers and selected columns
    least: int | None  # with HAVING
    descends: bool
    limit: int

    def column(self) -> str:
        stack: list[str] = []
        for word in self.formula.split():
            if word in "+-*/":
                stack[-2:] = [f"({stack[-2]} {word} {stack[-1]})"]
            else:
                stack.append(word)
        return f"{stack[0]} AS score"

    def clauses(self) -> str:
        having = "" if self.least is None else f" HAVING score >= {decimals.show(self.least)}"
        return f"{having} ORDER BY score{' DESC' * self.descends} LIMIT {self.limit}"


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
    """The minute of the day, in UTC, that it is aligned to, or that its periods start at."""
    kinds: tuple[str, ...] = (REGULAR,)
    by_kind: bool = False
    since: bool = False
    """Whether the window is a period that starts anew. Such a query is aligned."""
    phase: int = 0
    """How many epochs of the first period lie before the genesis. See `placed`."""
    on_change: bool = False
    amended: bool = False
    """Whether it reads `amended_trades`."""
    as_of: int | None = None
    """For a receipt, the last epoch whose amendments it reflects."""
    prefix: str = ""
    ranking: Ranking | None = None

    @classmethod
    def from_json(cls, fields: dict[str, Any]) -> Self:
        tuples: dict[str, Any] = {
            "columns": tuple(fields["columns"]),
            "symbols": tuple(fields["symbols"]),
            "kinds": tuple(fields["kinds"]),
            "bounds": tuple(Bound(*bound) for bound in fields["bounds"]),
            "ranking": fields.get("ranking") and Ranking(*fields["ranking"]),
        }
        return cls(**(fields | tuples))

    @property
    def filtered(self) -> bool:
        return bool(self.bounds or self.side)

    @property
    def looks_back(self) -> bool:
        return any(column in LASTS for column in self.columns)

    @property
    def groups(self) -> tuple[str, ...]:
        return ("symbol",) * self.grouped + ("kind",) * self.by_kind

    def placed(self, genesis_ns: int, epoch_ns: int) -> Self:
        """The same query on a feed that began then."""
        epochs = (genesis_ns - (self.minute or 0) * 60 * 10**9) // epoch_ns
        return replace(self, phase=epochs % self.window) if self.since else self

    def selects(self, trade: Trade) -> bool:
        """Whether the trade has one of its symbols and kinds."""
        return (
            (not self.symbols or trade.symbol in self.symbols)
            and trade.symbol.startswith(self.prefix)
            and trade.kind in self.kinds
        )

    def matches(self, trade: Trade) -> bool:
        return (
            self.selects(trade)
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
        if self.prefix:
            conditions.append("symbol LIKE '" + self.prefix.replace("'", "''") + "%'")
        if self.side:
            conditions.append(f"side = '{self.side}'")
        if self.kinds != (REGULAR,):
            conditions.append(f"kind IN ({', '.join(map(repr, self.kinds[::order]))})")
        columns = (*self.groups, *self.columns, *([self.ranking.column()] if self.ranking else []))
        text = case(f"SELECT {', '.join(columns) or '*'} FROM {'amended_' * self.amended}trades")
        if conditions:
            text += " WHERE " + " AND ".join(conditions[::order])
        text += f" GROUP BY {', '.join(self.groups[::order])}" * bool(self.groups)
        return text + (self.ranking.clauses() if self.ranking else "")

    def text(self, epoch_ns: int, respelt: bool = False) -> str:
        return self._timed(epoch_ns, respelt) + " ON CHANGE" * self.on_change

    def _timed(self, epoch_ns: int, respelt: bool) -> str:
        def duration(epochs: int) -> str:
            ns = epochs * epoch_ns
            return f"{decimals.show(ns)}s" if respelt else f"{ns // 10**6}ms"

        hour, minute = divmod(((self.minute or 0) + ZONE_MINUTES) % 1440, 60)
        time, every = f"'{hour:02}:{minute:02} {ZONE}'", f" EVERY {duration(self.step)}"
        if self.since:
            start = f"EACH {duration(self.window)}" if self.minute is None else time
            return f"{self.selection(respelt)} SINCE {start}" + every * (self.step > 1)
        text = f"{self.selection(respelt)} WINDOW {duration(self.window)}"
        if self.step > 1:
            text += every + " ALIGNED" * self.aligned
        return text if self.minute is None else f"{text} TO {time}"
