"""What a subscriber is told besides its results."""

from __future__ import annotations

import json
from dataclasses import dataclass
from typing import Literal, get_args


@dataclass(frozen=True)
class Started:
    """A query that starts at the present has been given its first epoch, so `place()` now covers it."""

    query: int
    epoch: int


@dataclass(frozen=True)
class Unchanged:
    """The last result of a query with `ON CHANGE` still holds at `epoch`, and `place()` has moved there.

    It comes every 10 s, and at once when the query is fresh again. `timeline` is as in a result.
    """

    query: int
    epoch: int
    fresh: bool
    timeline: int = 0


@dataclass(frozen=True)
class Skipped:
    """A query with `LATEST ONLY` has passed over its results from `epoch` until `next_epoch`."""

    query: int
    epoch: int
    next_epoch: int


@dataclass(frozen=True)
class CaughtUp:
    """A query that started at an epoch or resumed has no result left that is over 2 s old."""

    query: int


@dataclass(frozen=True)
class NeverTraded:
    """A query names symbols that have provably never traded. They are compared byte for byte."""

    query: int
    symbols: list[str]


@dataclass(frozen=True)
class Stale:
    """A query's last result has grown too old. It is fresh again with its next fresh result."""

    query: int


@dataclass(frozen=True)
class SourcesBehind:
    """One of the feed's publishers is silent or lagging, so results may be `incomplete`.

    Unless it is `proven`, it is only that no relay has shown otherwise for 2 s.
    """

    query: int
    proven: bool


@dataclass(frozen=True)
class SourcesCaughtUp:
    """No publisher is behind any longer. A result whose window reaches back into that time still says so."""

    query: int


@dataclass(frozen=True)
class Rewritten:
    """The exchange has given up a history that some of a query's earlier results came from.

    Those from `epoch` on may no longer hold, or any of them if it is None. The next result is exact again.
    """

    query: int
    epoch: int | None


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
    refusal: Literal["busy", "over_limit", "history_gone", "invalid", "draining", "congested", "unauthorized"]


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


Notice = (
    Started
    | Unchanged
    | Skipped
    | CaughtUp
    | NeverTraded
    | Stale
    | SourcesBehind
    | SourcesCaughtUp
    | Rewritten
    | Ended
    | Rejected
    | Refused
    | Unreachable
    | Switched
)
_CLASSES: dict[str, type[Notice]] = {kind.__name__.lower(): kind for kind in get_args(Notice)}


def read_notice(text: bytes) -> Notice:
    """From its JSON form."""
    fields = json.loads(text)
    kind = _CLASSES[fields.pop("event").replace("_", "")]
    if kind is Switched:
        return Switched(fields["from"], fields["to"], fields["reason"])
    return kind(**({"query": None} | fields if kind is Refused else fields))
