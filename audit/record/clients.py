"""What every client needs, and the `publish` process, which can be stopped and resumed."""

import signal
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from audit import processes
from audit.folder import EventLog
from audit.processes import Children
from audit.record.growth import Growth

ADAPTERS = Path(__file__).parent.parent / "adapters"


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

    @property
    def watch(self) -> "Client":
        return Client("watch", [str(self.program), "watch", "--json"])


class Client(NamedTuple):
    """A way to subscribe: a command that takes `watch`'s flags and prints as it does."""

    name: str
    argv: list[str]


def libraries(python: Path | None, js: Path | None, tls_ca: Path | None) -> list[Client]:
    clients = []
    if python:
        clients.append(Client("python", [str(python), str(ADAPTERS / "watch.py")]))
    if js:
        trust = ["env", f"NODE_EXTRA_CA_CERTS={tls_ca}"] if tls_ca else []
        clients.append(
            Client("js", [*trust, "node", str(ADAPTERS / "watch.mjs"), str(js.resolve())])
        )
    return clients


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
