"""Each kind of fault. One breaks a node, lasts a while, heals it, and says whether it hit."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from audit import processes
from audit.faults import disks, sandbox, slow
from audit.faults.cluster import Node
from audit.folder import Json


@dataclass(frozen=True)
class Blow:
    node: Node
    peers: list[Node]
    """The exchange's other nodes, and for a relay the operator's relays too."""
    rng: random.Random
    lasts_s: float
    spared: list[Node]
    """Others that no fault may hit meanwhile."""


def _while_down(blow: Blow, change: Callable[[], object]) -> None:
    blow.node.kill()
    change()
    time.sleep(blow.lasts_s)
    blow.node.start()


def kill(blow: Blow) -> Json:
    """It also leaves a backup, so that a later old disk can be minutes old."""
    _while_down(blow, lambda: disks.back_up(blow.node.data, blow.node.backup))
    return {"hit": True}


def terminate(blow: Blow) -> Json:
    blow.node.process.terminate()
    code = processes.wait(blow.node.process)
    blow.node.start()
    return {"hit": True, "exit_code": code}


def pause(blow: Blow) -> Json:
    blow.node.process.send_signal(signal.SIGSTOP)
    time.sleep(blow.lasts_s)
    blow.node.process.send_signal(signal.SIGCONT)
    return {"hit": True}


def wipe(blow: Blow) -> Json:
    _while_down(blow, lambda: disks.wipe(blow.node.data))
    return {"hit": True}


def old_disk(blow: Blow) -> Json:
    node = blow.node
    if not node.backup.exists():
        node.kill()
        disks.back_up(node.data, node.backup)
        node.start()
        time.sleep(blow.rng.uniform(2, 5))
    age_s = round(time.time() - node.backup.stat().st_ctime, 1)
    _while_down(blow, lambda: disks.restore(node.data, node.backup))
    return {"hit": True, "age_s": age_s}


def _damage(blow: Blow, truncate: bool) -> Json:
    files: list[str] = []
    _while_down(blow, lambda: files.extend(disks.damage(blow.node.data, blow.rng, truncate)))
    return {"hit": bool(files), "files": files}


def flip_bits(blow: Blow) -> Json:
    return _damage(blow, truncate=False)


def truncate_files(blow: Blow) -> Json:
    return _damage(blow, truncate=True)


def rot(blow: Blow) -> Json:
    """Flips bits in the history that a running node is answering from."""
    files = disks.history(blow.node.data)[-12:]
    files = blow.rng.sample(files, min(len(files), 4))
    for file in files:
        with suppress(FileNotFoundError):
            disks.flip_in_place(file, blow.rng)
    time.sleep(blow.lasts_s)
    return {"hit": bool(files), "files": [file.name for file in files]}


def partition(blow: Blow) -> Json:
    direction = blow.rng.choice(["both", "both", "in", "out"])
    scope = blow.rng.choice(["everyone", "exchange", "one member"])
    hosts = [peer.host for peer in blow.peers]
    others = {"everyone": None, "exchange": hosts, "one member": [blow.rng.choice(hosts)]}[scope]
    name = f"cut{blow.node.host.group}"
    sandbox.cut(name, blow.node.host, others, direction)
    time.sleep(blow.lasts_s)
    dropped = sandbox.mend(name)
    return {"hit": dropped > 0, "direction": direction, "from": scope, "packets": dropped}


def lose_packets(blow: Blow) -> Json:
    name, percent = f"cut{blow.node.host.group}", blow.rng.choice([5, 30])
    sandbox.cut(name, blow.node.host, None, "both", percent)
    time.sleep(blow.lasts_s)
    dropped = sandbox.mend(name)
    return {"hit": dropped > 0, "percent": percent, "packets": dropped}


def forget_a_commit(blow: Blow) -> Json:
    """Leaves a majority that knows nothing of the last acknowledged trades. It must wait.

    A bare majority commits them. Then it stops, and one of it returns with an old or empty disk.
    """
    node, rng = blow.node, blow.rng
    peers = rng.sample(blow.peers, len(blow.peers))
    outsiders, insiders = peers[: len(peers) // 2], peers[len(peers) // 2 :]
    node.kill()
    disks.back_up(node.data, node.backup)
    node.start()
    time.sleep(2)
    for peer in outsiders:
        sandbox.cut(f"cut{peer.host.group}", peer.host, None, "both")
    time.sleep(2)
    for member in (*insiders, node):
        member.kill()
    disks.restore(node.data, node.backup)
    if wiped := rng.random() < 0.5:
        disks.wipe(node.data)
    node.start()
    dropped = sum(sandbox.mend(f"cut{peer.host.group}") for peer in outsiders)
    time.sleep(2 + blow.lasts_s)
    for peer in insiders:
        peer.start()
    return {"hit": dropped > 0, "wiped": wiped}


def full_disk(blow: Blow) -> Json:
    node, full = blow.node, False
    deadline = time.monotonic() + blow.lasts_s + 3.2  # a relay writes once a page
    while time.monotonic() < deadline and node.process.poll() is None:
        sandbox.fill_disk(node.disk)
        full |= shutil.disk_usage(node.disk).free <= 4096
        time.sleep(0.1)
    sandbox.free_disk(node.disk)
    time.sleep(0.5)  # a node that has just met the full disk may be on its way out
    code = node.process.poll()
    node.kill()
    node.start()
    return {"hit": full, "exit_code": code}


def failed_fsync(blow: Blow) -> Json:
    with slow.tampered_syncs(blow.node, "error=EIO") as outcome:
        time.sleep(blow.lasts_s + 1)
    time.sleep(0.5)
    code = blow.node.process.poll()
    blow.node.kill()
    blow.node.start()
    return outcome | {"exit_code": code}


def slowed(slowness: slow.Slowness) -> "Kind":
    def kind(blow: Blow) -> Json:
        with slowness(blow.node, blow.rng) as outcome:
            time.sleep(blow.lasts_s + 1.5)
        return outcome

    kind.__name__ = slowness.__name__
    return kind


@contextmanager
def wrong_clock(node: Node, offset_s: float) -> Iterator[None]:
    """The node reads its clock's file once a second, so each change takes up to that long."""
    processes.replace_text(node.clock, f"{offset_s:+}")
    yield
    processes.replace_text(node.clock, "+0")
    time.sleep(2)


def step_clock(blow: Blow) -> Json:
    offset_s = blow.rng.choice([-3600, 3600, -3, 3, -0.2, 0.2])
    with wrong_clock(blow.node, offset_s):
        time.sleep(blow.lasts_s + 2)
    return {"hit": True, "offset_s": offset_s}


Kind = Callable[[Blow], Json]
HARMLESS: list[Kind] = [kill, terminate, pause]
LOSING_DATA: list[Kind] = [wipe, old_disk, flip_bits, truncate_files]
