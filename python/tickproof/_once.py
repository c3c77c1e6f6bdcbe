"""One result, for a settlement price or a look at the market, and the check of its receipt."""

from __future__ import annotations

import time
from collections.abc import Sequence
from datetime import datetime
from typing import TYPE_CHECKING, NamedTuple

from . import _native
from ._client import Start, StrPath, Subscription, SubscriptionEnded, time_text
from ._results import RESULTS, Aggregate, Result
from ._tokens import Token

if TYPE_CHECKING:
    import pandas


class Parts(list[Result]):
    """The results for the parts of an interval, oldest first."""

    def to_pandas(self, *, floats: bool = False) -> pandas.DataFrame:
        """Every part's frame in one. Its index, `start`, is the first instant of each row's part."""
        from ._frames import parts_frame

        return parts_frame([(part.start_ns, part.to_pandas(floats=floats)) for part in self])


class IncompleteError(Exception):
    """A publisher was silent or lagging during a fixed interval, so its result may lack trades."""


class Recorded(NamedTuple):
    """A result that a recording proves. Check that its query and times are those that you mean."""

    query: str
    start: datetime
    """The first instant of its window."""
    end: datetime
    """The first instant after its window."""
    result: Result


def query(
    feed: StrPath,
    query: str,
    *,
    start: Start = None,
    end: Start = None,
    record: StrPath | None = None,
    timeout: float | None = None,
    relays: Sequence[str] | None = None,
    prefer: str | None = None,
    tls_ca: StrPath | None = None,
    datagrams: bool = True,
    unconfirmed: bool = False,
    token: Token = None,
    token_key: StrPath | None = None,
    accept_incomplete: bool = False,
) -> Result:
    """One verified result: over the trades from `start` until `end`, or else the newest.

    With an interval the query has no `WINDOW`. `record` names a file for a receipt, which `verify` checks.
    The other arguments are `Client`'s.

    Raises:
        IncompleteError: The publishers did not keep up through the interval, unless `accept_incomplete`.
        SubscriptionEnded: No relay will serve it. The message says why.
        TimeoutError: It did not come within `timeout` seconds.
    """
    options = _Options(record, relays, prefer, tls_ca, datagrams, unconfirmed, token, token_key)
    (result,) = _ask(feed, query, start, end, timeout, options, accept_incomplete, in_parts=False)
    return result


def query_parts(
    feed: StrPath,
    query: str,
    *,
    start: Start = None,
    end: Start = None,
    record: StrPath | None = None,
    timeout: float | None = None,
    relays: Sequence[str] | None = None,
    prefer: str | None = None,
    tls_ca: StrPath | None = None,
    datagrams: bool = True,
    unconfirmed: bool = False,
    token: Token = None,
    token_key: StrPath | None = None,
    accept_incomplete: bool = False,
) -> Parts:
    """Like `query`, for a text that ends with `EVERY` and a step: a result for each part of the interval.

    One receipt proves them all, and `timeout` is for all together.
    """
    options = _Options(record, relays, prefer, tls_ca, datagrams, unconfirmed, token, token_key)
    return Parts(_ask(feed, query, start, end, timeout, options, accept_incomplete, in_parts=True))


class _Options(NamedTuple):
    """Those that are passed on to the subscription."""

    record: StrPath | None
    relays: Sequence[str] | None
    prefer: str | None
    tls_ca: StrPath | None
    datagrams: bool
    unconfirmed: bool
    token: Token
    token_key: StrPath | None


def _ask(
    feed: StrPath,
    query: str,
    start: Start,
    end: Start,
    timeout: float | None,
    options: _Options,
    accept_incomplete: bool,
    *,
    in_parts: bool,
) -> list[Result]:
    text, end_ns = _native.query_over(query, time_text(start), time_text(end), in_parts)
    began = time.monotonic()
    with Subscription(feed, text, start=None if end_ns else "newest", **options._asdict()) as subscription:
        results = [subscription.get(timeout)]
        while results[-1].end_ns < end_ns:
            results.append(subscription.get(timeout and max(0, began + timeout - time.monotonic())))
            if results[-1].rewritten:
                raise SubscriptionEnded("the exchange has given up the history of earlier parts; ask again")
        subscription._session.end_recording()
        if end_ns and not accept_incomplete and (doubtful := [it for it in results if it.incomplete]):
            raise IncompleteError(
                f"a publisher was silent or lagging between {doubtful[0].start} and {doubtful[-1].end}, "
                "so the result may be incomplete. To take it all the same, pass accept_incomplete=True"
            )
        return [subscription._judged(result) for result in results]


def symbols(
    feed: StrPath,
    *,
    timeout: float | None = None,
    relays: Sequence[str] | None = None,
    tls_ca: StrPath | None = None,
    token: Token = None,
    token_key: StrPath | None = None,
) -> list[str]:
    """The symbols that have traded in the last 24 hours, sorted. The arguments are `query`'s."""
    result = query(
        feed, _native.SYMBOLS, timeout=timeout, relays=relays, tls_ca=tls_ca, token=token, token_key=token_key
    )
    assert isinstance(result, Aggregate)
    return [row["symbol"] for row in result.rows]


def verify(
    feed: StrPath,
    recording: StrPath,
    *,
    lowest_serial: int | None = None,
    accept_incomplete: bool = False,
    accept_other_zone_rules: bool = False,
) -> list[Recorded]:
    """Checks a recording or a receipt with no network, and gives its results. None of them is fresh.

    It cannot tell whether a later recovery or rollback has given them up. The command asks the feed.

    Args:
        lowest_serial: Accepts signing keys from this one on, whatever the feed's file has retired.
        accept_incomplete: Accepts a fixed interval through which the publishers did not keep up.
        accept_other_zone_rules: Accepts results at other times than this release's zone rules give.

    Raises:
        RecordingError: It is damaged, forged or cut short, has a gap, proves no result, or may be incomplete.
    """
    proven = _native.verify(feed, recording, lowest_serial, accept_incomplete, accept_other_zone_rules)
    results = [(text, RESULTS[name](*fields)) for text, (name, fields) in proven]
    return [Recorded(text, result.start, result.end, result) for text, result in results]
