"""The folder that the recorder writes and the checker reads.

| `run.json`     | The settings                                                     |
| `events.jsonl` | What was done and seen: starts, stops, faults, probes and heads  |
| `growth.jsonl` | When each output file was seen to grow, which dates its lines    |
| `NAME.N.out`   | What `watch --json` printed; `NAME.err` is its stderr            |
| `NAME.rec`     | Its recording, if it made one                                    |
| `NAME.proven`  | What `verify --json` printed for that, if it was asked           |
| `NAME.receipt` | One from `query`, which printed `NAME.answer`                    |
| `NAME.forged`  | What `verify --json` printed for it with one bit flipped         |
| `market.rows`  | The generator's trades that the checker reads                    |
| `NAME.csv`     | A publisher's trades; `NAME.acks` has their acknowledgements     |
"""

import json
import threading
import time
from dataclasses import asdict, dataclass
from enum import StrEnum
from pathlib import Path
from typing import Any, Self

VERSION = 5
SECOND = 10**9
MILLISECOND = 10**6
CENSUS = "census"
"""The subscriber whose query 0 counts each epoch's trades, and query 1 lists the audit's own."""

EXCERPT = "market.rows"
WHOLE_ROWS = 2_000_000
"""How many trades of untracked symbols are read, since Python cannot hold all of a fast run."""
WHOLE_SPAN_S = 0.6
LARGE_DIGITS = 3
"""Every trade is read whose quantity has so many digits before the point."""

Json = dict[str, Any]


class Place(StrEnum):
    """How a subscriber finds its place after a restart: the rows of docs/clients.md's table."""

    NONE = "is never restarted"
    NEW_FILE = "a cursor, and a new file for each run"
    SAME_FILE = "a cursor, and one file"
    READER = "a pipe, whose reader keeps the place"
    PIPE = "a cursor, and a pipe"

    @property
    def piped(self) -> bool:
        return self in (Place.READER, Place.PIPE)


@dataclass(frozen=True)
class Settings:
    seed: int
    seconds: int
    """How long the generator ran."""
    rate: int
    genesis_ns: int
    epoch_ns: int
    liars: list[str]
    tracked: list[str]
    """The generator's symbols whose every trade the checker works out."""
    clock_error_ns: int
    """How far the recorder's clock may be from exchange time."""

    def end_ns(self, epoch: int) -> int:
        return self.genesis_ns + (epoch + 1) * self.epoch_ns

    def epoch_at(self, time_ns: int) -> int:
        return (time_ns - self.genesis_ns) // self.epoch_ns

    def whole_spans(self) -> list[range]:
        """The generator's rows that are read whatever their symbol: all, or spans spread evenly."""
        total = self.rate * self.seconds
        if total <= WHOLE_ROWS:
            return [range(total)]
        length = int(self.rate * WHOLE_SPAN_S)
        stride = length * total // WHOLE_ROWS
        return [range(start, start + length) for start in range(stride // 2, total, stride)]

    def save(self, folder: Path) -> None:
        (folder / "run.json").write_text(json.dumps({"version": VERSION} | asdict(self)))

    @classmethod
    def load(cls, folder: Path) -> Self:
        fields = json.loads((folder / "run.json").read_text())
        if fields.pop("version") != VERSION:
            raise ValueError(f"{folder} is a record of another version")
        return cls(**fields)


def bare(relay: str) -> str:
    """A relay's address without the scheme by which a subscriber reached it."""
    return relay.rpartition("://")[2].rstrip("/")


def market_arguments(seed: int, rate: int, seconds: int) -> list[str]:
    """The command that yields the same background trades, published or as CSV."""
    return ["generate", "--seed", str(seed), "--rate", str(rate), "--seconds", str(seconds)]


class EventLog:
    """Appends dated events, from any thread."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "events.jsonl"
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: object) -> None:
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps({"kind": kind, "at": time.time_ns()} | fields) + "\n")
