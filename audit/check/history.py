"""Reads a record's folder."""

import csv
import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from audit import decimals
from audit.folder import Json, Place, Settings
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
    torn: list[bytes]
    """What it left in its output that is no whole line of JSON."""
    heard_until: int
    """All that it had printed by then is in `lines`."""


@dataclass(frozen=True)
class Subscriber:
    name: str
    queries: list[Query]
    first_epoch: int | None
    place: Place
    client: str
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
    rows: list[list[str]]
    acks: list[Line]
    endings: list[Json]
    """How it ended, each time that it was run to its end."""

    @property
    def finished(self) -> bool:
        return any(ending["exit_code"] == 0 for ending in self.endings)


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
        publishers = dict.fromkeys(event["name"] for event in self.events["published"])
        self.publications = [self._publication(name) for name in publishers]
        self.subscriber_names: list[str] = [event["name"] for event in self.events["subscriber"]]

    def subscriber(self, name: str) -> Subscriber:
        """Reads one subscriber's output. All of them together may not fit in memory."""

        def events(kind: str) -> list[Json]:
            return [event for event in self.events[kind] if event["name"] == name]

        start, stops = events("subscriber")[0], events("stop")
        runs = [self._run(stop, following) for stop, following in zip_longest(stops, stops[1:])]
        return Subscriber(
            name,
            [Query.from_json(fields) for fields in start["queries"]],
            start["first_epoch"],
            Place(start["place"]),
            start["client"],
            runs,
            [(a["at"], b["at"]) for a, b in zip(events("pause"), events("wake"), strict=True)],
        )

    def _run(self, stop: Json, following: Json | None) -> Run:
        limit = following["start"] if following and following["file"] == stop["file"] else None
        lines, torn, end = self._lines(stop["file"], stop["label"], stop["start"], limit)
        for fields, _, _ in lines:
            if fields.get("query") is not None:  # a run numbers only the queries that it has
                fields["query"] = stop["asked"][fields["query"]]
            if fields.get("reset"):
                fields.setdefault("repeated", 0)
        heard_until = stop["at"]
        if stop["lost_bytes"]:
            heard_until = min(heard_until, self._dates(stop["label"], end + 1)[0])
        return Run(lines, stop, torn, heard_until)

    def _lines(
        self, name: str, label: str, start: int = 0, limit: int | None = None
    ) -> tuple[list[Line], list[bytes], int]:
        """One writer's whole lines, its torn ones, and where the last whole one ends."""
        lines, torn, at, end = [], [], start, start
        with (self.folder / name).open("rb") as file:
            file.seek(start)
            for line in file:
                if limit is not None and at >= limit:
                    break
                at += len(line)
                if (fields := _parsed(line)) is None:
                    torn.append(line)
                    continue
                # The first byte dates a line's absence, and the last its presence.
                absent_at = self._dates(label, at - len(line) + 1)[0]
                lines.append(Line(fields, absent_at, self._dates(label, at)[1]))
                end = at
        return lines, torn, end

    def _dates(self, label: str, size: int) -> tuple[int, int]:
        """A time at which the file was shorter than that, and one by which it was not."""
        growth = self._growth[label]
        return growth[bisect_left(growth, (size,))][1:]

    def _publication(self, name: str) -> Publication:
        with (self.folder / f"{name}.csv").open(newline="", encoding="utf-8") as file:
            rows = list(csv.reader(file))[1:]
        acks, _, _ = self._lines(f"{name}.acks", f"{name}.acks")
        endings = [event for event in self.events["published"] if event["name"] == name]
        return Publication(name, rows, acks, endings)


def _parsed(line: bytes) -> Json | None:
    try:
        return json.loads(line) if line.endswith(b"\n") else None
    except ValueError:
        return None


def trade_from_row(row: list[str], seq: int, epoch: int, time_ns: int | None) -> Trade:
    symbol, price, qty, side, ref, *kind = row
    numbers = decimals.parse(price), decimals.parse(qty)
    return Trade(
        seq, epoch, time_ns, symbol, *numbers, side or None, ref or None, *filter(None, kind)
    )
