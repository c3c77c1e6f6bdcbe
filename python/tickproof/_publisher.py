"""Publishes trades, in order and exactly once."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from functools import lru_cache
from itertools import repeat
from os import PathLike
from typing import TYPE_CHECKING, Any, NamedTuple

from ._native import Outbox, PublishError

if TYPE_CHECKING:
    import pandas

_REQUIRED = ("symbol", "price", "qty")
_OPTIONAL = ("side", "ref")
_PARTS = (*_REQUIRED, *_OPTIONAL, "action")
_PLAIN_LENGTHS = range(len(_REQUIRED), len(_PARTS))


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
    and skipped. Without it, a stream that has rows is refused. Leaving a `with` block waits for every
    acknowledgement, unless an error ends it.

    A row that may be no trade is refused. `no_totals` says that a field such as "Total" or "SUM" labels no
    row of totals. `actions`, as in `{"new": "T"}`, says which values of a column named `action` mean a new
    trade, besides "new" and an empty one. `symbols` lists the only symbols that may trade.

    Every trade is regular unless `kind` names the column that holds its kind. A plain tuple then has that
    after its ref. `kinds`, as in `{"odd": ["I", "X"], "regular": "*"}`, says what that column's values mean,
    unless they are the kinds' own names. "*" stands for all the rest, and an empty value is regular.
    """

    def __init__(
        self,
        to: str | PathLike[str],
        stream: str,
        *,
        resume: bool = False,
        no_totals: bool = False,
        actions: Mapping[str, str | Iterable[str]] | None = None,
        symbols: Iterable[str] | None = None,
        kind: str | None = None,
        kinds: Mapping[str, str | Iterable[str]] | None = None,
    ) -> None:
        self._outbox: Outbox | None = None
        self._was_send_interrupted = False
        self._was_cut_short, self._process = False, os.getpid()
        if actions and set(actions) != {"new"}:
            raise ValueError(f"actions has only the key 'new', as in {{'new': 'T'}}, not {list(actions)}")
        listed = None if symbols is None else set(_words(symbols))
        new_actions = _words(actions["new"]) if actions else []
        if kinds is not None and kind is None:
            raise ValueError("kinds needs the column that it reads, as in kind='COND'")
        codes = [(name, code) for name, given in (kinds or {}).items() for code in _words(given)]
        self._kind, rules = kind, (no_totals, listed, new_actions)
        self._outbox = self._open = Outbox(to, stream, resume, rules, None if kinds is None else codes)

    def skip_published(self) -> int:
        """For a source that can seek: returns how many rows the stream has. Send those after them."""
        return self._open.skip_published()

    def send(
        self, rows: pandas.DataFrame | Iterable[Mapping[str, Any] | Sequence[Any] | pandas.Series[Any]]
    ) -> list[Ack]:
        """Queues all of `rows` or none, and returns the acknowledgements that have come since the last call.

        A row has `symbol`, `price`, `qty` and optionally `side` and `ref`: by name, in any case, if it has
        names, and otherwise in that order. A float that has more than 9 decimals is read at 15 significant
        digits, so 0.00031099999999999997 is 0.000311. A number that still has more is refused, never rounded.
        So is a float32 that shows one number and equals another. Send a frame itself, and not its rows.

        If Ctrl-C comes too late to hold the rows back, later sends are refused, lest they double them.
        """
        if self._was_send_interrupted:
            raise PublishError(
                "the last send had queued its rows when it was interrupted; close, and resume the stream"
            )
        # A result of SQLAlchemy's has a method of that name.
        is_frame = not callable(getattr(rows, "columns", list))
        if is_frame and not hasattr(rows, "index"):
            raise TypeError(
                f"a {type(rows).__name__} that is not pandas' cannot be read; send its to_pandas()"
            )
        fields = (_columns if is_frame else _rows)(rows, self._kind)
        returned: list[list[tuple[int, int, int, int, int]]] = []
        try:
            # No signal's handler can run between the call and the keeping of its result.
            returned.extend(map(self._open.send, [fields]))
            return [Ack(*ack) for ack in returned[0]]
        except BaseException:
            self._was_send_interrupted |= bool(returned)
            raise

    def flush(self) -> list[Ack]:
        """Waits until every row is acknowledged, and returns the acknowledgements not yet returned.

        While a resumed stream is being given its published rows, those are compared with notes beside
        publisher.toml. Without those, as on another machine, they are certain only once all have been given,
        so a flush among them raises PublishError. `skip_published` avoids that.
        """
        return [Ack(*ack) for ack in self._open.flush()]

    def close(self) -> None:
        """Flushes and ends the stream. Fails if a resumed stream was given fewer rows than it had."""
        if outbox := self._outbox:
            try:
                self._was_cut_short = True
                outbox.end()
                outbox.flush()
                outbox.check_complete()
                self._was_cut_short = False
            finally:
                self._abandon()
        elif self._was_cut_short:
            raise PublishError(
                "the publisher was closed before every row was acknowledged; resume the stream"
            )

    def _abandon(self) -> None:
        self._outbox = None
        self._open.close()

    def __enter__(self) -> Publisher:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is not None and os.getpid() != self._process:
            return self._abandon()
        is_success = isinstance(error, SystemExit) and error.code in (None, 0)
        if error is None or is_success or isinstance(error, GeneratorExit):
            return self.close()
        if self._outbox is None:
            return None
        self._abandon()
        rows = self._open.unacknowledged()
        self._was_cut_short = rows > 0
        # The error may be caught, or be a framework's way to exit with 0.
        if rows and not isinstance(error, PublishError):
            warnings.warn(f"{rows} rows may not have become trades; resume the stream", RuntimeWarning, 2)

    def __del__(self) -> None:
        # A script that forgets to close must not lose the rows that are still on their way.
        if self._outbox:
            warnings.warn("a tickproof.Publisher was not closed", ResourceWarning, stacklevel=1)
            self.close()


