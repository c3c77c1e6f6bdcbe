"""Times the package on small and large results, beside `tickproof watch --json` on the same ones.

    TICKPROOF=target/release/tickproof PYTHONPATH=python/tests python python/benchmarks/results.py

It publishes ten seconds of the synthetic market to a local cluster, and replays results from it. Figures
are the subscriber's CPU time for one result, the best of three runs.
"""

import logging
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable
from itertools import islice
from pathlib import Path
from typing import Any

from network import PROGRAM, Network

import tickproof

# A name, a query and how many results to take. With one, it is the first result: a whole window.
CASES = [
    ("One VWAP", "SELECT vwap FROM trades WHERE symbol = 'COPPER' WINDOW 1s", 60),
    ("1,000 VWAPs", "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 1s", 60),
    ("Sliding trades", "SELECT * FROM trades WHERE symbol = 'GOLD' WINDOW 2s", 60),
    ("First window", "SELECT * FROM trades WHERE symbol = 'CRUDE' WINDOW 10s", 1),
]
USES: dict[str, Callable[[Any], object]] = {
    "verify": lambda result: None,
    "rows/added": lambda result: result.rows if isinstance(result, tickproof.Aggregate) else result.added,
    "to_pandas": lambda result: result.to_pandas(),
    "floats": lambda result: result.to_pandas(floats=True),
}
RUNS = 3


def python_ms(network: Network, query: str, start: int, count: int, use: Callable[[Any], object]) -> float:
    """Verifying is timed alone, and so is each use of the results."""
    began = time.process_time()
    with tickproof.subscribe(network.feed, query, start=start) as live:
        results = list(islice(live, count))
    if use is not USES["verify"]:
        results = results[1:] or results
        began = time.process_time()
        for result in results:
            use(result)
    return (time.process_time() - began) * 1e3 / len(results)


def watch_ms(network: Network, query: str, start: int, count: int) -> float:
    def spent() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    flags = ["--feed", str(network.feed), "--json", "--from", str(start), "--count", str(count)]
    began = spent()
    subprocess.run([PROGRAM, "watch", *flags, query], stdout=subprocess.DEVNULL, check=True)
    return (spent() - began) * 1e3 / count


def main() -> None:
    logging.disable()
    with tempfile.TemporaryDirectory() as folder, Network.up(Path(folder), "--relays", "1") as network:
        market = ["--to", f"{folder}/publisher.toml", "--rate", "200000", "--seconds", "10"]
        subprocess.run([PROGRAM, "generate", *market], check=True)
        with tickproof.subscribe(network.feed, CASES[0][1]) as live:
            last = next(live).epoch
        print(f"{'ms of CPU':<16}{'rows':>10}{'watch':>11}", *(f"{name:>10}" for name in USES))
        for name, query, count in CASES:
            start = last - 10 - count
            with tickproof.subscribe(network.feed, query, start=start) as live:
                rows = len(next(live).to_pandas())
            times = [min(watch_ms(network, query, start, count) for _ in range(RUNS))]
            for use in USES.values():
                times.append(min(python_ms(network, query, start, count, use) for _ in range(RUNS)))
            print(f"{name:<16}{rows:>10,}", *(f"{ms:>10.3f}" for ms in times))


if __name__ == "__main__":
    main()
