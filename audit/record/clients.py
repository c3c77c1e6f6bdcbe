"""The `watch` and `publish` processes, which can be stopped and resumed."""

import json
import os
import signal
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from audit import processes
from audit.folder import EventLog
from audit.processes import Children
from audit.query import Query
from audit.record.growth import Growth


@dataclass(frozen=True)
class Desk:
    """What every client needs."""

    program: Path
    feed: Path
    publisher: Path
    folder: Path
    epoch_ns: int
    children: Children
    log: EventLog
    growth: Growth


class Watcher:
    """One subscriber. With a cursor it may span several runs of `watch`."""

    def __init__(
        self,
        desk: Desk,
        name: str,
        queries: Sequence[Query],
        flags: Sequence[str] = (),
        *,
        first_epoch: int | None = None,
        cursor: bool = False,
        recording: bool = False,
        clock_offset_s: int = 0,
    ) -> None:
        self.name = name
        self.cursor = cursor
        self._desk = desk
        self._queries = queries
        self._runs = 0
        self._read_to = 0
        self._reached = [-1] * len(queries)
        self._argv = [str(desk.program), "watch", "--feed", str(desk.feed), "--json", *flags]
        if first_epoch is not None:
            self._argv += ["--from", str(first_epoch)]
        if cursor:
            self._argv += ["--cursor", str(desk.folder / f"{name}.cursor")]
        if recording:
            self._argv += ["--record", str(desk.folder / f"{name}.rec")]
        self._argv += [query.text(desk.epoch_ns) for query in queries]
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
            argv=self._argv,
        )
        self.start()

    def start(self) -> None:
        desk = self._desk
        self._out = desk.folder / f"{self.name}.{self._runs}.out"
        self._runs += 1
        desk.growth.follow(self._out)
        errors = desk.folder / f"{self.name}.err"
        self._process = desk.children.start(self._argv, errors, self._out, self._env)

    def stop(self, how: signal.Signals = signal.SIGTERM, final: bool = False) -> None:
        """`final` says that it stayed to the end, and so owes every result up to there."""
        self._desk.log.add(
            "stop",
            name=self.name,
            file=self._out.name,
            killed=how == signal.SIGKILL,
            final=final,
            exited=self._process.poll(),
        )
        self._process.send_signal(how)
        if processes.wait(self._process) is None:
            self._desk.log.add("stuck", what=f"{self.name} did not stop on {how.name}")
        self._desk.growth.drop(self._out)

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._desk.log.add("pause", name=self.name)
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)
        self._desk.log.add("wake", name=self.name)

    def skip_output(self) -> None:
        """Makes `has_reached` read only what is printed from now on."""
        self._read_to = self._out.stat().st_size

    def has_reached(self, epoch: int) -> bool:
        """Whether every query has had a fresh result for that epoch or a later one."""
        with self._out.open("rb") as file:
            file.seek(self._read_to)
            for line in file:
                if not line.endswith(b"\n"):
                    break
                self._read_to += len(line)
                if line.startswith(b'{"event"') and (event := json.loads(line)).get("fresh"):
                    self._reached[event["query"]] = event["epoch"]
        return min(self._reached) >= epoch


class Publisher:
    """Publishes `NAME.csv` at a steady rate."""

    def __init__(self, desk: Desk, name: str, rate: int) -> None:
        self.name = name
        self._desk = desk
        self._rate = rate
        self._acks = desk.folder / f"{name}.acks"
        desk.growth.follow(self._acks)
        self._start("--rate", str(rate))

    def _start(self, *flags: str) -> None:
        desk = self._desk
        argv = [str(desk.program), "publish", "--to", str(desk.publisher), "--decimal", "point"]
        argv += ["--acks", str(self._acks), *flags, str(desk.folder / f"{self.name}.csv")]
        self._process = desk.children.start(argv, desk.folder / f"{self.name}.err")

    def stop(self, how: signal.Signals) -> None:
        if code := self._process.poll():
            self._desk.log.add("stuck", what=f"{self.name} exited by itself with {code}")
        self._process.send_signal(how)
        processes.wait(self._process)

    def resume(self) -> None:
        self._start("--resume", "--rate", str(self._rate))

    def finish(self, timeout_s: float) -> None:
        """Sends at once whatever outages have left over."""
        self.stop(signal.SIGTERM)
        self._start("--resume")
        if (code := processes.wait(self._process, timeout_s)) != 0:
            self._desk.log.add("stuck", what=f"{self.name} did not finish: exit code {code}")
        self._desk.growth.drop(self._acks)
