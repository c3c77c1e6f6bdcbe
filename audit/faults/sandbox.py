"""Private network and mount namespaces, for partitions and full disks. They need root.

Every node listens on 127.0.0.1, so addresses cannot tell senders apart. Each node runs under its
own group id instead, which is put on every connection that it opens.
"""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from audit.folder import Json
from audit.processes import DATAGRAMS_ONLY, SUBSCRIBERS, AuditError

INSIDE = "TICKPROOF_AUDIT_SANDBOX"
TOOLS = ["unshare", "nft", "ip", "ethtool", "strace"]
LINE_SETTINGS = {
    "ipv4/conf/all/route_localnet": 1,
    "ipv4/conf/all/accept_local": 1,
    "ipv4/conf/all/rp_filter": 0,
    "ipv4/conf/default/rp_filter": 0,
    "netfilter/nf_conntrack_tcp_be_liberal": 1,
}
"""They let loopback's packets leave by a line and come back, to be tracked a second time."""
ROOMY = "16g"
GROUPS = range(61_000, 61_032)


@dataclass(frozen=True)
class Host:
    group: int
    ports: tuple[int, ...]


def enter() -> None:
    """Starts this command again in new namespaces, and returns there.

    Packets there have at most 1,500 bytes, datagrams travel singly, and TCP uses CUBIC, as on most
    systems.
    """
    if os.geteuid() != 0 or not all(map(shutil.which, TOOLS)):
        raise AuditError(
            f"these faults need root and {', '.join(TOOLS)}: get them, or pass --plain"
        )
    if INSIDE not in os.environ:
        argv = ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", argv, os.environ | {INSIDE: "1"})
    _ip(
        "link set lo up mtu 1500",
        "route replace local 127.0.0.1 dev lo table local congctl cubic",
        "rule add pref 100 lookup local",  # so that a line's rule can come first
        "rule del pref 0",
    )
    _run("ethtool", "--features", "lo", "tx-udp-segmentation", "off")
    marks = ", ".join(f"{group}: {group}" for group in GROUPS)
    rules = [f"ct state new ct mark set meta skgid map {{ {marks} }}"]
    _add_table("marks", "output", [*rules, f"meta skgid {DATAGRAMS_ONLY} ip protocol tcp drop"])
    for setting, value in LINE_SETTINGS.items():
        Path("/proc/sys/net", setting).write_text(str(value))


def cut(
    name: str, host: Host, others: list[Host] | None, direction: str, percent: int = 100
) -> None:
    """Drops what `host` sends ("out"), gets ("in") or both, to or from `others` or everyone."""
    action = f"numgen random mod 101 <= {percent} counter drop"
    _add_table(name, "input", [f"{rule} {action}" for rule in _matches(host, others, direction)])


def cut_subscribers(name: str) -> None:
    _add_table(name, "input", [f"ct mark {_set([SUBSCRIBERS, DATAGRAMS_ONLY])} counter drop"])


@contextmanager
def without_udp(host: Host) -> Iterator[Json]:
    """Drops a host's datagrams, both ways. Afterwards says if there were any."""
    name, outcome = f"firewall{host.group}", {"hit": False}
    _add_table(name, "input", [f"ip protocol udp {rule} counter drop" for rule in _matches(host)])
    yield outcome
    outcome["hit"] = mend(name) > 0


@contextmanager
def line(host: Host, delay_s: float, loss: float, bytes_per_s: float) -> Iterator[Json]:
    """Sends a host's packets, both ways, through one line. Afterwards says if there were any."""
    name, group = f"line{host.group}", host.group
    outcome: Json = {"delay_s": delay_s, "loss": loss, "bytes_per_s": str(bytes_per_s)}
    argv = [sys.executable, "-m", "audit.faults.line", name, *map(str, outcome.values())]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as carrier:
        try:
            assert carrier.stdout
            carrier.stdout.readline()
            rule = f"pref 10 fwmark {group} lookup {group}"
            route = f"route add 127.0.0.1 dev {name} table {group} congctl cubic"
            _ip(f"link set {name} up txqueuelen 5000", route, f"rule add {rule}")
            rules = [f"{match} counter meta mark set {group}" for match in _matches(host)]
            _add_table(name, "output", rules, "route")
            yield outcome
            outcome["hit"] = mend(name) > 0
            _ip(f"rule del {rule}")
        finally:
            carrier.kill()


def _matches(host: Host, others: list[Host] | None = None, direction: str = "both") -> list[str]:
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
    return rules


def narrow(name: str, host: Host, packets_per_second: int) -> None:
    """Drops what `host` sends to its callers beyond that rate."""
    limit = f"limit rate over {packets_per_second}/second burst 10 packets"
    _add_table(name, "input", [f"th sport {_set(host.ports)} {limit} counter drop"])


def spoil_datagrams(name: str, host: Host, actions: list[str], hook: str) -> None:
    """Applies nftables statements to the datagrams that `host` sends.

    At "postrouting" a train of them may still be one packet, and at "input" it is not.
    """
    _add_table(name, hook, [f"udp sport {_set(host.ports)} {action}" for action in actions])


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


def _add_table(name: str, hook: str, rules: list[str], kind: str = "filter") -> None:
    priority = int(kind == "route")  # after the connection has its mark
    chain = "".join(
        f"{rule}; " for rule in [f"type {kind} hook {hook} priority {priority}", *rules]
    )
    _run("nft", f"table ip {name} {{ chain only {{ {chain}}}; }}")


def _ip(*commands: str) -> None:
    for command in commands:
        _run("ip", *command.split())


def _set(numbers: Iterable[int]) -> str:
    return "{ " + ", ".join(map(str, numbers)) + " }"


def _run(*argv: str) -> str:
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    if done.returncode:
        raise AuditError(f"{' '.join(argv)} failed: {done.stderr}")
    return done.stdout
