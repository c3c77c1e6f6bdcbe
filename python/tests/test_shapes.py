"""Every shape of query, by every way to resume, through outages, a bust and a rewrite.

Each reader stops after every result, and what it gets is compared with counts of the acknowledged trades.
"""

import json
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime, timezone
from itertools import pairwise, product
from pathlib import Path
from typing import Any

import pytest
from network import PROGRAM, Network

import tickproof

EPOCH_NS = 100_000_000
STEP = 10
SHAPES = [
    "SELECT count FROM amended_trades WINDOW 1h EVERY 1s",
    "SELECT count FROM amended_trades WHERE qty > 0.1 WINDOW 1h EVERY 1s ALIGNED",
    "SELECT symbol, count FROM amended_trades GROUP BY symbol WINDOW 1h EVERY 1s",
    "SELECT * FROM amended_trades WINDOW 1h EVERY 1s ALIGNED TO '09:30 America/New_York'",
    "SELECT * FROM amended_trades WINDOW 1h EVERY 1s ON CHANGE",
    "SELECT count FROM amended_trades SINCE '{start:%H:%M} UTC' EVERY 1s",
    "SELECT count FROM amended_trades DURING '{start:%FT%TZ}' TO '{end:%FT%TZ}' EVERY 1s",
]
Json = dict[str, Any]


@dataclass
class Reader:
    query: str
    run: Callable[["Reader", Network], list[Json]]
    cursor: Path
    results: list[Json] = field(default_factory=list)

    def follow(self, network: Network, until_ns: int) -> tuple[list[Json], list[Json]]:
        """Its new results up to that time, and the rewrites that it is told of."""
        events: list[Json] = []
        before = len(self.results)
        while not self.results or int(self.results[-1]["end_ns"]) <= until_ns:
            events += self.run(self, network)
            self.results.append(next(event for event in reversed(events) if event["event"] == "result"))
        return self.results[before:], [event for event in events if event["event"] == "rewritten"]


def watch(reader: Reader, network: Network, *flags: str) -> list[Json]:
    argv = [
        PROGRAM,
        "watch",
        f"--feed={network.feed}",
        "--json",
        "--from=0",
        "--count=1",
        *flags,
        reader.query,
    ]
    return [json.loads(line) for line in subprocess.check_output(argv, timeout=120).splitlines()]


def by_exec(reader: Reader, network: Network) -> list[Json]:
    return watch(reader, network, f"--cursor={reader.cursor}", "--exec=cat")


def by_after(reader: Reader, network: Network) -> list[Json]:
    places = [f"{it['epoch']}@{it.get('history', it.get('timeline', 0))}" for it in reader.results[-1:]]
    return watch(reader, network, *(f"--after=0={place}" for place in places))


def by_python(reader: Reader, network: Network) -> list[Json]:
    with tickproof.subscribe(network.feed, reader.query, start=0, cursor=reader.cursor) as results:
        result = results.get(120)
    content: Json = {"size": result.size} if isinstance(result, tickproof.Trades) else {"rows": result.rows}
    told: list[Json] = [{"event": "rewritten", "epoch": result.rewritten.epoch}] if result.rewritten else []
    return [*told, {"event": "result", "epoch": result.epoch, "end_ns": result.end_ns, **content}]


@pytest.mark.parametrize("is_noticed", [True, False])
def test_every_shape_resumes_exactly(tmp_path: Path, is_noticed: bool) -> None:
    home, image = tmp_path / "network", tmp_path / "image"
    now = datetime.now(timezone.utc).timestamp()
    start, end = (datetime.fromtimestamp(now + seconds, timezone.utc) for seconds in (-120, 3000))
    readers = [
        Reader(shape.format(start=start, end=end), run, tmp_path / f"place-{number}")
        for number, (shape, run) in enumerate(product(SHAPES, [by_exec, by_after, by_python]))
    ]

    def check(network: Network, lives: list[tuple[int, float]], lost_ns: int | None = None) -> None:
        """`lives` has when each trade was made and busted. The last trade is the feed's last change."""

        def check_one(reader: Reader) -> None:
            results, rewrites = reader.follow(network, lives[-1][0])
            for result in results:
                end_ns = int(result["end_ns"])
                start_ns = end_ns - STEP * EPOCH_NS if "DURING" in reader.query else 0
                count = result.get("size", sum(row["count"] for row in result.get("rows", [])))
                assert count == sum(start_ns <= made < end_ns <= busted for made, busted in lives), reader
            assert all(b["epoch"] == a["epoch"] + STEP for a, b in pairwise(reader.results)), reader
            assert len(rewrites) == (lost_ns is not None), reader
            if lost_ns is not None:
                assert end_ns - (result["epoch"] + 1 - rewrites[0]["epoch"]) * EPOCH_NS <= lost_ns, reader

        with ThreadPoolExecutor(7) as pool:
            list(pool.map(check_one, readers))

    def publish(network: Network, count: int) -> list[tuple[int, float]]:
        return [(trade.time_ns, float("inf")) for trade in network.publish_many("TIN", count)]

    with Network.up(home, "--relays", "1") as network:
        add = "publishers add control --may-amend --operator operator.toml --out control.toml"
        subprocess.run([PROGRAM, *add.split()], cwd=home, check=True)
        kept = publish(network, 3)
        check(network, kept)
    shutil.copytree(home, image)
    with Network.up(home) as network:
        bust = {"action": "bust", "seq": 1, "symbol": "TIN", "was_price": "9000.25", "was_qty": "0.5"}
        (ack,) = tickproof.amend(home / "control.toml", [{**bust, "was_time_ns": kept[0][0]}])
        last = readers[0].results[-1]
        busted_ns = int(last["end_ns"]) + (ack.epoch - last["epoch"] - 1) * EPOCH_NS
        check(network, [(kept[0][0], busted_ns), *kept[1:], *publish(network, 2)])
    shutil.rmtree(home)
    shutil.copytree(image, home)
    if not is_noticed:
        # Unlike a copy of the folder, an image of the disk leaves no trace there.
        for birth in home.glob("*/data/raft/birth"):
            birth.write_bytes(b"")
    with Network.up(home) as network:
        check(network, kept + publish(network, 4), lost_ns=busted_ns)
