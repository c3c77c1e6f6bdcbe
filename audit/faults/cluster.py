"""A local cluster: made by `tickproof up`, and then run node by node from `nodes.json`."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from audit import processes
from audit.faults import sandbox
from audit.folder import Json
from audit.processes import AuditError, Children
from audit.record.plan import Plan

RELAYS = 5
WITNESSES = 3
SMALL_RELAY = "relay-3"
FEEDERS = ("feeder-0", "feeder-1")
"""The operator's own relays, which are not listed."""
FED = ("relay-2", SMALL_RELAY)
"""These have the feeders as their upstreams."""
ROLES = ("exchange", "witness", "feeder", "relay")
BACKUPS = "backups"
ONE_THREAD = ("relay-1", "relay-2")
"""Each thread measures the link by itself, which takes a few dozen subscribers."""
FLAGS = {
    ONE_THREAD[0]: ["--threads", "1"],
    ONE_THREAD[1]: ["--threads", "1"],
    SMALL_RELAY: ["--max-subscribers", "4", "--max-bytes", "150KB"],  # always overloaded
}
LIAR = RELAYS - 1
RETENTION_S = 480
"""Room for the longest window of single trades, a start in the past and an outage."""
SUMMARY_FLAGS = ["--keep-summaries", "20m"]
"""With a day of summaries, a relay would rightly warn that its disk is too small."""
HISTORY_FLAGS = ["--keep-trades", f"{RETENTION_S}s", *SUMMARY_FLAGS]
START_TIMEOUT_S = 120
SPARE_PORTS = range(3000, 10_000, 400)
"""Each seat's block, for new members and for datagrams of the feed. `up` takes higher ports."""
FEEDER_PORTS = (2900, 2901)
CERTIFICATE = "relays.pem"
"""It lies beside the cluster's folder."""


class Node:
    def __init__(
        self, entry: Json, feed_address: str, group: int, plan: Plan, children: Children
    ) -> None:
        self.role: str = entry["role"]
        self.trades_per_s = plan.rate
        self.busy = threading.Lock()
        """Held while a fault has this node."""
        self._sandboxed = plan.sandboxed
        self._env = dict(os.environ)
        self.children = children
        first = SPARE_PORTS.start + (group - sandbox.GROUPS.start) * SPARE_PORTS.step
        self._spare = list(range(first, first + SPARE_PORTS.step))
        ports = {int(address.rpartition(":")[2]) for address in (entry["address"], feed_address)}
        self.host = sandbox.Host(group, (*ports, *self._spare))
        """It covers every member that ever has this seat, so no replacement leaks through a cut."""
        self._become(entry, feed_address)

    def _become(self, entry: Json, feed_address: str) -> None:
        self.name: str = entry["name"]
        self.feed_address = feed_address
        self.home = Path(entry["data_dir"]).parent
        self.disk = self.home / "disk"
        self.data = self.disk / "data"
        self.backup = self.disk / "backup"
        self.clock = self.home / "clock"
        self.argv: list[str] = entry["argv"] + FLAGS.get(self.name, [])
        if self.role == "witness":
            self.argv += SUMMARY_FLAGS
        if self.role == "feeder":
            self.argv += ["--feed-port", self.new_address().rpartition(":")[2]]

    def new_address(self) -> str:
        while self._spare:
            port = self._spare.pop(random.randrange(len(self._spare)))
            with suppress(OSError), socket.create_server(("127.0.0.1", port)):
                return f"127.0.0.1:{port}"
        raise AuditError(f"no port is left for a successor of {self.name}")

    def succeed(self, home: str, feed_address: str) -> None:
        """Starts a prepared member, and stands for it from now on. The old one runs on."""
        data = Path(home, "data")
        data.mkdir()
        argv = [*self.argv[:-1], f"{home}/node.toml"]
        entry = {"name": data.parent.name, "data_dir": data, "argv": argv}
        self._become(entry, feed_address)
        self.move_in(self._cleanup)
        self.start()

    def move_in(self, cleanup: ExitStack) -> None:
        """Puts its data on a disk of its own, and gives it a clock of its own."""
        self._cleanup = cleanup
        _make_disk(self.disk, self._sandboxed, cleanup)
        # As an image of the disk. Members whose folders are all copies would wait for `recover`.
        (self.home / "data/raft/birth").unlink(missing_ok=True)
        shutil.move(self.home / "data", self.data, copy_function=shutil.copy)
        (self.home / "data").symlink_to(self.data)
        if self._sandboxed and self.role == "exchange":
            processes.replace_text(self.clock, "+0")
            self._env = self._env | processes.false_clock(self.clock)

    def shorten_history(self, seconds: int) -> None:
        """It takes effect at the next start."""
        if self.role == "exchange":
            config = Path(self.argv[-1])
            config.write_text(
                re.sub(r"retention_s = \d+", f"retention_s = {seconds}", config.read_text())
            )
        else:
            self.argv[self.argv.index("--keep-trades") + 1] = f"{seconds}s"

    def start(self) -> None:
        group = self.host.group if self._sandboxed else None
        self.process = self.children.start(self.argv, self.home / "log", None, self._env, group)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def _make_disk(path: Path, sandboxed: bool, cleanup: ExitStack) -> None:
    path.mkdir()
    cleanup.callback(shutil.rmtree, path, ignore_errors=True)
    if sandboxed:
        sandbox.mount_disk(path)
        cleanup.callback(sandbox.unmount_disk, path)


