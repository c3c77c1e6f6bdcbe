"""The `watch` process, which can be paused, stopped and resumed."""

import json
import math
import os
import random
import signal
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict

from audit import processes
from audit.folder import Json, Place, bare
from audit.query import Query
from audit.record.clients import Client, Desk

PIPE_BYTES = 65_536
"""What a reader that dies can leave unread."""


class Watcher:
    """One subscriber. If it keeps its `place`, it may span several runs of `watch`."""

    def __init__(
        self,
        desk: Desk,
        name: str,
        queries: Sequence[Query],
        relays: Sequence[str] = (),
        *,
        first_epoch: int | None = None,
        place: Place = Place.NONE,
        recording: bool = False,
        clock_offset_s: int = 0,
        client: Client | None = None,
        varying: random.Random | None = None,
    ) -> None:
        """With `varying`, each run has the first query and some others, shuffled and respelt."""
        self._client = client = client or desk.clients["command"]
        self._varying = varying
        self._own_place: str | None = None
        """The place that a library gave with the last line that was kept."""
        self.name = name
        self.place = place
        self._desk = desk
        self._queries = queries
        self._runs = 0
        self._out = desk.folder / f"{name}.0.out"
        self._start = 0
        """Where in `_out` the current run's lines begin."""
        self._cursor = desk.folder / f"{name}.cursor"
        self._kept: dict[int, str] = {}
        """Each query's last epoch and history, as a reader that passes `--after` knows it."""
        self._read_to = 0
        self._reached = [math.inf if query.on_change else -1 for query in queries]
        self._argv = client.command("watch", desk.feed, relays)
        if first_epoch is not None:
            self._argv += ["--from", str(first_epoch)]
        if place is Place.READER and client.library:
            self._argv += ["--own-place"]
        elif place not in (Place.NONE, Place.READER):
            self._argv += ["--cursor", str(self._cursor)]
        self.runs_command = place is Place.PIPE and not client.library
        """`watch` refuses to follow a pipe with its cursor, and follows `--exec` instead."""
        if self.runs_command:
            self._argv += ["--exec", "cat"]
        self._recording = desk.folder / f"{name}.rec" if recording else None
        if recording:
            self._argv += ["--record", str(self._recording)]
        self._env = dict(os.environ)
        if clock_offset_s:
            offset = desk.folder / f"{name}.clock"
            processes.replace_text(offset, f"{clock_offset_s:+}")
            self._env |= processes.false_clock(offset)
        desk.log.add(
            "subscriber",
            name=name,
            queries=[asdict(query) for query in queries],
            first_epoch=first_epoch,
            place=place,
            client=client.name,
            argv=self._argv,
        )
        self.start()

    def start(self, every_query: bool = False) -> None:
        desk, count = self._desk, len(self._queries)
        self._asked, respelt = list(range(count)), False
        if rng := self._varying:
            self._asked = [n for n in range(count) if n == 0 or every_query or rng.random() < 0.6]
            rng.shuffle(self._asked)
            respelt = rng.random() < 0.5
        self._label = f"{self.name}.{self._runs}"
        if self.place is not Place.SAME_FILE:
            self._out = desk.folder / f"{self._label}.out"
        elif self._runs:
            self._start += len(self._whole_lines())
        self._runs += 1
        desk.growth.follow(self._out, self._label, self._start)
        errors, out = desk.folder / f"{self.name}.err", self._out
        if self.place.piped:
            out = desk.folder / f"{self.name}.pipe"
            os.mkfifo(out)
            self._reader = desk.children.start(["cat", out], errors, self._out)
        argv = self._argv + self._kept_place()
        argv += [self._queries[n].text(desk.epoch_ns, respelt) for n in self._asked]
        group = self._client.group if desk.grouped else None
        self._process = desk.children.start(argv, errors, out, self._env, group)
        if self.place.piped:
            out.unlink()

    def _kept_place(self) -> list[str]:
        if self._client.library:
            return ["--place", self._own_place] if self._own_place else []
        kept = [(at, self._kept[n]) for at, n in enumerate(self._asked) if n in self._kept]
        cursor = ["--cursor", str(self._cursor)] if len(kept) == len(self._asked) else []
        return cursor + [f"--after={at}={last}" for at, last in kept]

    def stop(
        self,
        how: signal.Signals = signal.SIGTERM,
        final: bool = False,
        losing: random.Random | None = None,
    ) -> None:
        """`final` says that it stayed to the end, and so owes every result up to there.

        With `losing`, the end of its output is lost too, as in a power cut or the reader's death.
        """
        self._await_recording()
        at, exited = time.time_ns(), self._process.poll()
        self._process.send_signal(how)
        if processes.wait(self._process) is None:
            self._desk.log.add("stuck", what=f"{self.name} did not stop on {how.name}")
        if self.place.piped:
            processes.wait(self._reader)
        self._desk.growth.drop(self._out)
        self._desk.log.add(
            "stop",
            at=at,
            name=self.name,
            label=self._label,
            file=self._out.name,
            start=self._start,
            asked=self._asked,
            killed=how == signal.SIGKILL,
            lost_bytes=self._lose_output(losing) if losing else 0,
            final=final,
            exited=None if exited is None else f"{exited}: {self._last_words()}",
        )
        for event in self.events() if self.place is Place.READER else ():
            self._own_place = event.get("place")
            if event["event"] == "result":
                history = event.get("history", event.get("timeline", 0))
                self._kept[self._asked[event["query"]]] = f"{event['epoch']}@{history}"

    def _last_words(self) -> str:
        return (self._desk.folder / f"{self.name}.err").read_text(errors="replace")[-500:]

    def _await_recording(self) -> None:
        """A signal that comes before a program's first line leaves no file, whatever it does."""
        deadline = time.monotonic() + processes.STOP_TIMEOUT_S
        while self._recording and not self._recording.exists() and time.monotonic() < deadline:
            time.sleep(0.001)

    def _lose_output(self, rng: random.Random) -> int:
        """Cuts the output anywhere in what was not yet safe, and says by how much."""
        size = safe = self._out.stat().st_size
        if self.place is Place.READER:
            safe = size - PIPE_BYTES
        elif self._cursor.exists():
            synced = json.loads(self._cursor.read_text())["output"]
            if synced and synced["path"] == str(self._out):
                safe = min(size, synced["length"])
        kept = rng.randint(max(safe, self._start), size)
        os.truncate(self._out, kept)
        if not self.place.piped and rng.random() < 0.3:
            os.truncate(self._out, size)  # the length reached the disk, and the bytes did not
        return size - kept

    def _whole_lines(self) -> bytes:
        with self._out.open("rb") as file:
            file.seek(self._start)
            text = file.read()
        return text[: text.rfind(b"\n") + 1]

    def events(self) -> Iterator[Json]:
        """What the current run has printed. The checker deals with lines that are no JSON."""
        for line in self._whole_lines().splitlines():
            with suppress(ValueError):
                yield json.loads(line)

    def has_printed(self) -> bool:
        return self._out.stat().st_size > self._start

    def has_used(self, relay: str) -> bool:
        return any("rows" in event and bare(event["relay"]) == relay for event in self.events())

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._desk.log.add("pause", name=self.name)
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)
        self._desk.log.add("wake", name=self.name)

    def skip_output(self) -> None:
        """Makes `has_reached` read only what is printed from now on."""
        self._read_to = self._start + len(self._whole_lines())

    def has_reached(self, epoch: int) -> bool:
        """Whether every query has had a fresh result for that epoch or a later one."""
        with self._out.open("rb") as file:
            file.seek(self._read_to)
            for line in file:
                if not line.endswith(b"\n"):
                    break
                self._read_to += len(line)
                if line.startswith(b'{"') and (event := json.loads(line)).get("fresh"):
                    number = event["query"]
                    self._reached[number] = max(self._reached[number], event["epoch"])
        return min(self._reached) >= epoch
