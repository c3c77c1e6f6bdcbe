"""Damages history that nobody reads, and waits for the nodes' own scans to mend it."""

import hashlib
import random
import time
from collections import defaultdict
from contextlib import suppress

from audit.check.evidence import unmended
from audit.faults import disks
from audit.faults.cluster import Node
from audit.folder import EventLog
from audit.record.recorder import PROGRESS_TIMEOUT_S

SCAN_BYTES_PER_S = 4 << 20
"""docs/feed.md: how fast a node reads its history back."""
KEEP_S = 60
"""The trades that nodes keep from now on, so that a scan is short."""
KEPT_PAGES = 17
"""Of 3.2 s each, and surely within that."""
RECENT_PAGES = {".trades": 8, ".page": 200}
"""Where the damage goes. Those pages outlast the wait."""


def scrub(nodes: list[Node], rng: random.Random, log: EventLog) -> None:
    """Restarts every node, which starts a scan. What earlier faults damaged must be mended too."""
    victims = [rng.choice([n for n in nodes if n.role == role]) for role in ("exchange", "relay")]
    damaged, most_bytes = [], 0
    for node in nodes:
        node.kill()
        files = disks.history(node.data)
        most_bytes = max(most_bytes, sum(file.length for file in files))
        for kind in disks.KINDS if node in victims else ():
            recent = [file for file in files if file.name.endswith(kind)][-RECENT_PAGES[kind] :]
            for file in rng.sample(recent, min(len(recent), 3)):
                disks.flip_in_place(file, rng)
                damaged.append([node.name, file.name])
        node.shorten_history(KEEP_S)
        node.start()
    started = time.monotonic()
    deadline = started + most_bytes / SCAN_BYTES_PER_S + PROGRESS_TIMEOUT_S
    agreed: dict[str, dict[str, str]] = {}
    while True:
        digests = agreed | _digests(nodes, skip=agreed)
        if not unmended(digests, damaged) or time.monotonic() > deadline:
            break
        agreed = {
            name: by
            for name, by in digests.items()
            if not unmended({name: by}, [pair for pair in damaged if pair[1] == name])
        }
        time.sleep(1)
    log.add("stored", digests=digests, damaged=damaged, seconds=round(time.monotonic() - started))


def _kept(node: Node) -> list[disks.Stored]:
    """A pack may still hold a damaged file of trades that has expired, and is nobody's to mend."""
    files = disks.history(node.data)
    oldest = max((file.page for file in files), default=0) - KEPT_PAGES
    return [file for file in files if file.name.endswith(".page") or file.page >= oldest]


def _digests(nodes: list[Node], skip: dict[str, dict[str, str]]) -> dict[str, dict[str, str]]:
    digests: dict[str, dict[str, str]] = defaultdict(dict)
    for node in nodes:
        for file in _kept(node):
            if file.name not in skip:
                with suppress(FileNotFoundError):  # it has just expired
                    digest = hashlib.sha256(file.read()).hexdigest()
                    digests[file.name][node.name] = digest[:16]
    return digests