@contextmanager
def taken_over(plan: Plan, children: Children) -> Iterator[list[Node]]:
    """Runs the nodes that `up` left, the liar last. Afterwards their logs remain, and no data."""
    folder = plan.cluster
    upstreams = tomllib.loads((folder / "feed.toml").read_text())["upstreams"]
    entries = json.loads((folder / "nodes.json").read_text())
    feeders = [_feeder(plan, name, port) for name, port in zip(FEEDERS, FEEDER_PORTS, strict=True)]
    entries = sorted([*entries, *feeders], key=lambda entry: ROLES.index(entry["role"]))
    nodes: list[Node] = []
    with ExitStack() as cleanup, ExitStack() as running:
        _make_disk(folder / BACKUPS, plan.sandboxed, cleanup)
        for number, entry in enumerate(entries):
            entry["argv"][0] = str(plan.program)
            for feeder in feeders if entry["name"] in FED else ():
                entry["argv"] += ["--upstream", feeder["address"]]
            address = upstreams[number] if entry["role"] == "exchange" else entry["address"]
            nodes.append(Node(entry, address, sandbox.GROUPS[number], plan, children))
            nodes[-1].move_in(cleanup)
        processes.replace_text(nodes[-1].home / "orders", "honest")
        for node in nodes:
            node.start()
            running.callback(node.kill)
        yield nodes


def _feeder(plan: Plan, name: str, port: int) -> Json:
    address, data = f"127.0.0.1:{port}", plan.cluster / name / "data"
    data.mkdir(parents=True)
    argv = [
        str(plan.program),
        "relay",
        "--feed",
        str(plan.cluster / "feed.toml"),
        "--dir",
        str(data),
    ]
    argv += ["--listen", address, *HISTORY_FLAGS, "--threads", "1"]
    argv += _credentials(plan, name, address, "--own")
    return {"name": name, "role": "feeder", "address": address, "data_dir": data, "argv": argv}


def _credentials(plan: Plan, name: str, address: str, *flags: str) -> list[str]:
    file = str(plan.cluster / f"{name}.toml")
    argv = [str(plan.program), "relays", "issue", "--operator", str(plan.cluster / "operator.toml")]
    subprocess.run([*argv, "--out", file, *flags, address], stdout=subprocess.DEVNULL, check=True)
    return ["--credentials", file]


def _certify(certificate: Path) -> list[str]:
    """The flags with which a relay serves TLS."""
    key = certificate.with_suffix(".key")
    words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=audit"
    words += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    argv = [*words.split(), "-keyout", str(key), "-out", str(certificate)]
    subprocess.run(argv, capture_output=True, check=True)
    return ["--tls-cert", str(certificate), "--tls-key", str(key)]


@contextmanager
def up(program: Path, folder: Path, members: int, children: Children) -> Iterator[list[str]]:
    """Makes a cluster, which runs meanwhile. Yields its liar's address."""
    log = folder.with_name("up.log")
    argv = [str(program), "up", "--dir", str(folder), "--exchange", str(members)]
    argv += ["--witnesses", str(WITNESSES)]
    argv += ["--relays", str(RELAYS), "--lie", f"{LIAR}=any", "--retention-s", str(RETENTION_S)]
    argv += ["--", *HISTORY_FLAGS, *_certify(folder.with_name(CERTIFICATE))]
    process = children.start(argv, log)
    deadline = time.monotonic() + START_TIMEOUT_S
    while "\nready" not in log.read_text():
        if process.poll() is not None or time.monotonic() > deadline:
            raise AuditError(f"the cluster did not start:\n{log.read_text()}")
        time.sleep(0.1)
    yield [tomllib.loads((folder / "feed.toml").read_text())["relays"][LIAR]]
    process.send_signal(signal.SIGINT)
    processes.wait(process)
