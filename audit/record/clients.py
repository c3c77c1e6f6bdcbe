"""The ways to subscribe and publish, and what each of them needs."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from audit.folder import EventLog
from audit.processes import DATAGRAMS_ONLY, SUBSCRIBERS, Children
from audit.record.growth import Growth

ADAPTERS = Path(__file__).parent.parent / "adapters"


class Client(NamedTuple):
    """A program that takes the command's words and prints as it does, and its way to a relay."""

    name: str
    argv: list[str]
    scheme: str = ""
    flags: tuple[str, ...] = ()
    group: int = SUBSCRIBERS
    library: bool = False

    def command(self, verb: str, feed: Path, relays: Sequence[str]) -> list[str]:
        """With no `relays` it uses the feed's list, where each is named without a scheme."""
        named = [word for relay in relays for word in ("--relay", self.scheme + relay)]
        return [*self.argv, verb, "--json", "--feed", str(feed), *self.flags, *named]


def every_client(
    program: Path, python: Path | None, js: Path | None, tls_ca: Path | None
) -> dict[str, Client]:
    command, trust = [str(program)], ("--tls-ca", str(tls_ca))
    clients = [
        Client("command", command),
        Client("command-udp", command, group=DATAGRAMS_ONLY),
        Client("command-tcp", command, flags=("--no-datagrams",)),
        Client("command-ws", command, "ws://"),
        Client("command-tls", command, "tls://", trust),
        Client("command-wss", command, "wss://", trust),
    ]
    if python:
        argv = [str(python), str(ADAPTERS / "client.py")]
        clients += [
            Client("python", argv, library=True),
            Client("asyncio", [*argv, "--asyncio"], library=True),
            Client("asyncio-tls", [*argv, "--asyncio"], "tls://", trust, library=True),
        ]
    if js:
        argv = ["env", f"NODE_EXTRA_CA_CERTS={tls_ca}"] if tls_ca else []
        argv += ["node", str(ADAPTERS / "client.mjs"), str(js.resolve())]
        clients += [
            Client("js", argv, library=True),
            Client("js-tls", argv, "tls://", trust, library=True),
        ]
    return {client.name: client for client in clients if tls_ca or client.flags != trust}


@dataclass(frozen=True)
class Desk:
    """What every client needs."""

    clients: dict[str, Client]
    feed: Path
    publisher: Path
    folder: Path
    epoch_ns: int
    children: Children
    log: EventLog
    growth: Growth
    grouped: bool
    """Whether subscribers run under their clients' group ids, by which faults find them."""
