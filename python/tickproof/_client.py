"""Subscribing and iterating. All waiting is done here, on the native session's descriptor."""

from __future__ import annotations

import asyncio
import logging
import select
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import Generic, TypeVar

from . import _events
from ._events import Aggregate, Ended, Event, Result, Switched, Trades
from ._native import Session

_log = logging.getLogger("tickproof")

_Item = TypeVar("_Item")
_Self = TypeVar("_Self")
StrPath = str | PathLike[str]
Start = int | str | datetime | None


class SubscriptionEnded(Exception):
    """No relay will serve the query, for example because its history has expired at all of them."""


class _Stream(Generic[_Item]):
    def __init__(
        self,
        feed: StrPath,
        *queries: str,
        relays: Sequence[str] | None = None,
        start: Start = None,
        cursor: StrPath | None = None,
        place: str | None = None,
        tls_ca: StrPath | None = None,
        datagrams: bool = True,
    ) -> None:
        """Reads the feed's public file. Nothing connects until the first event is asked for.

        Args:
            feed: `feed.toml`, from the exchange's operator and never from a relay.
            relays: Addresses to try in order, in place of the feed's: `host:port` or `tls://host:port`.
            start: The first result: an epoch, or the time at which its window ends. By default, now.
            cursor: A file that keeps the place. If it exists, results resume there and `start` is ignored.
            place: What `place()` gave an earlier client, to resume there in the same way.
            tls_ca: PEM certificates to trust for `tls://` relays, in place of the system's.
            datagrams: Whether small updates may come by UDP.

        Raises:
            QueryError: A query is wrong.
        """
        if isinstance(relays, str):
            relays = [relays]
        self._session = Session(
            feed,
            list(queries),
            None if relays is None else list(relays),
            _start_text(start),
            (cursor, place),
            None if tls_ca is None else Path(tls_ca).read_bytes(),
            datagrams,
        )
        self._taken = 0
        # A `for` loop would free the last result between the judging of the next and the loop's body.
        self._kept: deque[Result] = deque(maxlen=2)
        self._awaited = False
        self._readable = select.poll()
        self._readable.register(self._session.fileno(), select.POLLIN)

    def get(self, timeout: float | None = None) -> _Item:
        """Waits for the next item.

        Raises:
            TimeoutError: None came within `timeout` seconds. Nothing is lost.
            StopIteration: None will come.
        """
        deadline = None if timeout is None else time.monotonic() + timeout
        while (item := self._poll(StopIteration)) is None:
            if deadline is None:
                self._readable.poll()
            elif not self._readable.poll(max(deadline - time.monotonic(), 0) * 1000):
                raise TimeoutError(f"nothing came within {timeout} s")
        return item

    def __iter__(self: _Self) -> _Self:
        return self

    def __next__(self) -> _Item:
        return self.get()

    def __aiter__(self: _Self) -> _Self:
        return self

    async def __anext__(self) -> _Item:
        """Cancelling this loses nothing."""
        if self._awaited:
            raise RuntimeError("another task is already waiting for the next item")
        self._awaited = True
        try:
            # Otherwise a long catch-up would starve the loop's other tasks.
            await asyncio.sleep(0)
            while (item := self._poll(StopAsyncIteration)) is None:
                await _until_readable(self._session.fileno())
            return item
        finally:
            self._awaited = False

    def place(self) -> str:
        """The place after the last result taken, as text for a later client's `place`.

        Store it in the same transaction as the result's effect, and no crash can skip or repeat that effect.
        """
        return self._session.place(self._taken)

    def close(self) -> None:
        """Saves the place after the last result taken, and disconnects. Any thread may call it."""
        self._session.close(self._taken)

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """After an exception the last result may be half dealt with, so a cursor will give it again."""
        self._session.close(self._taken if kind is None else None)

    async def __aenter__(self: _Self) -> _Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self.__exit__(kind)

    def _poll(self, end: type[Exception]) -> _Item | None:
        while True:
            name, fields = self._session.poll(self._taken)
            if name == "wait":
                return None
            if name == "end":
                raise end
            event = getattr(_events, name)(*fields)
            if isinstance(event, (Aggregate, Trades)):
                self._kept.append(event)
                # Judged last: the disk, a large window or a pause of the process may have held it up.
                if event.fresh and not self._session.is_fresh(event.epoch):
                    event = self._kept[-1] = replace(event, fresh=False)
            item = self._select(event)
            # No call follows, so no KeyboardInterrupt comes between counting an item and returning it.
            self._taken += 1
            if item is not None:
                return item

    def _select(self, event: Event) -> _Item | None:
        """What the application gets for an event, if anything."""
        raise NotImplementedError


class Client(_Stream[Event]):
    """Any number of queries over one connection. `for` or `async for` over it gives every event.

    Each query's results come once and in order, across failovers. Iteration ends when no query is left.
    """

    def subscribe(self, query: str, *, start: Start = None) -> int:
        """Adds a query, and returns the number that its events will carry."""
        return self._session.subscribe(query, _start_text(start))

    def unsubscribe(self, query: int) -> None:
        """Ends the query with this number."""
        self._session.unsubscribe(query)

    def _select(self, event: Event) -> Event:
        return event


class Subscription(_Stream[Result]):
    """One query's results, once and in order. Other events go to the `tickproof` logger.

    Iterating raises `SubscriptionEnded` if no relay will serve the query.
    """

    def _select(self, event: Event) -> Result | None:
        if isinstance(event, (Aggregate, Trades)):
            return event
        if isinstance(event, Ended):
            raise SubscriptionEnded(repr(event.reason))
        _log.log(logging.INFO if isinstance(event, Switched) else logging.WARNING, "%r", event)
        return None


def subscribe(
    feed: StrPath,
    query: str,
    *,
    relays: Sequence[str] | None = None,
    start: Start = None,
    cursor: StrPath | None = None,
    place: str | None = None,
    tls_ca: StrPath | None = None,
    datagrams: bool = True,
) -> Subscription:
    """One query's verified results, to iterate plainly or with `async for`. The arguments are `Client`'s."""
    return Subscription(
        feed,
        query,
        relays=relays,
        start=start,
        cursor=cursor,
        place=place,
        tls_ca=tls_ca,
        datagrams=datagrams,
    )


def _start_text(start: Start) -> str | None:
    if isinstance(start, datetime):
        if start.utcoffset() is None:
            raise ValueError("start needs a time zone, as in datetime.now(timezone.utc)")
        return start.isoformat()
    return None if start is None else str(start)


async def _until_readable(descriptor: int) -> None:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(descriptor)
