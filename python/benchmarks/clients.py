"""Times every client on the same small and large results from a local cluster. All but one case are replays.

    cargo build --release -p tickproof -p tickproof-client --bins --examples && npm --prefix js run build
    TICKPROOF=target/release/tickproof PYTHONPATH=python/tests python python/benchmarks/clients.py

Each figure is a whole process's CPU time and wall time in ms, the median of three runs. "One result" shows
what a process costs by itself. With the argument `shapes`, the cases are every shape of query, run once each.
"""

import itertools
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from network import PROGRAM, Network

import tickproof

ROOT = Path(__file__).parents[2]
MARKET = ["--rate", "100000", "--symbols", "5000", "--seed", "77"]
HISTORY_S = 25
VWAP = "SELECT vwap FROM trades WHERE symbol = '{}' WINDOW 5s"
SHAPES = sys.argv[1:] == ["shapes"]
RUNS = 1 if SHAPES else 3
COLUMNS = ["*", "count, vwap", "open, high, low, close", "last, prev_close"]
FILTERS = ["", "qty >= 150", "side = 'sell'", "price > 300 AND qty >= 40"]


def cases(symbols: list[str]) -> list[tuple[str, list[str], int]]:
    """Each one's name, queries and results for each query."""
    table = "SELECT symbol, {} FROM trades GROUP BY symbol WINDOW 5s EVERY 500ms".format
    return [
        ("One result", [VWAP.format("COPPER")], 1),
        ("1,000 queries of one VWAP", [VWAP.format(symbol) for symbol in symbols[:1000]], 100),
        ("VWAP of each symbol", [table("vwap")], 20),
        ("Bars of each symbol", [table("open, high, low, close, volume")], 20),
        ("The whole tape", ["SELECT * FROM trades WHERE qty >= 10 WINDOW 100ms"], 100),
        ("A first window", ["SELECT * FROM trades WHERE symbol = 'CRUDE' WINDOW 10s"], 1),
    ]


def shapes(symbols: list[str]) -> list[tuple[str, list[str], int]]:
    """Columns, by filters, by one symbol, a list, the market's total and a row for every symbol."""
    listed = ", ".join(f"'{symbol}'" for symbol in symbols[::100])
    scopes = {"one": "symbol = 'GOLD'", "list": f"symbol IN ({listed})", "market": "", "board": ""}
    found = cases(symbols)[:1]
    for (scope, names), columns, condition in itertools.product(scopes.items(), COLUMNS, FILTERS):
        if (condition and "last" in columns) or (columns == "*" and scope == "board"):
            continue
        grouped = scope in ("list", "board") and columns != "*"
        where = " AND ".join(filter(None, [names, condition]))
        clauses = f"{where and 'WHERE ' + where} {'GROUP BY symbol' * grouped} WINDOW 4s EVERY 1s"
        query = f"SELECT {'symbol, ' * grouped}{columns} FROM trades {clauses}"
        found.append((f"{scope}: {columns} {condition and 'WHERE ' + condition}", [query], 10))
    return found


def clients(feed: str, first: int, count: int) -> dict[str, list[str]]:
    """Each one's command, without the queries."""
    args = [feed, str(first), str(count)]
    python = [sys.executable, str(ROOT / "python/benchmarks/drain.py")]
    watch = [PROGRAM, "watch", "--feed", feed, "--from", str(first), "--count", str(count)]
    return {
        "Rust": [str(Path(PROGRAM).parent / "examples/drain"), *args],
        "watch --json": [*watch, "--json"],
        "watch": watch,
        "Python": [*python, "objects", *args],
        "pandas": [*python, "frame", *args],
        "Node": ["node", str(ROOT / "js/bench/drain.js"), *args],
    }


def run(command: list[str]) -> tuple[float, float, bytes | None]:
    """Its CPU and wall time in ms, and the rows that it counted."""

    def clocks() -> tuple[float, float]:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), time.monotonic()

    before, output = clocks(), subprocess.DEVNULL if command[0] == PROGRAM else subprocess.PIPE
    rows = subprocess.run(command, stdout=output, check=True).stdout
    cpu_ms, wall_ms = ((after - start) * 1e3 for after, start in zip(clocks(), before, strict=True))
    return cpu_ms, wall_ms, rows


def report(network: Network, name: str, queries: list[str], count: int, first: Callable[[], int]) -> None:
    feed, cells, counted = str(network.feed), [], set()
    rounds = [{it: run([*clients(feed, first(), count)[it], *queries]) for it in NAMES} for _ in range(RUNS)]
    for client in NAMES:
        cpu_ms, wall_ms, rows = zip(*(runs[client] for runs in rounds), strict=True)
        cells.append(f"{statistics.median(cpu_ms):,.0f}; {statistics.median(wall_ms):,.0f}")
        counted |= {int(each) for each in rows if each}
    (rows_each,) = counted
    print(f"| {name} | {count * len(queries):,} | {rows_each:,} |", " | ".join(cells), "|", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, Network.up(Path(folder), "--relays", "1") as network:

        def present() -> int:
            return tickproof.query(network.feed, "SELECT count FROM trades WINDOW 1s").epoch

        generate = [PROGRAM, "generate", "--to", f"{folder}/publisher.toml", *MARKET]
        with subprocess.Popen(generate) as market:
            time.sleep(HISTORY_S)
            first, symbols = present() - 120, tickproof.symbols(network.feed)
            print("| Case | Results | Rows |", " | ".join(NAMES), "|")
            report(network, "One VWAP, live", [VWAP.format("COPPER")], 30, present)
            market.terminate()
        for name, queries, count in (shapes if SHAPES else cases)(symbols):
            report(network, name, queries, count, lambda: first)


NAMES = [name for name in clients("", 0, 0) if name != "pandas" or not SHAPES]

if __name__ == "__main__":
    main()
