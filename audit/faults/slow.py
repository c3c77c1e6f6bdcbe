"""Ways in which a node is slow and not dead.

Each lasts for a `with` block, and yields an outcome that is complete after it.
"""

import math
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from audit import processes
from audit.faults import sandbox
from audit.faults.cluster import Node
from audit.folder import Json

FEED_BYTES_PER_TRADE = 7
"""About what a packed epoch takes. The log takes more."""

Slowness = Callable[[Node, random.Random], AbstractContextManager[Json]]


@contextmanager
def tampered_syncs(node: Node, how: str) -> Iterator[Json]:
    """`how` is what strace is to do to each fsync. Tracing slows all other calls a little too."""
    log, outcome = node.home / "syncs", {"hit": False, "how": how}
    log.write_text("")
    argv = ["strace", "-qq", "-f", "-p", str(node.process.pid), "-e", "signal=none"]
    argv += ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:{how}"]
    tracer = node.children.start(argv, log)
    yield outcome
    tracer.send_signal(signal.SIGINT)
    processes.wait(tracer)
    outcome["hit"] = any(mark in log.read_text() for mark in ("(DELAYED)", "(INJECTED)"))


def slow_disk(node: Node, rng: random.Random) -> AbstractContextManager[Json]:
    return tampered_syncs(node, f"delay_exit={rng.choice([150, 700, 2500])}ms")


@contextmanager
def slow_processor(node: Node, rng: random.Random) -> Iterator[Json]:
    share, period_s = rng.choice([0.03, 0.1, 0.25]), rng.choice([0.04, 0.2])
    done = threading.Event()

    def stutter() -> None:
        while not done.wait(period_s * share):
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(period_s * (1 - share))
            node.process.send_signal(signal.SIGCONT)

    thread = node.children.thread(stutter)
    yield {"hit": True, "share": share, "period_s": period_s}
    done.set()
    thread.join()


def narrow_link(node: Node, rng: random.Random) -> AbstractContextManager[Json]:
    """It carries a part of what the feed alone needs."""
    bytes_per_s = node.trades_per_s * FEED_BYTES_PER_TRADE * rng.choice([0.33, 0.67])
    return sandbox.line(node.host, 0.001, 0, max(bytes_per_s, 20_000))


def far_link(node: Node, rng: random.Random) -> AbstractContextManager[Json]:
    round_trip_s, loss = rng.choice([(0.04, 0.005), (0.04, 0.005), (0.12, 0), (0.04, 0.05)])
    return sandbox.line(node.host, round_trip_s / 2, loss, math.inf)


def no_udp(node: Node, rng: random.Random) -> AbstractContextManager[Json]:
    """Its feed and its subscribers have to change to streams, and back."""
    return sandbox.without_udp(node.host)


EVERY_WAY: list[Slowness] = [slow_disk, slow_processor, narrow_link, far_link, no_udp]
