"""Listens to one member's feed port as a relay would, and writes down each head that it signs."""

import random
import socket
import threading
import time
from contextlib import suppress

from audit import wire
from audit.folder import EventLog

SILENCE_S = 2
PING_S = 0.5
REDIAL_S = 0.05


def witness(address: str, feed_id: bytes, log: EventLog, until: threading.Event) -> None:
    while not until.wait(REDIAL_S):
        with suppress(OSError):  # the member is down or cut off, as it often should be
            _listen(address, feed_id, log, until)


def _listen(address: str, feed_id: bytes, log: EventLog, until: threading.Event) -> None:
    host, _, port = address.rpartition(":")
    process_number, no_port, is_link = bytes([random.randrange(1, 128)]), bytes(2), b"\x01"
    hello = wire.feed_frame(wire.FEED_HELLO, feed_id + process_number + no_port + is_link)
    with (
        socket.create_connection((host, int(port)), SILENCE_S) as link,
        link.makefile("rb") as feed,
    ):
        link.sendall(b"TPF1" + hello)
        pinged = time.monotonic()
        while not until.is_set():
            length = int.from_bytes(feed.read(4), "little")
            frame = feed.read(length)
            if not frame or len(frame) < length:
                return
            if frame[0] == wire.FEED_HAVE:
                log.add("head", member=address, head=wire.announced_head(frame[1:]).hex())
            if time.monotonic() > pinged + PING_S:
                link.sendall(wire.feed_frame(wire.FEED_PING))
                pinged = time.monotonic()