def _words(given: str | Iterable[str]) -> list[str]:
    return [given] if isinstance(given, str) else list(given)


def _rows(rows: Any, kind: str | None) -> Iterator[tuple[Any, ...]]:
    """Each row's parts, and then its ignored fields."""
    known, keys = None, tuple[Any, ...]()
    for row in rows:
        if type(row) in (tuple, list) and len(row) in _PLAIN_LENGTHS:
            yield tuple(row)
            continue
        names = tuple(row) if type(row) is dict else _names(row)
        if names is None:
            if kind is not None and isinstance(row, tuple | list) and len(row) == len(_PARTS):
                yield (*row[:-1], None, row[-1])
                continue
            if isinstance(row, str | bytes | Set) or len(row) not in _PLAIN_LENGTHS:
                raise ValueError(
                    f"a row is (symbol, price, qty[, side[, ref]]), not {row!r}; send takes many rows"
                )
            yield tuple(row)
            continue
        if names != known:
            # That is where `csv.DictReader` puts them.
            if None in names:
                raise ValueError(f"{row!r} has more fields than names; a number with a comma needs quotes")
            ignored = [name for name in names if name not in _find(names, kind)]
            _warn_of(ignored)
            known, keys = names, (*_find(names, kind), *ignored)
        named = row if type(row) is dict else _by_name(row, names)
        yield tuple([None if key is None else named[key] for key in keys])


def _by_name(row: Any, names: tuple[Any, ...]) -> Any:
    named = row._asdict() if hasattr(row, "_asdict") else row
    # A row of SQLite's would look a name up in any case.
    if type(row).__module__ == "sqlite3" or (not hasattr(named, "keys") and _listed(row)):
        return dict(zip(names, row, strict=True))
    return named


def _names(row: Any) -> tuple[Any, ...] | None:
    """The names of a row's fields, unless it has only their positions."""
    if type(row).__module__.partition(".")[0] == "pandas" and (
        isinstance(row, tuple) or getattr(row, "name", None) is not None
    ):
        raise ValueError(
            "the rows of itertuples() and iterrows() have lost their frame's index and types, which can "
            "change refs and prices; use send(frame), or send(frame.iloc[start:end]) for some rows"
        )
    if hasattr(row, "_asdict"):
        return tuple(row._asdict())
    if hasattr(row, "keys"):
        names = tuple(row.keys())
        return (
            None if not isinstance(row, Mapping) and all(isinstance(name, int) for name in names) else names
        )
    fields: tuple[str, ...] | None = getattr(getattr(row, "dtype", None), "names", None) or _listed(row)
    if not fields and any(hasattr(row, part) for part in _REQUIRED):
        raise ValueError(f"the names in {row!r} cannot be listed; send dicts, or tuples in the usual order")
    return None if not fields or fields == tuple(f"f{at}" for at in range(len(fields))) else fields


def _listed(row: Any) -> tuple[str, ...]:
    """The names of a row of pyodbc, Spark or Snowflake, in the order of its values."""
    if columns := getattr(row, "cursor_description", None):
        return tuple(column[0] for column in columns)
    return tuple(getattr(row, "__fields__", None) or getattr(row, "_fields", None) or ())


def _columns(frame: Any, kind: str | None) -> Iterator[tuple[Any, ...]]:
    """Like `_rows`, for a frame."""
    parts = {*_PARTS, kind.strip().lower()} if kind else set(_PARTS)
    lacking = parts - {str(name).strip().lower() for name in frame.columns}
    if levels := [name for name in frame.index.names if str(name).strip().lower() in lacking]:
        frame = frame.reset_index(levels)
    keys = _find(tuple(frame.columns), kind)
    _warn_of([name for name in frame.columns if name not in keys])

    def values(name: Any) -> Iterable[Any]:
        if name is None:
            return repeat(None, len(frame))
        column = frame[name]
        # A narrow float stays one, since widening it would hide its shortest digits.
        is_plain = column.dtype.kind != "O" and hasattr(column.dtype, "itemsize")
        held = column.dtype if is_plain else column.array[:0].to_numpy().dtype
        is_narrow = held.kind == "f" and held.itemsize < 8
        listed = list(column.to_numpy(f"f{held.itemsize}")) if is_narrow else column.tolist()
        for gap in column.isna().to_numpy().nonzero()[0]:
            listed[gap] = None
        return listed

    # A total's label may be in any other text.
    others = [column for name, column in frame.items() if name not in keys]
    others += map(frame.index.get_level_values, range(frame.index.nlevels))
    labels = [other.tolist() for other in others if other.dtype.kind in "OU"]
    return zip(*map(values, keys), *labels, strict=True)


@lru_cache(maxsize=64)
def _find(names: tuple[Any, ...], kind: str | None) -> tuple[Any, ...]:
    """Each part's name among `names`, or None, and last that of the column `kind`."""

    def find(part: str) -> Any:
        sought = part.strip().lower()
        alike = [name for name in names if isinstance(name, str) and name.strip().lower() == sought]
        found = [name for name in alike if name == part != "action"] or alike
        if len(found) > 1:
            raise ValueError(f"{part} is named twice, as {found}; drop one")
        return next(iter(found), None)

    required = _REQUIRED if kind is None else (*_REQUIRED, kind)
    if missing := [part for part in required if find(part) is None]:
        raise ValueError(f"{' and '.join(missing)} missing among {list(names)}; rename or add the columns")
    return (*map(find, _PARTS), None if kind is None else find(kind))


def _warn_of(ignored: list[Any]) -> None:
    if ignored:
        warnings.warn(f"ignoring the columns {ignored}", stacklevel=4)
