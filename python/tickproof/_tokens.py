"""Calls the application's function for a closed feed's tokens."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from os import PathLike

from ._native import TokenRequest

TokenFunction = Callable[[str], str | Awaitable[str]]
Token = str | PathLike[str] | TokenFunction | None


def start_fetch(function: TokenFunction, request: TokenRequest) -> None:
    """Answers `request` on a new thread, so that no result waits. A coroutine runs on the caller's loop."""
    loop = None
    with suppress(RuntimeError):
        loop = asyncio.get_running_loop()

    def fetch() -> None:
        try:
            token = function(request.key)
            if isinstance(token, Awaitable):
                awaited = _awaited(token)
                token = (
                    asyncio.run_coroutine_threadsafe(awaited, loop).result() if loop else asyncio.run(awaited)
                )
            request.answer(token, False)
        except BaseException as error:
            request.answer(f"{type(error).__name__}: {error}", True)

    threading.Thread(target=fetch, name="tickproof-token", daemon=True).start()


async def _awaited(token: Awaitable[str]) -> str:
    return await token
