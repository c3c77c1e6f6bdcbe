"""A TCP proxy that holds back a server's answers."""

import socket
import threading
import time
from contextlib import suppress
from queue import SimpleQueue

from audit.scenes.rig import Rig, split

Held = SimpleQueue[tuple[float, bytes]]


class Delayer:
    """Passes connections on to `target`, and holds what comes back for `delay` seconds."""

    def __init__(self, rig: Rig, target: str) -> None:
        self.address, self.delay = rig.address(), 0.0
        self._target, self._server = split(target), socket.create_server(split(self.address))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near = self._server.accept()[0]
            with suppress(OSError):
                far = socket.create_connection(self._target)
                self._carry(near, far, delayed=False)
                self._carry(far, near, delayed=True)

    def _carry(self, source: socket.socket, sink: socket.socket, delayed: bool) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        held: Held = SimpleQueue()
        threading.Thread(target=self._take, args=(source, held), daemon=True).start()
        threading.Thread(target=self._give, args=(sink, held, delayed), daemon=True).start()

    def _take(self, source: socket.socket, held: Held) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                held.put((time.time(), data))
        held.put((time.time(), b""))

    def _give(self, sink: socket.socket, held: Held, delayed: bool) -> None:
        with suppress(OSError):
            while (item := held.get())[1]:
                while delayed and time.time() < item[0] + self.delay:
                    time.sleep(0.002)
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)
