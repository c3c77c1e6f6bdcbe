"""Asks for one result over a fixed interval, and has its receipt checked, whole and altered."""

import random
from dataclasses import asdict, replace
from datetime import UTC, datetime
from pathlib import Path

from audit import processes
from audit.folder import SECOND, Settings
from audit.query import Query
from audit.record.clients import Client, Desk


class Receipt:
    """The interval ends with `epoch`, and has so many `parts` of the query's window each."""

    def __init__(
        self,
        desk: Desk,
        settings: Settings,
        name: str,
        query: Query,
        epoch: int,
        client: Client,
        relays: list[str],
        parts: int,
    ) -> None:
        self._desk = desk
        self._name = name
        self._query = replace(
            query, window=min(query.window, epoch + 1), step=1, aligned=False, since=False
        )
        self._epoch = epoch
        self._parts = min(parts, (epoch + 1) // self._query.window)
        every = f" EVERY {self._query.window * settings.epoch_ns // 10**6}ms" * (self._parts > 1)
        self._client = client
        argv = client.command("query", desk.feed, relays)
        argv += ["--start", str(settings.end_ns(epoch - self._parts * self._query.window))]
        argv += ["--end", str(settings.end_ns(epoch)), "--record", str(self._file("receipt"))]
        text = self._query.selection() + every
        if query.as_of is not None:
            seconds, rest = divmod(settings.end_ns(query.as_of), SECOND)
            text += f" AS OF '{datetime.fromtimestamp(seconds, UTC):%FT%T}.{rest:09}Z'"
        self._process = self._start([*argv, text], "answer")

    def _file(self, suffix: str) -> Path:
        return self._desk.folder / f"{self._name}.{suffix}"

    def _start(self, argv: list[str], suffix: str) -> processes.Process:
        return self._desk.children.start(argv, self._file("err"), self._file(suffix))

    def waiting(self) -> bool:
        return self._process.poll() is None

    def settle(self, checker: Client, feed: Path, rng: random.Random, timeout_s: float) -> None:
        """Waits for the result. `checker` plays the counterparty."""
        codes = [processes.wait(self._process, timeout_s)]
        if codes == [0]:
            altered = bytearray(self._file("receipt").read_bytes())
            altered[rng.randrange(len(altered))] ^= 1 << rng.randrange(8)
            self._file("altered").write_bytes(altered)
            argv = [*checker.argv, "verify", "--json", "--feed", str(feed)]
            for receipt, out in ("receipt", "proven"), ("altered", "forged"):
                process = self._start([*argv, str(self._file(receipt))], out)
                codes.append(processes.wait(process, timeout_s))
        self._desk.log.add(
            "receipt",
            name=self._name,
            query=asdict(self._query),
            epoch=self._epoch,
            parts=self._parts,
            client=self._client.name,
            checker=checker.name,
            exit_codes=codes,
        )
