"""Busts and corrects trades that are signed."""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Iterator
from os import PathLike
from typing import TYPE_CHECKING, Any, NamedTuple

from . import _native
from ._client import time_text
from ._tables import by_name, column_values, described, find, is_frame, names_of, with_columns, words

if TYPE_CHECKING:
    from ._tables import Rows

_PARTS = ("action", "seq", "symbol", "was_price", "was_qty", "price", "qty", "id", "was_time_ns")
_REQUIRED = tuple(part for part in _PARTS if part not in ("price", "qty", "id"))
_BY_REF = ("action", "symbol", "ref", "time", "was_price", "was_qty", "price", "qty", "id")
_UNREAD = "If one holds a part of an amendment, rename it. If none does, give amend"


class AmendAck(NamedTuple):
    """Says that an amendment of trade `seq` is signed. Results that end with `epoch` or later reflect it."""

    seq: int
    epoch: int
    repeat: bool
    """Whether the exchange had the row already."""
    superseded: bool
    """Whether a later amendment has changed the same trade again."""


def amend(
    to: str | PathLike[str], rows: Rows, *, by_ref: bool = False, ignore: Iterable[str] = ()
) -> list[AmendAck]:
    """Busts and corrects trades, and returns an acknowledgement for each row once all are signed.

    `to` is the file of a publisher that was added with `--may-amend`. A row has `action`, `seq`, `symbol`,
    `was_price`, `was_qty`, `price`, `qty`, `id` and `was_time_ns`: by name if it has names, and otherwise in
    that order, with None for what it lacks. The action is "bust", with no price and qty, or "correct", with
    both. The id is optional. `was_time_ns` is the `time_ns` of the acknowledgement or trade that gave `seq`.
    Any other column is refused unless `ignore` names it.

    With `by_ref`, a row has `action`, `symbol`, `ref`, `time`, `was_price`, `was_qty`, `price`, `qty` and
    `id`, and a bust needs only the first four. Exactly one trade must have that symbol and ref within a
    minute of `time`, which is a datetime with a zone, RFC 3339 text or Unix nanoseconds.

    Every row is compared with its trade before any is applied, and one that does not match raises ValueError.
    Repeating a row changes nothing, so after any other failure give the same rows again.
    """
    if by_ref:
        given = _fields(rows, _BY_REF, _BY_REF[:4], words(ignore))
        fields: Iterator[tuple[Any, ...]] = ((*row[:3], time_text(row[3]), *row[4:]) for row in given)
    else:
        fields = _fields(rows, _PARTS, _REQUIRED, words(ignore))
    acks = [AmendAck(*ack) for ack in _native.amend(to, fields, by_ref)]
    if stale := [seq for seq, ack in {ack.seq: ack for ack in acks}.items() if ack.repeat and ack.superseded]:
        warnings.warn(
            f"the rows for the trades {stale[:20]} were applied before, and those have been amended since; "
            "to make a change a second time, give its row a new id",
            stacklevel=2,
        )
    return acks


def _fields(
    rows: Any, parts: tuple[str, ...], required: tuple[str, ...], ignore: tuple[Any, ...]
) -> Iterator[tuple[Any, ...]]:
    """Each row's parts."""
    if is_frame(rows):
        frame = with_columns(rows)
        keys = find(tuple(frame.columns), parts, required, ignore, _UNREAD)
        yield from zip(*(column_values(frame, key) for key in keys), strict=True)
        return
    known, keys = None, tuple[Any, ...]()
    for row in described(rows, parts):
        names = None if type(row) in (tuple, list) else names_of(row)
        if names is None:
            if not isinstance(row, tuple | list) or len(row) != len(parts):
                raise ValueError(
                    f"a row is ({', '.join(parts)}), with None for what it lacks, not {row!r}; "
                    "amend takes many rows"
                )
            yield tuple(row)
            continue
        if names != known:
            known, keys = names, find(names, parts, required, ignore, _UNREAD)
        named = by_name(row, names)
        yield tuple([None if key is None else named[key] for key in keys])
