"""Publishes trades, in order and exactly once."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterable, Iterator, Mapping, Set
from datetime import datetime
from os import PathLike
from typing import TYPE_CHECKING, Any, NamedTuple

from ._amend import AmendAck, amend
from ._client import time_text
from ._native import Outbox, PublishError
from ._tables import by_name, column_values, described, find, is_frame, names_of, with_columns, words

if TYPE_CHECKING:
    from ._tables import Rows

_REQUIRED = ("symbol", "price", "qty")
_OPTIONAL = ("side", "ref")
_PARTS = (*_REQUIRED, *_OPTIONAL, "action")
_PLAIN_LENGTHS = range(len(_REQUIRED), len(_PARTS))
_UNREAD = (
    "If one can mark a cancel or a correction, rename it to action and give its values for a trade, as in "
    "actions={'new': 'Filled'}. If none can, give Publisher"
)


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
    and skipped, and their acknowledgements come again as far as the exchange keeps them. Without it, a stream
    that has rows is refused. Leaving a `with` block waits for every acknowledgement, unless an error ends it.
    `new_trades`, without `resume`, starts a stream that was refused because the feed may have its rows.

    A column that is not read may mark a cancel, so it is refused unless `ignore` names it.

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
        new_trades: bool = False,
        ignore: Iterable[str] = (),
        no_totals: bool = False,
        actions: Mapping[str, str | Iterable[str]] | None = None,
        symbols: Iterable[str] | None = None,
        kind: str | None = None,
        kinds: Mapping[str, str | Iterable[str]] | None = None,
    ) -> None:
        self._outbox: Outbox | None = None
        self._to, self._was_send_interrupted = os.path.abspath(to), False
        self._was_cut_short, self._process = False, os.getpid()
        if actions and set(actions) != {"new"}:
            raise ValueError(f"actions has only the key 'new', as in {{'new': 'T'}}, not {list(actions)}")
        listed = None if symbols is None else set(words(symbols))
        new_actions = list(words(actions["new"])) if actions else []
        if kinds is not None and kind is None:
            raise ValueError("kinds needs the column that it reads, as in kind='COND'")
        codes = [(name, code) for name, given in (kinds or {}).items() for code in words(given)]
        needed = (*_REQUIRED, *([kind] if kind else []), *(["action"] if actions else []))
        self._layout = _Layout(kind, needed, words(ignore))
        start, rules = (resume, new_trades), (no_totals, listed, new_actions)
        self._outbox = self._open = Outbox(to, stream, start, rules, None if kinds is None else codes)

    def position(self) -> bytes | None:
        """For a source that can seek: returns the last position that the stream had when it was opened.

        Call it before the first `send`. Then send all that follows the position, or the whole source if
        it is None. Rows that had been published after it are compared and skipped.
        """
        return self._open.position()

    def skip_published(self) -> int:
        """For a source that can count rows: returns how many rows the stream has. Send those after them."""
        return self._open.skip_published()

    def send(
        self,
        rows: Rows,
        *,
        position: bytes | str | None = None,
        complete_through: datetime | str | int | None = None,
    ) -> list[Ack]:
        """Queues all of `rows` or none, and returns the acknowledgements that have come since the last call.

        A row has `symbol`, `price`, `qty` and optionally `side` and `ref`: by name, in any case, if it has
        names, and otherwise in that order. A float that has more than 9 decimals is read at 15 significant
        digits, so 0.00031099999999999997 is 0.000311. A number that still has more is refused, never rounded.
        So is a float32 that shows one number and equals another, and a float that it may have been widened
        to. Send a frame itself, not its rows.

        `position` says where the source stands after these rows, which may be none, and commits with them. It
        has up to 1,024 bytes, and text is stored as UTF-8.

        `complete_through` says that no later row is from before this time of the source's clock. It is a
        datetime with a zone, RFC 3339 text or Unix nanoseconds. Give it several times a second, even with
        no rows.

        If Ctrl-C comes too late to hold the rows back, later sends are refused, lest they double them.
        """
        if self._was_send_interrupted:
            raise PublishError(
                "the last send had queued its rows when it was interrupted; close, and resume the stream"
            )
        fields = (_columns if is_frame(rows) else _rows)(rows, self._layout)
        encoded = position.encode() if isinstance(position, str) else position
        returned: list[list[tuple[int, int, int, int, int]]] = []
        try:
            # No signal's handler can run between the call and the keeping of its result.
            returned.extend(map(self._open.send, [fields], [encoded], [time_text(complete_through)]))
            return [Ack(*ack) for ack in returned[0]]
        except BaseException:
            self._was_send_interrupted |= bool(returned)
            raise

    def flush(self) -> list[Ack]:
        """Waits for all that was sent before this call, and returns the acknowledgements not yet returned.

        While a resumed stream is being given its published rows, those are compared with notes beside
        publisher.toml. Without those, as on another machine, they are certain only once all have been given,
        so a flush among them raises PublishError. `skip_published` avoids that.
        """
        return [Ack(*ack) for ack in self._open.flush()]

    def amend(self, rows: Rows, *, by_ref: bool = False, ignore: Iterable[str] = ()) -> list[AmendAck]:
        """Busts and corrects trades, as `tickproof.amend` does. Other threads can go on sending meanwhile."""
        return amend(self._to, rows, by_ref=by_ref, ignore=ignore)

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


class _Layout(NamedTuple):
    """What the user has said about the columns."""

    kind: str | None
    needed: tuple[str, ...]
    ignore: tuple[Any, ...]

    def keys(self, names: tuple[Any, ...]) -> tuple[Any, ...]:
        """Each part's name among `names`, or None, and last that of the column of kinds."""
        if self.kind is None:
            return (*find(names, _PARTS, self.needed, self.ignore, _UNREAD), None)
        return find(names, (*_PARTS, self.kind), self.needed, self.ignore, _UNREAD)


def _rows(rows: Any, layout: _Layout) -> Iterator[tuple[Any, ...]]:
    """Each row's parts, and then its ignored fields."""
    known, keys, kind = None, tuple[Any, ...](), layout.kind
    for row in described(rows, (*_REQUIRED, *_OPTIONAL, kind or "action", "action")):
        if type(row) in (tuple, list) and len(row) in _PLAIN_LENGTHS:
            yield tuple(row)
            continue
        names = tuple(row) if type(row) is dict and None not in row else names_of(row)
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
            parts = layout.keys(names)
            known, keys = names, (*parts, *(name for name in names if name not in parts))
        named = row if type(row) is dict else by_name(row, names)
        yield tuple([None if key is None else named[key] for key in keys])


def _columns(frame: Any, layout: _Layout) -> Iterator[tuple[Any, ...]]:
    """Like `_rows`, for a frame."""
    frame = with_columns(frame)
    keys = layout.keys(tuple(frame.columns))
    columns = [column_values(frame, key) for key in keys]

    # A total's label may be in any other text.
    others = [column for name, column in frame.items() if name not in keys]
    others += map(frame.index.get_level_values, range(frame.index.nlevels))
    labels = [other.tolist() for other in others if other.dtype.kind in "OU"]
    return zip(*columns, *labels, strict=True)
