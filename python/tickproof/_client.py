"""Subscribing and iterating. All waiting is done in Python, on the native session's socket."""

from __future__ import annotations

import asyncio
import logging
import math
import os
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Any, Generic, TypeVar

from ._bell import Bell
from ._native import Session, Witness, after_fork, before_fork, query_over
from ._notices import (
    CaughtUp,
    Ended,
    Notice,
    Rewritten,
    Skipped,
    Stale,
    Started,
    Switched,
    Unchanged,
    read_notice,
)
from ._results import RESULTS, Aggregate, Result, Trades
from ._stats import Stats, read_stats
from ._tokens import Token, start_fetch

_log = logging.getLogger("tickproof")
_LONGEST_SILENCE_S = 10

if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=before_fork,
        after_in_parent=partial(after_fork, False),
        after_in_child=partial(after_fork, True),
    )

_Item = TypeVar("_Item")
_Dated = TypeVar("_Dated", Result, Unchanged)
_Self = TypeVar("_Self")
StrPath = str | PathLike[str]
Start = int | str | datetime | None
Event = Result | Notice


class SubscriptionEnded(Exception):
    """No relay will serve the query, for example because its history has expired at all of them."""

    rewritten: Rewritten | None = None
    """Set if the exchange has also given up some of the query's earlier results."""


class SubscriptionStale(TimeoutError):
    """An `ON CHANGE` query's proof is 10 s late, so its silence does not mean that nothing has changed.

    It is raised once for each outage. Nothing is lost, and the subscription can be iterated again.
    """


class Closed(EOFError):
    """`get` has nothing more to give: the client is closed, or has no query left."""


