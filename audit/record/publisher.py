"""The `publish` process, which can be stopped and resumed."""

import random
import signal

from audit import processes
from audit.record import awkward
from audit.record.clients import Client, Desk


class Publisher:
    """Writes `NAME.csv`, and publishes it at a steady rate.

    `in_disaster` says that the exchange may forget its stream, and then must tell it so.
    """

    def __init__(
        self,
        desk: Desk,
        name: str,
        rng: random.Random,
        rate: int,
        seconds: int,
        client: Client,
        in_disaster: bool = False,
    ) -> None:
        self.name = name
        self.in_disaster = in_disaster
        self._desk = desk
        self._rate = rate
        self._client = client
        self._acks = desk.folder / f"{name}.acks"
        self._errors = desk.folder / f"{name}.err"
        self._source = desk.folder / f"{name}.csv"
        # The checker finds a row that has no acknowledgement by its ref.
        awkward.write_trades(self._source, rng, rate, seconds, client.library or in_disaster)
        desk.growth.follow(self._acks, self._acks.name)
        desk.log.add("publisher", name=name)
        self._start("--rate", str(rate))

    def _start(self, *flags: str) -> None:
        argv = [*self._client.argv, "publish", "--to", str(self._desk.publisher), *flags]
        argv += [] if self._client.library else ["--decimal", "point", "--stream", self.name]
        argv += ["--columns", "kind=kind"] * (not self._client.library)
        argv += ["--acks", str(self._acks), str(self._source)]
        self._process = self._desk.children.start(argv, self._errors)

    def acknowledged_bytes(self) -> int:
        return self._acks.stat().st_size

    def stop(self, how: signal.Signals) -> None:
        if (code := self._process.poll()) and not self.in_disaster:
            self._desk.log.add("stuck", what=f"{self.name} exited by itself with {code}")
        self._process.send_signal(how)
        processes.wait(self._process)

    def resume(self) -> None:
        self._start("--resume", "--rate", str(self._rate))

    def finish(self, timeout_s: float) -> None:
        """Sends at once whatever outages have left over. Repeating it must add nothing."""
        self.stop(signal.SIGTERM)
        self._start("--resume")
        self.wait(timeout_s)

    def wait(self, timeout_s: float) -> None:
        self._desk.log.add(
            "published",
            name=self.name,
            exit_code=processes.wait(self._process, timeout_s),
            library=self._client.library,
            in_disaster=self.in_disaster,
            said=self._errors.read_text(errors="replace")[-400:],
        )
