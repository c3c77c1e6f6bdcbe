"""Waiting for the native session's socket, plainly or under asyncio."""

from __future__ import annotations

import asyncio
import selectors
import socket
import sys

# Ctrl-C does not interrupt a wait for a socket on Windows.
_LONGEST_WAIT_S = 0.1 if sys.platform == "win32" else 3600.0
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Bell:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._selector = _Selector()
        self._selector.register(descriptor, selectors.EVENT_READ)

    def wait(self, seconds: float) -> None:
        """May return early."""
        self._selector.select(min(seconds, _LONGEST_WAIT_S))

    async def ring(self) -> None:
        loop = asyncio.get_running_loop()
        if sys.platform == "win32":
            # Its usual loop cannot watch a socket without reading from it.
            with socket.socket(fileno=socket.dup(self._descriptor)) as copy:
                copy.setblocking(False)
                await loop.sock_recv(copy, 1)
        else:
            readable = asyncio.Event()
            loop.add_reader(self._descriptor, readable.set)
            try:
                await readable.wait()
            finally:
                loop.remove_reader(self._descriptor)
