"""Busts and corrects a publisher's acknowledged trades, with `tickproof amend`."""

import csv
import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from audit import processes
from audit.decimals import show
from audit.record import awkward
from audit.record.clients import Desk
from audit.record.plan import Plan

COLUMNS = ["action", "seq", "symbol", "was_price", "was_qty", "price", "qty", "id", "was_time_ns"]
MOST_ROWS = 40
AGES = (10, 400, 4000, 100_000)
"""A trade is drawn from so many of the newest. The most lie within the exchange's retention."""
ATTEMPT_S = 30

Values = tuple[str, str]


class Amender:
    """Writes `amend-N.csv`, and runs it until the exchange has given its word.

    Files that are under way together name different trades, so each row's outcome is certain.
    """

    def __init__(
        self, desk: Desk, plan: Plan, wait_for: Callable[[Callable[[], bool], str], bool]
    ) -> None:
        self._desk = desk
        self._plan = plan
        self._wait_for = wait_for
        self._numbers = itertools.count()
        self._file = Path()
        self._lock = threading.Lock()
        self._amended: dict[int, Values | None] = {}
        self._symbols: dict[int, str] = {}
        self._times: dict[int, str] = {}
        self._under_way: set[int] = set()
        self._signed: list[str] = []

    def admit(self) -> None:
        """Gets a publisher that may amend: at the start, and after a recovery has revoked it."""

        def attempt() -> bool:
            name = f"control-{next(self._numbers)}"
            self._file = self._plan.cluster / f"{name}.toml"
            add = "publishers", "add", name, "--may-amend", "--out", str(self._file)
            return self._operate("amendments", "enable") and self._operate(*add)

        self._wait_for(attempt, "a publisher that may amend")

    def _operate(self, *words: str) -> bool:
        argv = [
            str(self._plan.program),
            *words,
            "--operator",
            f"{self._plan.cluster}/operator.toml",
        ]
        process = self._desk.children.start(argv, self._desk.folder / "operator.err")
        return processes.wait(process, ATTEMPT_S) == 0

    def amend(self, publisher: str, rng: random.Random, spoilt: bool = False) -> None:
        """The last row of a `spoilt` file does not match, so none of its rows may be applied."""
        name = f"amend-{next(self._numbers)}"
        with self._lock:
            rows, versions = self._draw(publisher, name, rng)
            self._under_way |= versions.keys()
        if not rows:
            return
        if spoilt:
            rows[-1][rng.choice([2, 3, 4])] = "0.123"
        with (self._desk.folder / f"{name}.csv").open("w", newline="", encoding="utf-8") as file:
            csv.writer(file, lineterminator="\n").writerows([COLUMNS, *rows])
        is_signed = self._settle(name, rng, spoilt)
        with self._lock:
            self._under_way -= versions.keys()
            if is_signed:
                self._amended |= versions
                self._signed.append(name)

    def repeat(self, rng: random.Random) -> None:
        """Runs the newest signed files again, and any other."""
        for name in self._signed[-2:] + rng.sample(self._signed, min(1, len(self._signed))):
            self._settle(name, rng, spoilt=False)

    def _draw(
        self, publisher: str, name: str, rng: random.Random
    ) -> tuple[list[list[str]], dict[int, Values | None]]:
        """Rows, and the versions that they leave. Some amend a trade for a second time."""
        with (self._desk.folder / f"{publisher}.csv").open(newline="", encoding="utf-8") as file:
            trades = list(csv.reader(file))
        path = self._desk.folder / f"{publisher}.acks"
        acks = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
        rows: list[list[str]] = []
        versions: dict[int, Values | None] = {}
        for _ in range(rng.randint(1, MOST_ROWS) if acks else 0):
            if (again := [*list(self._amended)[-MOST_ROWS:], *versions]) and rng.random() < 0.3:
                seq, was = rng.choice(again), None
            else:
                ack = json.loads(rng.choice(acks[-rng.choice(AGES) :]))
                seq, (symbol, price, qty, *_) = ack["seq"], trades[ack["row"]]
                self._symbols[seq], was = symbol, (price, qty)
                self._times[seq] = ack["time_ns"]
            was, symbol = versions.get(seq, self._amended.get(seq, was)), self._symbols[seq]
            if was is None or seq in self._under_way:
                continue
            price = rng.choice([was[0], *[show(rng.choice(awkward.PRICES[symbol]))] * 3, "-0.7"])
            now = price, rng.choice([was[1], show(rng.choice(awkward.QUANTITIES))])
            is_bust = now == was or rng.random() < 0.4
            # Only a change that may have been made before needs an id.
            ticket = f"{name}/{len(rows)}" * (seq in versions or seq in self._amended)
            action, new = ("bust", ("", "")) if is_bust else ("correct", now)
            rows.append([action, str(seq), symbol, *was, *new, ticket, self._times[seq]])
            versions[seq] = None if is_bust else now
        return rows, versions

    def _settle(self, name: str, rng: random.Random, spoilt: bool) -> bool:
        """Some runs are killed. Says whether the file was acknowledged."""
        desk, codes = self._desk, []

        def attempt() -> bool:
            kinds = [kind for kind in ("command", "python") if kind in desk.clients]
            client, out = desk.clients[rng.choice(kinds)], f"{name}.{next(self._numbers)}.acks"
            argv = [*client.argv, "amend", "--to", str(self._file), f"{desk.folder}/{name}.csv"]
            argv += ["--decimal", "point"] * (not client.library)
            began = time.time_ns()
            process = desk.children.start(argv, desk.folder / f"{name}.err", desk.folder / out)
            codes.append(
                processes.wait(process, rng.uniform(0, 3) if rng.random() < 0.2 else ATTEMPT_S)
            )
            if codes[-1] is not None:
                run = {"name": name, "began": began, "spoilt": spoilt, "acks": out}
                desk.log.add("amended", exit_code=codes[-1], **run)
            return codes[-1] is not None

        return self._wait_for(attempt, f"an answer to {name}") and codes[-1] == 0
