"""Times `tickproof watch --json` on each query shape, and checks every result against DuckDB.

    tickproof up --dir D --relays 1 &
    tickproof generate --rate 10000 --seconds 1000 > trades.csv
    tickproof publish --to D/publisher.toml --rate 10000 --acks acks.jsonl trades.csv
    python python/benchmarks/shapes.py D/feed.toml trades.csv acks.jsonl 900

The last argument is how many seconds before the last trade each query starts. It needs `duckdb`.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from typing import Any

import duckdb  # type: ignore[import-not-found, unused-ignore]

PROGRAM = os.environ.get("TICKPROOF", "tickproof")
EPOCHS_A_SECOND = 10
COPPER = "symbol = 'COPPER'"
THREE = "symbol = 'CRUDE' AND side = 'buy' AND price > 11 AND qty >= 20"
# Each column as SQL over the parts that `expected_rows` makes for an epoch.
COLUMNS = {
    "count": "sum(count)",
    "vwap": "[sum(turnover), sum(volume)]",
    "high": "max(high)",
    "low": "min(low)",
}


@dataclass
class Shape:
    select: str
    where: str = ""
    window_s: int = 60
    step: int = EPOCHS_A_SECOND

    @property
    def grouped(self) -> bool:
        return self.select.startswith("symbol")

    def query(self) -> str:
        clauses = f"{'WHERE ' + self.where if self.where else ''} {'GROUP BY symbol' if self.grouped else ''}"
        every = self.step * 1000 // EPOCHS_A_SECOND
        return f"SELECT {self.select} FROM trades {clauses} WINDOW {self.window_s}s EVERY {every}ms"


CASES = {
    "One VWAP, every epoch": [Shape("vwap", COPPER, step=1)],
    "No symbol, count": [Shape("count")],
    "No symbol, large trades": [Shape("*", "qty >= 2000")],
    "No symbol, side and qty": [Shape("count, vwap", "side = 'sell' AND qty >= 500")],
    "Three filters, rows": [Shape("*", THREE)],
    "Three filters, aggregate": [Shape("count, vwap, low", THREE)],
    "Every symbol's VWAP": [Shape("symbol, vwap")],
    "Every symbol's high and low": [Shape("symbol, high, low", window_s=10, step=50)],
    "100 queries": [Shape("vwap, high", COPPER, window_s=1 + n % 60, step=10 + n // 60) for n in range(100)],
}


def cell(value: Any) -> Any:
    if not isinstance(value, list):
        return value
    turnover, volume = value
    return Decimal(round(Fraction(turnover) / Fraction(volume) * 10**9)).scaleb(-9) if volume else None


def expected_rows(db: Any, shape: Shape, epochs: range) -> Iterator[list[Any]]:
    columns = ", ".join(COLUMNS.get(name, name) for name in shape.select.split(", "))
    found = db.sql(f"""
        WITH parts AS (
            SELECT epoch, {"symbol," if shape.grouped else ""} count(*) AS count, sum(qty) AS volume,
                sum(price::DECIMAL(38, 9) * qty) AS turnover, max(price) AS high, min(price) AS low
            FROM trades WHERE {shape.where or "true"} GROUP BY ALL)
        SELECT last, {columns} FROM range({epochs.start}, {epochs.stop}, {epochs.step}) AS ends(last)
        JOIN parts ON epoch <= last AND epoch > last - {shape.window_s * EPOCHS_A_SECOND}
        GROUP BY ALL ORDER BY ALL""")
    rows = defaultdict(list)
    for last, *cells in found.fetchall():
        rows[last].append([cell(value) for value in cells])
    empty = [] if shape.grouped else [[0 if name == "count" else None for name in shape.select.split(", ")]]
    return (rows.get(epoch, empty) for epoch in epochs)


def check(db: Any, shape: Shape, epochs: range, results: list[Any]) -> None:
    assert [result["epoch"] for result in results[: len(epochs)]] == list(epochs), shape
    if shape.select != "*":
        for result, rows in zip(results, expected_rows(db, shape, epochs), strict=False):
            got = [
                [v if k == "symbol" or v is None else Decimal(v) for k, v in row.items()]
                for row in result["rows"]
            ]
            assert got == rows, (shape, result["epoch"])
        return
    trades = db.sql(
        f"SELECT epoch, seq, symbol, price, qty FROM trades WHERE {shape.where} ORDER BY seq"
    ).fetchall()
    held: list[Any] = []
    for last, result in zip(epochs, results, strict=False):
        added = [(t["seq"], t["symbol"], Decimal(t["price"]), Decimal(t["qty"])) for t in result["added"]]
        held = held[result["expired"] :] + added
        first = last + 1 - shape.window_s * EPOCHS_A_SECOND
        assert held == [trade[1:] for trade in trades if first <= trade[0] <= last], (shape, last)


def watch(feed: str, shapes: list[Shape], start: int, count: int) -> tuple[float, float, list[Any]]:
    """Returns the seconds that it took, its seconds of CPU, and its events."""
    flags = ["--feed", feed, "--json", "--from", str(start), "--count", str(count)]
    with tempfile.TemporaryFile() as out:
        began, spent = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        subprocess.run(
            [PROGRAM, "watch", *flags, *(shape.query() for shape in shapes)], stdout=out, check=True
        )
        wall, cpu = time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - spent
        out.seek(0)
        return wall, cpu, [json.loads(line) for line in out]


def main() -> None:
    feed, trades, acks, behind_s = sys.argv[1:]
    db = duckdb.connect()
    db.execute(
        """CREATE TABLE trades AS SELECT symbol, price, qty, side, seq, epoch
        FROM read_csv(?, types = {price: 'DECIMAL(18, 9)', qty: 'DECIMAL(18, 9)'})
        POSITIONAL JOIN read_json(?)""",
        [trades, acks],
    )
    behind = int(behind_s) * EPOCHS_A_SECOND
    start = db.sql("SELECT max(epoch) FROM trades").fetchall()[0][0] - behind
    print(f"{'':<28}{'first, ms':>10}{'results':>9}{'all, ms':>9}{'CPU, ms':>9}  other events")
    for name, shapes in CASES.items():
        count = behind // max(shape.step for shape in shapes)
        first = watch(feed, shapes, start, 1)[0]
        wall, cpu, events = watch(feed, shapes, start, count)
        results = [event for event in events if event["event"] == "result"]
        for number, shape in enumerate(shapes):
            own = [result for result in results if result["query"] == number]
            check(db, shape, range(start, start + count * shape.step, shape.step), own)
        others = {event["event"] for event in events} - {"result"}
        print(f"{name:<28}{first * 1e3:>10.0f}{len(results):>9}{wall * 1e3:>9.0f}{cpu * 1e3:>9.0f} ", *others)


if __name__ == "__main__":
    main()
