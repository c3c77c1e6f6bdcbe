"""A scene's network of real processes, and its verdict.

$TICKPROOF is the program, and $BASE_PORT the first of 40 ports.
A scene exits with 1 when a fault shows, 0 when the system is right, and 2 when it could not go on.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Self, TypeVar

from audit import processes
from audit.folder import Json
from audit.processes import STOP_TIMEOUT_S, AuditError, Children, Process, replace_text

PROGRAM = os.environ["TICKPROOF"]
BASE_PORT = int(os.environ.get("BASE_PORT", 18000))
ANY_LOSS = "--accept-loss=0-"
"""For a recovery beyond the fault model."""
CONTROL = "--control" in sys.argv
BEGAN = time.time()

T = TypeVar("T")
Done = subprocess.CompletedProcess[str]
OVERSTAYED = -signal.SIGKILL
"""The `returncode` of a command that was killed at its timeout."""


def say(*words: object) -> None:
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def until(condition: Callable[[], T], seconds: float, pause: float = 0.05) -> T:
    """The condition's first true value, or its last false one."""
    deadline = time.time() + seconds
    while not (value := condition()) and time.time() < deadline:
        time.sleep(pause)
    return value


def need(value: T | None, what: str) -> T:
    if not value:
        raise AuditError(f"the scene could not get: {what}")
    return value


