"""What every client needs, and the `publish` process, which can be stopped and resumed."""

import signal
from dataclasses import dataclass
from pathlib import Path

from audit import processes
from audit.folder import EventLog
from audit.processes import Children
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


class Publisher:
    """Publishes `NAME.csv` at a steady rate."""

    def __init__(self, desk: Desk, name: str, rate: int) -> None:
        self.name = name
        self._desk = desk
        self._rate = rate
        self._acks = desk.folder / f"{name}.acks"
        desk.growth.follow(self._acks, self._acks.name)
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
