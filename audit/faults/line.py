"""A long, narrow or lossy line, as a process that hands a TUN device's packets back to it.

Its arguments are the device, the delay in seconds, the share that is lost, and bytes a second.
"""

import fcntl
import os
import random
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

TUNSETIFF, BARE_IP_PACKETS = 0x400454CA, 0x1001
QUEUE_S = 0.2
"""Packets that would wait longer for a narrow line are dropped."""
READS_AT_ONCE = 64


def carry(name: str, delay_s: float, loss: float, bytes_per_s: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), BARE_IP_PACKETS))
    print("attached", flush=True)
    under_way: deque[tuple[float, bytes]] = deque()
    free_at = 0.0
    while True:
        wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        select.select([device], [], [], wait_s)
        with suppress(BlockingIOError):
            for _ in range(READS_AT_ONCE):
                packet, now = os.read(device, 65_536), time.monotonic()
                if random.random() >= loss and free_at < now + QUEUE_S:
                    free_at = max(free_at, now) + len(packet) / bytes_per_s
                    under_way.append((free_at + delay_s, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(device, under_way.popleft()[1])


if __name__ == "__main__":
    carry(sys.argv[1], *map(float, sys.argv[2:]))
