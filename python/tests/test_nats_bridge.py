"""Runs the guide's bridge from a real NATS JetStream, while it, the broker and the exchange's leader die."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any

import nats
import pytest
from network import PROGRAM, Network
from test_guides import examples

import tickproof

MS = 1_000_000
FILLS = "SELECT * FROM trades"
(BRIDGE,) = examples("A bridge from NATS JetStream", "python")
SERVER = shutil.which("nats-server", path=f"{os.environ['PATH']}:/usr/sbin")

pytestmark = pytest.mark.skipif(
    not SERVER and "TICKPROOF_SKIP_NOTHING" not in os.environ, reason="it needs nats-server"
)


class Service:
    """A process that is started again soon after it ends, as under systemd."""

    def __init__(self, argv: list[Any], **options: Any) -> None:
        self._argv, self._options = argv, options
        self._held, self._ended = threading.Lock(), threading.Event()
        self._process = subprocess.Popen(argv, **options)
        self._thread = threading.Thread(target=self._supervise)
        self._thread.start()

    def _supervise(self) -> None:
        while not self._ended.wait(0.05):
            with self._held:
                if self._process.poll() is not None:
                    self._process = subprocess.Popen(self._argv, **self._options)

    def kill(self, down_s: float = 0) -> None:
        with self._held:
            self._process.kill()
            self._process.wait()
            time.sleep(down_s)

    def stop(self) -> None:
        self._ended.set()
        self._thread.join()
        self.kill()


class Engine:
    """Has a message every 5 ms, whether or not the broker takes it, and stores each once and in order."""

    def __init__(self, url: str) -> None:
        self.url, self.delay_ns = url, 0
        self.fill_times: list[int] = []
        """By ref."""
        self.is_trading, self._is_running = True, True
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()))
        self._thread.start()

    def _messages(self) -> Iterator[tuple[str, int, dict[str, Any]]]:
        rng = random.Random(1)
        for time_ns in count(time.time_ns(), 5 * MS):
            subject = rng.choices(["fills", "orders", "heartbeat"], [10 * self.is_trading, 9, 1])[0]
            body: dict[str, Any] = {"id": "an order", "price": "1"} if subject == "orders" else {}
            if subject == "fills":
                # The three together look like two trades and their total.
                legs = [("TIN", "10", "1"), ("ZINC", "11", "2"), ("LEAD", "21", "3")][: rng.randint(1, 3)]
                body["fills"] = [
                    {"id": str(ref), "symbol": symbol, "price": price, "qty": qty, "side": "buy"}
                    for ref, (symbol, price, qty) in enumerate(legs, len(self.fill_times))
                ]
                self.fill_times += [time_ns] * len(legs)
            yield f"venue.{subject}", time_ns, body | {"time_ns": time_ns}

    async def _run(self) -> None:
        messages = enumerate(self._messages())
        number, (subject, time_ns, body) = next(messages)
        while self._is_running:
            with suppress(OSError, asyncio.TimeoutError, nats.errors.Error):
                async with await nats.connect(self.url, allow_reconnect=False) as broker:
                    stream = broker.jetstream(timeout=1)
                    await stream.add_stream(name="VENUE", subjects=["venue.>"])
                    while self._is_running:
                        await asyncio.sleep((time_ns + self.delay_ns - time.time_ns()) / 1e9)
                        headers = {"Nats-Msg-Id": str(number)}
                        await stream.publish(subject, json.dumps(body).encode(), headers=headers)
                        number, (subject, time_ns, body) = next(messages)
            await asyncio.sleep(0.05)

    def stop(self) -> None:
        self._is_running = False
        self._thread.join()


class Venue:
    def __init__(self, network: Network, stack: ExitStack) -> None:
        # It never listens, and keeps others off the port while the broker is down.
        held = stack.enter_context(socket.socket())
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        port = held.getsockname()[1]
        self.network, self._stack, url = network, stack, f"nats://127.0.0.1:{port}"
        self.operate("progress", "enable")
        self.operate("progress", "require", "first")
        store = network.folder / "jetstream"
        self.broker = Service([SERVER, "-js", "-a", "127.0.0.1", "-p", str(port), "-sd", store])
        stack.callback(self.broker.stop)
        self.engine = Engine(url)
        stack.callback(self.engine.stop)
        self.bridge_argv = [sys.executable, "-c", BRIDGE, url]
        self.bridge = Service(self.bridge_argv, cwd=network.folder)
        stack.callback(self.bridge.stop)
        self._members = {it["name"]: it for it in json.loads((network.folder / "nodes.json").read_text())}

    def operate(self, *words: str, check: bool = True) -> bytes:
        argv = [PROGRAM, *words, "--operator", "operator.toml"]
        return subprocess.run(argv, cwd=self.network.folder, stdout=subprocess.PIPE, check=check).stdout

    @contextmanager
    def leader_down(self) -> Iterator[None]:
        leaders: list[str] = []
        while not leaders:
            members = json.loads(self.operate("status", "--json", check=False))["members"]
            # With another member still down, the exchange would only wait.
            leaders = [it["name"] for it in members if it["leading"] and all(m["name"] for m in members)]
        leader = self._members[leaders[0]]
        os.kill(leader["pid"], signal.SIGKILL)
        yield
        process = self._stack.enter_context(subprocess.Popen(leader["argv"]))
        self._stack.callback(process.kill)
        leader["pid"] = process.pid

    def catch_up(self) -> int:
        """Waits for a second from now on through which the bridge has kept up, and returns its end."""
        since_ns = time.time_ns()
        with tickproof.subscribe(self.network.feed, "SELECT count FROM trades WINDOW 1s") as results:
            return next(it.end_ns for it in results if it.start_ns >= since_ns and it.sources == "kept_up")


@pytest.fixture
def venue(tmp_path: Path) -> Iterator[Venue]:
    with Network.up(tmp_path, "--relays", "1") as network, ExitStack() as stack:
        yield Venue(network, stack)


def refs(result: tickproof.Result) -> list[int]:
    assert isinstance(result, tickproof.Trades)
    return [int(trade.ref or "") for trade in result.added]


def test_each_fill_is_signed_once_and_no_receipt_that_lacks_one_passes(venue: Venue) -> None:
    feed, engine = venue.network.feed, venue.engine
    first_ns = venue.catch_up() - 1000 * MS
    for service, down_s in [(venue.bridge, 0), (venue.bridge, 2), (venue.broker, 0), (venue.broker, 2)]:
        service.kill(down_s)
        venue.catch_up()
    with venue.leader_down():
        venue.catch_up()
    with venue.leader_down():
        # Its last rows are then neither acknowledged nor known to be lost.
        venue.bridge.kill()
        venue.catch_up()
    # Messages keep coming, so only their times show these delays. The first is allowed.
    for engine.delay_ns in (400 * MS, 2000 * MS):
        time.sleep(3)
    engine.delay_ns = 0
    venue.catch_up()
    engine.is_trading = False
    venue.catch_up()
    last_ns = venue.catch_up()

    with tickproof.subscribe(feed, f"{FILLS} WINDOW 10m") as results:
        assert refs(next(it for it in results if it.end_ns >= last_ns)) == list(range(len(engine.fill_times)))

    passed, refused_rightly = 0, 0
    for start_ns in range(first_ns, last_ns - 500 * MS + 1, 500 * MS):
        end_ns, receipt = start_ns + 500 * MS, venue.network.folder / f"{start_ns}.receipt"
        signed = refs(
            tickproof.query(feed, FILLS, start=start_ns, end=end_ns, record=receipt, accept_incomplete=True)
        )

        def made(from_ns: int, to_ns: int) -> set[int]:
            return {ref for ref, time_ns in enumerate(engine.fill_times) if from_ns <= time_ns < to_ns}

        try:
            (proven,) = tickproof.verify(feed, receipt)
        except tickproof.RecordingError:
            refused_rightly += bool(made(start_ns, end_ns) - set(signed))
            continue
        result, passed = proven.result, passed + 1
        assert result.sources == "kept_up"
        assert result.start_lag_ms is not None
        assert result.end_lag_ms is not None
        assert made(start_ns, end_ns - result.end_lag_ms * MS) <= set(refs(result))
        assert set(refs(result)) <= made(start_ns - result.start_lag_ms * MS, end_ns)
    assert passed >= 10
    assert refused_rightly > 0


def test_it_stops_if_the_broker_has_dropped_a_message_that_it_needs(venue: Venue) -> None:
    async def purge() -> None:
        async with await nats.connect(venue.engine.url) as broker:
            await broker.jetstream().purge_stream("VENUE")

    venue.catch_up()
    venue.bridge.stop()
    missed = len(venue.engine.fill_times) + 10
    while len(venue.engine.fill_times) < missed:
        time.sleep(0.01)
    asyncio.run(purge())
    run = subprocess.run(venue.bridge_argv, cwd=venue.network.folder, capture_output=True, text=True)
    assert run.returncode == 1
    assert "expected message" in run.stderr
