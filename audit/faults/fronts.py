"""What may stand at a relay's listed address, between it and a restored exchange."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from audit import wire

BAD_REQUEST = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n"
CHUNK_BYTES, CHUNK_S = 1 << 16, 0.02
"""Slow enough that signing an outage's epochs would win a race against fetching files."""

Serve = Callable[[socket.socket, socket.socket], None]


def web_server(caller: socket.socket, relay: socket.socket) -> None:
    """Passes on HTTP and what it is upgraded to, except for subscribers."""
    request = caller.recv(CHUNK_BYTES)
    if not request.startswith(b"GET ") or b"websocket" in request:
        caller.sendall(BAD_REQUEST)
        return
    relay.sendall(request)
    _pass_requests(caller, relay)
    while answer := relay.recv(CHUNK_BYTES):
        caller.sendall(answer)
        time.sleep(CHUNK_S)


def forger(caller: socket.socket, relay: socket.socket) -> None:
    """Shows the relay's head, and spoils every checkpoint and file."""
    if caller.recv(len(wire.FEED_PREAMBLE), socket.MSG_PEEK) != wire.FEED_PREAMBLE:
        return
    _pass_requests(caller, relay)
    with relay.makefile("rb") as answers:
        while frame := answers.read(int.from_bytes(answers.read(4), "little")):
            kind, payload = frame[0], frame[1:]
            caller.sendall(
                wire.feed_frame(kind, payload[::-1] if kind == wire.FEED_DATA else payload)
            )


def _pass_requests(caller: socket.socket, relay: socket.socket) -> None:
    def copy() -> None:
        with suppress(OSError):
            while request := caller.recv(CHUNK_BYTES):
                relay.sendall(request)

    threading.Thread(target=copy, daemon=True).start()


@contextmanager
def front(serve: Serve, relay_address: str) -> Iterator[str]:
    """Yields its own address."""
    host, _, port = relay_address.rpartition(":")

    def answer(caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.create_connection((host, int(port))) as relay:
            serve(caller, relay)
            caller.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=answer, args=listener.accept()[:1], daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"{host}:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)