def split(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def age(result: Json) -> float:
    """How many seconds after its window's end a result was read."""
    return float(result["at"]) - int(result["end_ns"]) / 1e9


class Node:
    """A program that can be killed and started again."""

    def __init__(self, rig: "Rig", name: str, data: Path) -> None:
        self.rig, self.name, self.data = rig, name, data
        self.address, self.metrics = rig.address(), rig.address()
        self.log = rig.dir / f"{name}.log"
        self.argv: list[object] = []
        self.enter: list[object] = []
        """A command that wraps the program, such as `taskset`."""
        self.env: dict[str, str] | None = None
        self.process: Process | None = None

    def start(self, *more: object) -> Self:
        self.process = self.rig.spawn([*self.enter, *self.argv, *more], self.log, env=self.env)
        return self

    def send(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def alive(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def kill(self, number: int = signal.SIGKILL) -> None:
        self.send(number)
        if self.process:
            self.process.wait(STOP_TIMEOUT_S)

    def wipe(self) -> None:
        shutil.rmtree(self.data)
        self.data.mkdir()

    def http(self, path: str) -> tuple[int | None, str]:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"http://{self.metrics}{path}", timeout=2) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def ready(self) -> bool:
        return self.http("/readyz")[0] == 200

    def metric(self, name: str) -> float | None:
        for line in self.http("/metrics")[1].splitlines():
            if line.startswith(f"tickproof_{name} "):
                return float(line.split()[1])
        return None


class Member(Node):
    def __init__(self, rig: "Rig", name: str) -> None:
        super().__init__(rig, name, rig.home / name / "data")
        self.feed, self.config = rig.address(), rig.home / name / "node.toml"
        self.argv = [PROGRAM, "exchange", "--config", self.config]


class Relay(Node):
    def __init__(self, rig: "Rig", name: str, liar: bool, listed: bool) -> None:
        super().__init__(rig, name, rig.dir / name)
        self.data.mkdir()
        self.orders = rig.dir / f"{name}.orders"
        self.argv = [PROGRAM, *(["liar", "--orders", self.orders] if liar else ["relay"])]
        self.argv += ["--feed", rig.feed, "--dir", self.data, "--listen", self.address]
        self.argv += ["--metrics", self.metrics, "--threads", 1]
        self.argv += rig.relay_flags if name.startswith("relay") else []
        if listed:
            self.argv += ["--credentials", rig.home / f"{name}.toml"]
        if liar:
            self.lie("honest")

    def lie(self, mode: str) -> None:
        replace_text(self.orders, mode)


class Lines:
    """A process whose JSON lines are kept, each with the time `at` which it came."""

    def __init__(
        self, rig: "Rig", argv: Sequence[object], name: str = "client", env: dict[str, str] | None = None
    ) -> None:
        self.events: list[Json] = []
        self.log = rig.dir / f"{name}.log"
        reader, writer = os.pipe()
        self.process = rig.spawn(argv, self.log, Path(f"/dev/fd/{writer}"), env)
        os.close(writer)
        self.thread = threading.Thread(target=self._read, args=(reader,), daemon=True)
        self.thread.start()

    def _read(self, reader: int) -> None:
        with open(reader, "rb") as lines:
            for line in lines:
                at = time.time()
                if line.endswith(b"\n"):
                    self.events.append(json.loads(line) | {"at": at})

    def of(self, kind: str) -> list[Json]:
        return [event for event in self.events if event.get("event") == kind]

    def results(self) -> list[Json]:
        return self.of("result")


class Rig:
    """A new feed in a temporary folder. With $RIG_LOGS, its logs are copied there at the end."""

    def __init__(
        self,
        members: int = 3,
        relays: int = 2,
        liars: int = 0,
        settings: str = "",
        relay_flags: Sequence[object] = (),
        archive: bool = False,
        witnesses: int = 1,
    ) -> None:
        """With `archive`, the first witness is that."""
        self._folder = tempfile.TemporaryDirectory(prefix="tickproof-", ignore_cleanup_errors=True)
        self._children, self._port, self.relay_flags = Children(), BASE_PORT, relay_flags
        self.dir = Path(self._folder.name)
        self.home = self.dir / "feed"
        self.feed, self.operator = self.home / "feed.toml", self.home / "operator.toml"
        self.publisher = self.home / "publisher.toml"
        self.members = [self.member(f"exchange-{n}") for n in range(members)]
        self.relays = [self.relay(f"relay-{n}", liar=n >= relays) for n in range(relays + liars)]

        text = f"{settings}\nrelays = {json.dumps([relay.address for relay in self.relays])}\n"
        names = ["archive"] * archive + [f"witness-{n}" for n in range(witnesses - archive)]
        self.witnesses = [self.relay(name) for name in names]
        text += f'archive = "{self.witnesses[0].address}"\n' * archive
        text += f"witnesses = {json.dumps([relay.address for relay in self.witnesses[archive:]])}\n"
        for node in self.members:
            text += f'[[exchange]]\naddress = "{node.address}"\n'
            text += f'feed = "{node.feed}"\nmetrics = "{node.metrics}"\n'
        (self.dir / "topology.toml").write_text(text)
        self.must("init", "--topology", self.dir / "topology.toml", "--dir", self.home)
        feed = tomllib.loads(self.feed.read_text())
        self.genesis_ns: int = feed["genesis_ns"]
        self.epoch_ns: int = feed["epoch_ns"]
        self.id: str = feed["id"]

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_: object) -> None:
        self._children.__exit__()
        if logs := os.environ.get("RIG_LOGS"):
            os.makedirs(logs, exist_ok=True)
            for log in self.dir.glob("*.log"):
                shutil.copy(log, logs)
        self._folder.cleanup()

    @property
    def followers(self) -> list[Relay]:
        return [*self.relays, *self.witnesses]

    def address(self) -> str:
        self._port += 1
        return f"127.0.0.1:{self._port - 1}"

    def member(self, name: str) -> Member:
        return Member(self, name)

    def relay(self, name: str, liar: bool = False, listed: bool = True) -> Relay:
        return Relay(self, name, liar, listed)

    def add_witness(self, name: str) -> Relay:
        """Starts one more witness, which is the archive if that is its name."""
        new, operator = self.relay(name), ("--operator", self.operator)
        issue = ("archive", "set") if name == "archive" else ("relays", "issue", "--own")
        self.must(*issue, new.address, *operator, "--out", self.home / f"{name}.toml")
        need(until(new.start().ready, 60), f"{name} to follow the feed")
        self.must("witnesses", "add", new.address, *operator, timeout=60)
        self.witnesses.append(new)
        return new

    def spawn(
        self, argv: Sequence[object], log: Path | str, out: Path | None = None, env: dict[str, str] | None = None
    ) -> Process:
        return self._children.start([str(word) for word in argv], Path(log), out, env)

    def up(self) -> Self:
        for node in *self.members, *self.followers:
            node.start()
        running = until(lambda: all(relay.ready() for relay in self.followers) and self.leader(), 40)
        need(running, "a running network")
        return self

    def run(self, *words: object, timeout: float = 30) -> Done:
        argv = [PROGRAM, *map(str, words)]
        try:
            return subprocess.run(argv, capture_output=True, text=True, timeout=timeout, input="")
        except subprocess.TimeoutExpired as late:
            said = ((text or b"").decode() for text in (late.stdout, late.stderr))
            return subprocess.CompletedProcess(argv, OVERSTAYED, *said)

    def must(self, *words: object, timeout: float = 30) -> Done:
        done = self.run(*words, timeout=timeout)
        need(done.returncode == 0, f"{words[0]} to succeed ({done.returncode}): {done.stderr}")
        return done

    def restore(self, backup: Path, erased: Sequence[Relay] = ()) -> None:
        """Kills every member, and starts it from the backup. Those relays start with new disks."""
        for node in *self.members, *erased:
            node.kill()
        for node in erased:
            node.wipe()
            node.start()
        for node in self.members:
            node.wipe()
            self.must("restore", "--config", node.config, "--from", backup)
        for node in self.members:
            node.start()

    def recover(self, *flags: object) -> Done:
        """Ends a restore, and gives the first publisher a new file."""
        done = self.must("recover", "--operator", self.operator, *flags, timeout=90)
        self.publisher.unlink()
        self.must("publishers", "add", "first", "--operator", self.operator, "--out", self.publisher)
        return done

    def status(self) -> Json:
        done = self.run("status", "--operator", self.operator, "--quick", "--json", timeout=15)
        return dict(json.loads(done.stdout)) if done.stdout.startswith("{") else {}

    def leader(self) -> Member | None:
        living = (node for node in self.members if node.alive())
        return next((node for node in living if node.metric("exchange_leading") == 1), None)

    def watch(
        self, *words: object, name: str = "watch", env: dict[str, str] | None = None, enter: Sequence[object] = ()
    ) -> Lines:
        argv = [*enter, PROGRAM, "watch", "--feed", self.feed, "--json", *words]
        return Lines(self, argv, name, env)

    def csv(self, name: str, refs: Iterable[object]) -> Path:
        path = self.dir / name
        rows = "".join(f"TIN,100,1,buy,{ref}\n" for ref in refs)
        path.write_text(f"symbol,price,qty,side,ref\n{rows}")
        return path

    def publish(self, refs: Sequence[object], to: Path | None = None, timeout: float = 30) -> list[Json]:
        """The acknowledgements of one trade for each of `refs`."""
        path, acks = self.csv(f"{refs[0]}.csv", refs), self.dir / f"{refs[0]}.acks"
        self.must("publish", "--to", to or self.publisher, "--stream", refs[0], "--acks", acks, path, timeout=timeout)
        return [json.loads(line) for line in acks.read_text().splitlines()]

    def end_ns(self, epoch: int) -> int:
        return self.genesis_ns + (epoch + 1) * self.epoch_ns

    def now_epoch(self) -> int:
        return (time.time_ns() - self.genesis_ns) // self.epoch_ns

    def trades(self, first: int = 0, last: int | None = None, *flags: object, timeout: float = 15) -> list[Json] | None:
        """The verified trades of epochs `first` to `last`, or None if no relay gives them."""
        last = self.now_epoch() if last is None else last
        words = ["query", "--feed", self.feed, "--json", "--timeout", timeout, *flags]
        words += ["--start", self.end_ns(first - 1), "--end", self.end_ns(last)]
        done = self.run(*words, "SELECT * FROM trades", timeout=timeout + 5)
        self.complaint = done.stderr.strip()
        events = map(json.loads, done.stdout.splitlines())
        return next((event["added"] for event in events if event["event"] == "result"), None)


def main(scene: Callable[[], str | None]) -> None:
    """Runs `scene`, which returns what is wrong or None, and prints the verdict."""
    try:
        wrong = scene()
    except Exception:
        traceback.print_exc()
        print("THE SCENE COULD NOT GO ON", flush=True)
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "OK: the system was right", flush=True)
    sys.exit(1 if wrong else 0)


def false_clock(file: Path, monotonic: bool) -> dict[str, str]:
    """An environment that shifts a process's clocks, at once, by the seconds in `file`."""
    replace_text(file, "+0")
    prompt = {"FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "0" if monotonic else "1"}
    return os.environ | processes.false_clock(file) | prompt
