"""Private network and mount namespaces, for partitions and full disks. They need root.

Every node listens on 127.0.0.1, so addresses cannot tell senders apart. Each node runs under its
own group id instead, which is put on every connection that it opens.
"""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from audit.processes import AuditError

INSIDE = "TICKPROOF_AUDIT_SANDBOX"
ROOMY = "8g"
GROUPS = range(61_000, 61_032)


@dataclass(frozen=True)
class Host:
    group: int
    ports: tuple[int, ...]


def enter() -> None:
    """Starts this command again in new namespaces, and returns there."""
    if os.geteuid() != 0 or not all(map(shutil.which, ["unshare", "nft", "ip"])):
        raise AuditError("partitions need root, nftables and iproute2: get them, or pass --plain")
    if INSIDE not in os.environ:
        argv = ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", argv, os.environ | {INSIDE: "1"})
    _run("ip", "link", "set", "lo", "up")
    marks = ", ".join(f"{group}: {group}" for group in GROUPS)
    _add_table("marks", "output", [f"ct state new ct mark set meta skgid map {{ {marks} }}"])


def cut(
    name: str, host: Host, others: list[Host] | None, direction: str, percent: int = 100
) -> None:
    """Drops what `host` sends ("out"), gets ("in") or both, to or from `others` or everyone."""
    ports = _set(host.ports)
    if others is None:
        from_others = to_others = ""
    else:
        from_others = f"ct mark {_set(other.group for other in others)}"
        to_others = _set(port for other in others for port in other.ports)
    own = f"ct mark {host.group}"
    rules = []
    if direction != "in":
        rules.append(f"ct direction original {own} {to_others and 'th dport'} {to_others}")
        rules.append(f"ct direction reply th sport {ports} {from_others}")
    if direction != "out":
        rules.append(f"ct direction reply {own} {to_others and 'th sport'} {to_others}")
        rules.append(f"ct direction original th dport {ports} {from_others}")
    _add_table(
        name, "input", [f"{rule} numgen random mod 101 <= {percent} counter drop" for rule in rules]
    )


def narrow(name: str, host: Host, packets_per_second: int) -> None:
    """Drops what `host` sends to its callers beyond that rate."""
    limit = f"limit rate over {packets_per_second}/second burst 10 packets"
    _add_table(name, "input", [f"th sport {_set(host.ports)} {limit} counter drop"])


def spoil_datagrams(name: str, host: Host, actions: list[str]) -> None:
    """Applies nftables statements to the datagrams that `host` sends."""
    _add_table(
        name, "postrouting", [f"udp sport {_set(host.ports)} {action}" for action in actions]
    )


def mend(name: str) -> int:
    """Ends a fault of the network, and says how many packets it hit."""
    listing = json.loads(_run("nft", "--json", "list", "table", "ip", name))["nftables"]
    _run("nft", "delete", "table", "ip", name)
    steps = [step for item in listing if "rule" in item for step in item["rule"]["expr"]]
    return sum(step["counter"]["packets"] for step in steps if "counter" in step)


def mount_disk(path: Path) -> None:
    _run("mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "audit", str(path))


def unmount_disk(path: Path) -> None:
    _run("umount", "--lazy", str(path))


def fill_disk(path: Path) -> None:
    """Takes all the free space. Call it again and again, as the node deletes old files."""
    used = shutil.disk_usage(path).used
    # It fails if the node has written since `used` was read, and the next call then succeeds.
    argv = ["mount", "-o", f"remount,size={used + 4096}", str(path)]
    subprocess.run(argv, capture_output=True, check=False)


def free_disk(path: Path) -> None:
    _run("mount", "-o", f"remount,size={ROOMY}", str(path))


def _add_table(name: str, hook: str, rules: list[str]) -> None:
    chain = "".join(f"{line}; " for line in [f"type filter hook {hook} priority 0", *rules])
    _run("nft", f"table ip {name} {{ chain only {{ {chain}}}; }}")


def _set(numbers: Iterable[int]) -> str:
    return "{ " + ", ".join(map(str, numbers)) + " }"


def _run(*argv: str) -> str:
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    if done.returncode:
        raise AuditError(f"{' '.join(argv)} failed: {done.stderr}")
    return done.stdout