class _Stream(Generic[_Item]):
    def __init__(
        self,
        feed: StrPath,
        *queries: str,
        relays: Sequence[str] | None = None,
        prefer: str | None = None,
        start: Start = None,
        cursor: StrPath | None = None,
        place: str | None = None,
        record: StrPath | None = None,
        tls_ca: StrPath | None = None,
        datagrams: bool = True,
        unconfirmed: bool = False,
        token: Token = None,
        token_key: StrPath | None = None,
    ) -> None:
        """Reads the feed's public file. Nothing connects until the first event is asked for.

        Args:
            feed: `feed.toml`, from the exchange's operator and never from a relay.
            relays: Addresses to try in order, in place of the feed's: `host:port` or `tls://host:port`.
            prefer: A relay, listed or not, to use whenever it serves on time.
            start: The first result: an epoch, when its window ends, or "newest". By default, now.
            cursor: A file that keeps the place. A query with a place there resumes, and ignores `start`.
            place: What `place()` gave an earlier client, to resume there in the same way.
            record: A file to write the proofs to, for `verify`.
            tls_ca: PEM certificates to trust for `tls://` relays, in place of the system's.
            datagrams: Whether small updates may come by UDP.
            unconfirmed: Takes past results even while the exchange is down, which may have given them up.
            token: For a closed feed, a file with your token, or a function that is given a public key and
                returns a token for it. Either is used again before the last token expires.
            token_key: The file from `tickproof tokens key`. With a function, the default is a new key.

        Raises:
            QueryError: A query is wrong.
        """
        self._token_function = token if callable(token) else None
        token_file = None if token is None or callable(token) else Path(token).absolute()
        token_key = token_key and Path(token_key).absolute()
        settings = {
            "relays": [relays] if isinstance(relays, str) else relays,
            "prefer": prefer,
            "start": time_text(start),
            "cursor": cursor,
            "place": place,
            "record": record,
            "tls_ca": tls_ca,
            "datagrams": datagrams,
            "unconfirmed": unconfirmed,
            "token_file": token_file,
            "has_token_function": callable(token),
            "token_key": token_key,
        }
        self._session = Session(feed, list(queries), settings)
        self._queries = queries
        paths = Path(feed).absolute(), tls_ca and Path(tls_ca).absolute()
        self._open_twin: Callable[[], Client] = lambda: Client(
            paths[0],
            relays=relays,
            prefer=prefer,
            tls_ca=paths[1],
            datagrams=datagrams,
            token=token_file or token,
            token_key=token_key,
        )
        self._bell = Bell(self._session.fileno())
        self._taken = 0
        self._in_hand: Callable[[], Result | None] = lambda: None
        self._kept: Result | None = None
        self._awaited = False

    def get(self, timeout: float | None = None) -> _Item:
        """Waits for the next item.

        Raises:
            TimeoutError: None came within `timeout` seconds. Nothing is lost.
            Closed: None will come.
        """
        return self._wait(Closed, timeout)

    def __iter__(self) -> Iterator[_Item]:
        return _Loop(self, self._session.loop_witness())

    def __next__(self) -> _Item:
        return self._wait(StopIteration, None)

    def __aiter__(self) -> AsyncIterator[_Item]:
        return _Loop(self, self._session.loop_witness())

    async def __anext__(self) -> _Item:
        """Cancelling this loses nothing."""
        if self._awaited:
            raise RuntimeError("another task is already waiting for the next item")
        self._awaited = True
        try:
            # A cancellation that came while the last item was dealt with strikes at the first `await`.
            self._session.commit(self._taken)
            # Otherwise a long catch-up would starve the loop's other tasks.
            await asyncio.sleep(0)
            while (offer := self._poll(StopAsyncIteration)) is None:
                await self._bell.ring()
            self._taken, item = offer
            return item
        finally:
            self._awaited = False

    def pause(self, query: int | None = None) -> None:
        """Stops asking relays for one query, or for all. Each keeps its place, and turns stale."""
        self._session.set_paused(query, True)

    def resume(self, query: int | None = None) -> None:
        """Has one query go on, or all. It gets each result that it missed, or the `LATEST ONLY`."""
        self._session.set_paused(query, False)

    def is_fresh(self, result: Result) -> bool:
        """Whether a result that was taken earlier is still provably at most 2 s old."""
        return self._session.is_fresh(result.epoch)

    def stats(self) -> Stats:
        """The relay in use, those that are shunned, each query's age, and counts of what has happened."""
        return read_stats(self._session.stats())

    def place(self) -> str:
        """The place after the last result taken, as text for a later client's `place`.

        Store it in the same transaction as the result's effect, and no crash can skip or repeat that effect.
        """
        return self._session.place(self._taken)

    def commit(self) -> None:
        """Counts the result in hand as dealt with, as asking for the next one does."""
        self._session.commit(self._taken)

    def close(self) -> None:
        """Disconnects. A cursor will give the result in hand again, unless it was committed.

        Any thread or signal handler may call it.
        """
        self._session.close()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """After an exception the result in hand may be half dealt with, so a cursor will give it again."""
        try:
            if kind is None and not self._session.was_unwound():
                self.commit()
        finally:
            self.close()

    async def __aenter__(self: _Self) -> _Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self.__exit__(kind)

    def _wait(self, end: type[Exception], timeout: float | None) -> _Item:
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while (offer := self._poll(end)) is None:
            if (left := deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"nothing came within {timeout} s")
            self._bell.wait(left)
        self._taken, item = offer
        return item

    def _poll(self, end: type[Exception], until: Callable[[], bool] = bool) -> tuple[int, _Item] | None:
        """The next item and its turn. Count that last: at any call or jump, Ctrl-C may discard the item."""
        while not until():
            turn, name, fields, witness = self._session.poll(self._taken)
            if self._token_function and (request := self._session.token_request()):
                start_fetch(self._token_function, request)
            if name == "wait":
                break
            if name == "end":
                raise end
            if witness is None or name not in RESULTS:
                event: Event = read_notice(*fields)
                if isinstance(event, Unchanged):
                    event = self._judged(event)
            else:
                event = self._result(name, fields, witness)
            if (item := self._select(event)) is not None:
                return turn, item
            self._taken = turn
        return None

    def _result(self, name: str, fields: tuple[Any, ...], witness: Witness) -> Result:
        # A `for` loop would free the last result between the judging of this one and the loop's body.
        self._kept = self._in_hand()
        result = self._judged(RESULTS[name](*fields, _witness=witness))
        self._in_hand = weakref.ref(result)
        return result

    def _judged(self, result: _Dated) -> _Dated:
        """Call it last: the disk, a large window or a pause of the process may have held the result up."""
        has_aged = result.fresh and not self._session.is_fresh(result.epoch)
        return replace(result, fresh=False) if has_aged else result

    def _select(self, event: Event) -> _Item | None:
        """What the application gets for an event, if anything."""
        raise NotImplementedError


class _Loop(Generic[_Item]):
    """What one `for` statement holds. Its witness tells the session if an exception ends the loop."""

    def __init__(self, stream: _Stream[_Item], witness: Witness) -> None:
        self._stream, self._witness = stream, witness

    def __iter__(self) -> _Loop[_Item]:
        return self

    def __next__(self) -> _Item:
        return self._stream.__next__()

    def __aiter__(self) -> _Loop[_Item]:
        return self

    async def __anext__(self) -> _Item:
        return await self._stream.__anext__()


class Client(_Stream[Event]):
    """Any number of queries. `for` or `async for` over it gives every event.

    Each query's results come once and in order, across failovers. Iteration ends when no query is left.
    """

    def subscribe(self, query: str, *, start: Start = None) -> int:
        """Adds a query, and returns the number that its events will carry."""
        return self._session.subscribe(query, time_text(start))

    def unsubscribe(self, query: int) -> None:
        """Ends the query with this number."""
        self._session.unsubscribe(query, self._taken)

    def _select(self, event: Event) -> Event:
        return event


