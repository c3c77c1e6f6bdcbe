"""Rebuilds what the exchange must have sequenced, from what was sent to it.

The audit's own trades have acknowledgements. The generator's have none, but it repeats itself as
CSV, and sequence numbers are dense: its rows take, in order, the numbers that ours did not. The
census says where epochs begin. That is the one input taken from the product, and every
acknowledgement, every listed trade and the grand total must agree with it.
"""

import itertools
import subprocess
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from audit.check.history import History, Subscriber, trade_from_row
from audit.folder import Settings, market_arguments
from audit.processes import AuditError
from audit.query import Query, Trade

WHOLE_TRADES = 2_000_000
"""How many trades of untracked symbols are read, since Python cannot hold a whole fast run."""
WHOLE_RUN_EPOCHS = 5
CHUNK_BYTES = 1 << 22


def generated_csv(program: Path, settings: Settings) -> Iterator[bytes]:
    """The generator's rows, without the header, in chunks of whole lines."""
    argv = [str(program), *market_arguments(settings.seed, settings.rate, settings.seconds)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()
        while chunk := process.stdout.read(CHUNK_BYTES):
            yield chunk + process.stdout.readline()
    if process.returncode:
        raise AuditError(f"{' '.join(argv)} failed")


class Tape:
    """Every trade of a known symbol, at a negative price, or in a *whole* epoch."""

    def __init__(self, history: History, census: Subscriber, market: Iterable[bytes]) -> None:
        counts = {result["epoch"]: result["rows"][0]["count"] for result in census.results(0)}
        epochs = range(max(counts, default=-1) + 1)
        self.edges = [0, *itertools.accumulate(counts.get(epoch, 0) for epoch in epochs)]
        """The number of trades before each epoch."""
        self.own = sorted(trade for each in history.publications for trade in each.trades)
        self._generated_before = [trade.seq - 1 - n for n, trade in enumerate(self.own)]
        self.known = set(history.settings.tracked) | {trade.symbol for trade in self.own}
        self._whole = self._choose_whole_epochs()
        self.generated = 0
        self._trades = sorted([*self.own, *self._read(market, history.settings.tracked)])
        self._by_symbol: dict[str, list[Trade]] = defaultdict(list)
        for trade in self._trades:
            self._by_symbol[trade.symbol].append(trade)

    def epoch_of(self, seq: int) -> int:
        return bisect_left(self.edges, seq) - 1

    def count(self, epochs: range) -> int:
        last = len(self.edges) - 1
        return self.edges[min(epochs.stop, last)] - self.edges[min(epochs.start, last)]

    def settles(self, query: Query, epochs: range) -> bool:
        """Whether the tape has every trade that the query could match in those epochs."""
        return (
            bool(query.symbols)  # the recorder names only its own symbols and tracked ones
            or any(b[:2] == ("price", "<") and b.value <= 0 for b in query.bounds)
            or all(epoch in self._whole or epoch >= len(self.edges) - 1 for epoch in epochs)
        )

    def matching(self, query: Query, epochs: range) -> list[Trade]:
        sources = [self._by_symbol[symbol] for symbol in set(query.symbols)] or [self._trades]
        found: list[Trade] = []
        for trades in sources:
            start = bisect_left(trades, epochs.start, key=lambda trade: trade.epoch)
            stop = bisect_left(trades, epochs.stop, key=lambda trade: trade.epoch)
            found += filter(query.matches, trades[start:stop])
        return sorted(found)

    def _choose_whole_epochs(self) -> set[int]:
        """All epochs if they fit the budget, and otherwise short runs spread evenly."""
        stride = WHOLE_RUN_EPOCHS * (1 + self.edges[-1] // WHOLE_TRADES)
        epochs = range(len(self.edges) - 1)
        return {e for e in epochs if (e + stride // 2) % stride < WHOLE_RUN_EPOCHS}

    def _rows_before(self, epoch: int) -> int:
        edge = self.edges[epoch]
        return edge - bisect_right(self.own, edge, key=lambda trade: trade.seq)

    def _read(self, market: Iterable[bytes], tracked: list[str]) -> Iterator[Trade]:
        spans = [(self._rows_before(e), self._rows_before(e + 1)) for e in sorted(self._whole)]
        needles = [f"\n{symbol},".encode() for symbol in tracked] + [b",-"]
        for chunk in market:
            first = self.generated
            self.generated += chunk.count(b"\n")
            wanted = dict(_lines_with(b"\n" + chunk, needles))
            if inside := [(a, b) for a, b in spans if a < self.generated and b > first]:
                lines = chunk.splitlines()
                for start, stop in inside:
                    rows = range(max(start, first) - first, min(stop, self.generated) - first)
                    wanted.update((row, lines[row]) for row in rows)
            for row, line in wanted.items():
                seq = first + row + 1 + bisect_right(self._generated_before, first + row)
                yield trade_from_row(line.decode().split(","), seq, self.epoch_of(seq), None)


def _lines_with(text: bytes, needles: list[bytes]) -> Iterator[tuple[int, bytes]]:
    """The number and contents of each line with a needle. `text` starts with a line break."""
    starts = set()
    for needle in needles:
        at = text.find(needle)
        while at >= 0:
            starts.add(text.rfind(b"\n", 0, at + 1))
            at = text.find(needle, at + 1)
    number = counted_to = 0
    for start in sorted(starts):
        number += text.count(b"\n", counted_to, start)
        counted_to = start
        yield number, text[start + 1 : text.index(b"\n", start + 1)]
