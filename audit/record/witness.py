"""Listens to one node's feed port as a relay would, and writes down each head that it announces."""

import random
import socket
import threading
import time
from contextlib import suppress

from audit import wire
from audit.folder import EventLog

SILENCE_S = 2
KEEP_ALIVE_S = 0.5
REDIAL_S = 0.1


def witness(address: str, feed_id: bytes, log: EventLog, until: threading.Event) -> None:
    while not until.wait(REDIAL_S):
        with suppress(OSError):  # the node is down or cut off, as it often should be
            _listen(address, feed_id, log, until)


def _listen(address: str, feed_id: bytes, log: EventLog, until: threading.Event) -> None:
    host, _, port = address.rpartition(":")
    process_number, is_link, no_credentials = random.randrange(1, 128), 1, 0
    hello = feed_id + bytes([process_number, is_link, no_credentials])
    with (
        socket.create_connection((host, int(port)), SILENCE_S) as link,
        link.makefile("rb") as feed,
    ):
        link.sendall(wire.FEED_PREAMBLE + wire.feed_frame(wire.FEED_HELLO, hello))
        spoke, last = time.monotonic(), None
        while not until.is_set():
            length = int.from_bytes(feed.read(4), "little")
            frame = feed.read(length)
            if not frame or len(frame) < length:
                return
            head = wire.announced_head(frame[1:]) if frame[0] == wire.FEED_BEAT else None
            if head and head != last:
                log.add("head", node=address, head=head.hex())
                last = head
            if time.monotonic() > spoke + KEEP_ALIVE_S:
                link.sendall(wire.feed_frame(wire.FEED_RECEIPT, bytes(2)))
                spoke = time.monotonic()