class Subscription(_Stream[Result]):
    """One query's results, once and in order. Other events go to the `tickproof` logger.

    Iterating raises `SubscriptionEnded` if no relay will serve the query, and `SubscriptionStale` if an
    outage would pass for no change.
    """

    caught_up = False
    """Whether a replay from `start` or a saved place has reached the present."""
    _newest: Client | None = None
    _untold: Rewritten | None = None
    _is_stale = False
    _waiting_since: float | None = None

    def latest(self, timeout: float | None = None) -> Result:
        """The newest result, however far behind the iteration is. That goes on where it was.

        Raises:
            TimeoutError: It did not come within `timeout` seconds.
            QueryError: The query has `LAST n BARS`.
        """
        query_over(self._queries[0], None, None, True)
        if self._newest is None:
            self._newest = self._open_twin()
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        self._newest._session.learn(self._session)
        query = self._newest.subscribe(self._queries[0], start="newest")
        try:
            # An earlier call's result comes again if Ctrl-C has discarded it.
            result = None
            while result is None or result.query != query:
                result = self._result_in(self._newest.get(deadline - time.monotonic()))
        finally:
            self._newest.unsubscribe(query)
            self._session.learn(self._newest._session)
        return self._newest._judged(replace(result, query=0))

    def is_fresh(self, result: Result) -> bool:
        return super().is_fresh(result) or (self._newest is not None and self._newest.is_fresh(result))

    def close(self) -> None:
        if self._newest is not None:
            self._newest.close()
        super().close()

    def place(self) -> str:
        """The place after the last result taken, as text for a later client's `place`.

        Before the first result, it waits until the exchange's signed time has chosen that result.
        """
        while not self._session.has_started():
            self._poll(Closed, until=self._session.has_started)
            if not self._session.has_started():
                self._bell.wait(math.inf)
        return super().place()

    def _poll(self, end: type[Exception], until: Callable[[], bool] = bool) -> tuple[int, Result] | None:
        try:
            offer = super()._poll(end, until)
        except (end, SubscriptionEnded) as error:
            if self._untold is None:
                raise
            ended = error if isinstance(error, SubscriptionEnded) else SubscriptionEnded("no result follows")
            ended.args, ended.rewritten = (f"{ended}, after {self._untold}",), self._untold
            raise ended from None
        if offer is not None or not self._is_stale:
            self._waiting_since = None
        elif self._waiting_since is None:
            self._waiting_since = time.monotonic()
        elif (
            until is bool
            and time.monotonic() - self._waiting_since >= _LONGEST_SILENCE_S
            and self._session.may_hide_change(_LONGEST_SILENCE_S)
        ):
            self._waiting_since = math.inf
            raise SubscriptionStale(f"the query's next proof is over {_LONGEST_SILENCE_S} s late")
        return offer

    def _select(self, event: Event) -> Result | None:
        match event:
            case Rewritten():
                self._untold = event
            case Aggregate() | Trades():
                self._untold = None
            case Stale():
                self._is_stale = True
            case CaughtUp():
                self.caught_up = True
        if isinstance(event, (Aggregate, Trades, Unchanged)) and event.fresh:
            self._is_stale = False
        return self._result_in(event)

    def _result_in(self, event: Event) -> Result | None:
        if isinstance(event, (Aggregate, Trades)):
            return event
        if isinstance(event, Ended):
            raise SubscriptionEnded(repr(event.reason))
        is_trouble = not isinstance(event, (Started, Unchanged, Skipped, CaughtUp, Switched))
        _log.log(logging.WARNING if is_trouble else logging.INFO, "%r", event)
        return None


def subscribe(
    feed: StrPath,
    query: str,
    *,
    relays: Sequence[str] | None = None,
    prefer: str | None = None,
    start: Start = None,
    cursor: StrPath | None = None,
    place: str | None = None,
    record: StrPath | None = None,
    tls_ca: StrPath | None = None,
    datagrams: bool = True,
    unconfirmed: bool = False,
) -> Subscription:
    """One query's verified results, to iterate plainly or with `async for`. The arguments are `Client`'s."""
    return Subscription(
        feed,
        query,
        relays=relays,
        prefer=prefer,
        start=start,
        cursor=cursor,
        place=place,
        record=record,
        tls_ca=tls_ca,
        datagrams=datagrams,
        unconfirmed=unconfirmed,
    )


def time_text(time: Start) -> str | None:
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise ValueError("a datetime needs a time zone, as in datetime.now(timezone.utc)")
        return time.isoformat()
    return None if time is None else str(time)
