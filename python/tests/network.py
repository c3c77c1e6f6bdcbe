"""Drives a local cluster from the outside."""

from __future__ import annotations

import csv
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

from tickproof import Trade

PROGRAM = os.environ.get("TICKPROOF", "tickproof")


class Network:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.feed = folder / "feed.toml"
        nodes = json.loads((folder / "nodes.json").read_text())
        self.relay_nodes: list[dict[str, Any]] = [node for node in nodes if node["role"] == "relay"]
        self.relays: list[str] = [node["address"] for node in self.relay_nodes]

    @classmethod
    @contextmanager
    def up(cls, folder: Path, *flags: str) -> Iterator[Network]:
        with subprocess.Popen([PROGRAM, "up", "--dir", folder, *flags], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                assert process.stdout.readline().startswith(b"ready")
                yield cls(folder)
            finally:
                process.terminate()

    def publish(self, rows: Sequence[tuple[str, str, str, Any, str | None]], *flags: str) -> list[Trade]:
        """Publishes rows of symbol, price, qty, side and ref, and returns the trades that they became."""
        with tempfile.TemporaryDirectory() as scratch:
            file, acks = Path(scratch, "trades.csv"), Path(scratch, "acks")
            with file.open("w", encoding="utf-8", newline="") as out:
                csv.writer(out).writerows([("symbol", "price", "qty", "side", "ref"), *rows])
            to = self.folder / "publisher.toml"
            flags = ("--stream", Path(scratch).name, *flags)
            subprocess.run([PROGRAM, "publish", "--to", to, "--acks", acks, *flags, file], check=True)
            acked = [json.loads(line) for line in acks.read_text().splitlines()]
        return [
            Trade(ack["seq"], int(ack["time_ns"]), symbol, Decimal(price), Decimal(qty), side, ref)
            for ack, (symbol, price, qty, side, ref) in zip(acked, rows, strict=True)
        ]

    def publish_many(self, symbol: str, count: int, *flags: str) -> list[Trade]:
        sides = ["buy", "sell", None]
        rows = [
            (symbol, f"{9000 + n * 37 % 200}.25", f"{n % 7}.5", sides[n % 3], f"r{n}") for n in range(count)
        ]
        return self.publish(rows, *flags)


def window(trades: list[Trade], end_ns: int, seconds: float) -> list[Trade]:
    return [trade for trade in trades if end_ns - int(seconds * 1e9) <= trade.time_ns < end_ns]
