"""A local cluster: made by `tickproof up`, and then run node by node from `nodes.json`."""

import json
import os
import random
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

RELAYS = 5
SMALL_RELAY = "relay-3"
ONE_THREAD = ("relay-1", "relay-2")
"""Each thread measures the link by itself, which takes a few dozen subscribers."""
FLAGS = {
    ONE_THREAD[0]: ["--threads", "1", "--linger", "100ms"],
    ONE_THREAD[1]: ["--threads", "1"],
    SMALL_RELAY: ["--max-subscribers", "4", "--max-bytes", "150KB"],  # always overloaded
}
LIAR = RELAYS - 1
RETENTION_S = 120
"""Room for the longest window of single trades, a start in the past and an outage."""
START_TIMEOUT_S = 120
SPARE_PORTS = range(7000, 10_000, 500)
"""Each seat's block, for new members. `up` takes higher ports."""
CERTIFICATE = "relays.pem"
"""It lies beside the cluster's folder."""


class Node:
    def __init__(self, entry: Json, feed_address: str, group: int, children: Children) -> None:
        self.role: str = entry["role"]
        self.can_fill = False
        self.busy = threading.Lock()
        """Held while a fault has this node."""
        self._sandboxed = False
        self._env = dict(os.environ)
        self._children = children
        first = SPARE_PORTS.start + (group - sandbox.GROUPS.start) * SPARE_PORTS.step
        self._spare = list(range(first, first + SPARE_PORTS.step)) * (self.role == "exchange")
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
        self.move_in(self._sandboxed, self.can_fill, self._cleanup)
        self.start()

    def move_in(self, sandboxed: bool, in_memory: bool, cleanup: ExitStack) -> None:
        """Puts its data on a disk of its own, and gives it a clock of its own."""
        self.disk.mkdir()
        cleanup.callback(shutil.rmtree, self.disk, ignore_errors=True)
        self._sandboxed, self._cleanup = sandboxed, cleanup
        self.can_fill = sandboxed and in_memory
        if self.can_fill:
            sandbox.mount_disk(self.disk)
            cleanup.callback(sandbox.unmount_disk, self.disk)
        shutil.move(self.home / "data", self.data)
        (self.home / "data").symlink_to(self.data)
        if sandboxed and self.role == "exchange":
            processes.replace_text(self.clock, "+0")
            self._env = self._env | processes.false_clock(self.clock)

    def start(self) -> None:
        group = self.host.group if self._sandboxed else None
        self.process = self._children.start(self.argv, self.home / "log", None, self._env, group)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


@contextmanager
def local_cluster(
    program: Path, folder: Path, members: int, sandboxed: bool, children: Children
) -> Iterator[list[Node]]:
    """Yields the running nodes. Afterwards their data is gone, and their logs remain."""
    _create(program, folder, members, children)
    upstreams = tomllib.loads((folder / "feed.toml").read_text())["upstreams"]
    nodes: list[Node] = []
    with ExitStack() as cleanup, ExitStack() as running:
        for number, entry in enumerate(json.loads((folder / "nodes.json").read_text())):
            address = upstreams[number] if entry["role"] == "exchange" else entry["address"]
            nodes.append(Node(entry, address, sandbox.GROUPS[number], children))
            nodes[-1].move_in(sandboxed, number % 2 == 0, cleanup)
        processes.replace_text(nodes[-1].home / "orders", "honest")
        for node in nodes:
            node.start()
            running.callback(node.kill)
        yield nodes


def _certify(certificate: Path) -> list[str]:
    """The flags with which a relay serves TLS."""
    key = certificate.with_suffix(".key")
    words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=audit"
    words += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    argv = [*words.split(), "-keyout", str(key), "-out", str(certificate)]
    subprocess.run(argv, capture_output=True, check=True)
    return ["--tls-cert", str(certificate), "--tls-key", str(key)]


def _create(program: Path, folder: Path, members: int, children: Children) -> None:
    log = folder.with_name("up.log")
    argv = [str(program), "up", "--dir", str(folder), "--exchange", str(members)]
    argv += ["--relays", str(RELAYS), "--lie", f"{LIAR}=any", "--retention-s", str(RETENTION_S)]
    argv += ["--", "--keep-trades", f"{RETENTION_S}s", *_certify(folder.with_name(CERTIFICATE))]
    up = children.start(argv, log)
    deadline = time.monotonic() + START_TIMEOUT_S
    while "\nready" not in log.read_text():
        if up.poll() is not None or time.monotonic() > deadline:
            raise AuditError(f"the cluster did not start:\n{log.read_text()}")
        time.sleep(0.1)
    up.send_signal(signal.SIGINT)
    processes.wait(up)
