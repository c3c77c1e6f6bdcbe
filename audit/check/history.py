"""Reads a record's folder."""

import csv
import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from audit import decimals
from audit.folder import Json, Settings
from audit.processes import AuditError
from audit.query import Query, Trade


class Line(NamedTuple):
    """A line of output, written after `absent_at` and before `present_at`."""

    fields: Json
    absent_at: int
    present_at: int


@dataclass(frozen=True)
class Run:
    """One process of a subscriber."""

    lines: list[Line]
    stop: Json


@dataclass(frozen=True)
class Subscriber:
    name: str
    queries: list[Query]
    first_epoch: int | None
    runs: list[Run]
    pauses: list[tuple[int, int]]

    def results(self, query: int) -> Iterator[Json]:
        for run in self.runs:
            for line in run.lines:
                if line.fields["event"] == "result" and line.fields["query"] == query:
                    yield line.fields


@dataclass(frozen=True)
class Publication:
    name: str
    rows: int
    acks: list[Line]
    trades: list[Trade]
    """The acknowledged rows, as their acknowledgements place them."""


class History:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.settings = Settings.load(folder)
        self.events: dict[str, list[Json]] = defaultdict(list)
        for line in (folder / "events.jsonl").read_text().splitlines():
            event = json.loads(line)
            self.events[event["kind"]].append(event)
        if not self.events["end"]:
            raise AuditError(f"the recording in {folder} was not finished")
        self.last_epoch: int = self.events["last epoch"][0]["epoch"]
        self._growth: dict[str, list[tuple[int, int, int]]] = defaultdict(list)
        for line in (folder / "growth.jsonl").read_text().splitlines():
            name, size, absent_at, present_at = json.loads(line)
            self._growth[name].append((size, absent_at, present_at))
        self.publications = [self._publication(name) for name in self.settings.publishers]
        self.subscriber_names: list[str] = [event["name"] for event in self.events["subscriber"]]

    def subscriber(self, name: str) -> Subscriber:
        """Reads one subscriber's output. All of them together may not fit in memory."""

        def events(kind: str) -> list[Json]:
            return [event for event in self.events[kind] if event["name"] == name]

        start = events("subscriber")[0]
        return Subscriber(
            name,
            [Query.from_json(fields) for fields in start["queries"]],
            start["first_epoch"],
            [Run(self._lines(stop["file"], stop["killed"]), stop) for stop in events("stop")],
            [(a["at"], b["at"]) for a, b in zip(events("pause"), events("wake"), strict=True)],
        )

    def _lines(self, name: str, may_be_torn: bool) -> list[Line]:
        growth, end, lines = self._growth[name], 0, []
        with (self.folder / name).open("rb") as file:
            for line in file:
                if may_be_torn and not line.endswith(b"\n"):
                    break
                # The first byte dates a line's absence, and the last its presence.
                absent_at = growth[bisect_left(growth, (end + 1,))][1]
                end += len(line)
                present_at = growth[bisect_left(growth, (end,))][2]
                lines.append(Line(json.loads(line), absent_at, present_at))
        return lines

    def _publication(self, name: str) -> Publication:
        with (self.folder / f"{name}.csv").open(newline="", encoding="utf-8") as file:
            rows = list(csv.reader(file))[1:]
        acks = self._lines(f"{name}.acks", may_be_torn=True)
        trades = [
            trade_from_row(row, ack["seq"], ack["epoch"], int(ack["time_ns"]))
            for row, (ack, _, _) in zip(rows, acks, strict=False)
        ]
        return Publication(name, len(rows), acks, trades)


def trade_from_row(row: list[str], seq: int, epoch: int, time_ns: int | None) -> Trade:
    symbol, price, qty, side, ref = row
    numbers = decimals.parse(price), decimals.parse(qty)
    return Trade(seq, epoch, time_ns, symbol, *numbers, side or None, ref or None)
