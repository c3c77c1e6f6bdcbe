"""Reasons to leave a relay, given while another relay, the refuge, is kept free of faults."""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from audit import processes
from audit.faults import sandbox
from audit.faults.changes import Changes
from audit.faults.cluster import Node
from audit.faults.kinds import Blow
from audit.folder import Json
from audit.record import questions
from audit.record.recorder import Recorder
from audit.record.watcher import Watcher

MOVERS = 4
HALT_S = (3, 15)
"""Long enough for a subscriber's probes to find every relay late, and to back off."""
BACKOFF_S = 8
"""A round of three relays at the slowest pace of a search, which is one in 2.5 s."""
PREFERRED_S = 38
"""The longest pause between tries of a preferred relay. A busy relay may drop the earlier tries."""


def _isolate(node: Node, among: list[Node]) -> None:
    others = [other.host for other in among if other is not node]
    sandbox.cut(f"cut{node.host.group}", node.host, others, "both")


class Departures:
    def __init__(self, nodes: list[Node], recorder: Recorder, changes: Changes) -> None:
        self._nodes = nodes
        self._recorder = recorder
        self._changes = changes

    def unlist(self, blow: Blow) -> Json:
        """Every subscriber of the list must move. The new ones have never heard of the refuge."""
        self._changes.relist([blow.node])
        with self._movers(blow, []) as moved:
            self._changes.relist(blow.spared)
            outcome = moved()
        self._changes.relist([node for node in self._nodes if node.role == "relay"])
        return outcome

    def drain(self, blow: Blow) -> Json:
        """One subscriber cannot leave, and so must be served to the end. Another comes too late."""
        node, recorder = blow.node, self._recorder
        captive = recorder.guest([questions.BAIT], [node.feed_address])
        with self._movers(blow, [node, *blow.spared], captive) as moved:
            started = time.time_ns()
            node.process.terminate()
            outcome = moved()
        latecomer = recorder.guest([questions.BAIT], [node.feed_address])
        code = processes.wait(node.process)
        recorder.log.add(
            "drained", name=node.name, started=started, exit_code=code, latecomer=latecomer.name
        )
        captive.stop()
        latecomer.stop()
        node.start()
        return outcome

    def fall_silent(self, blow: Blow) -> Json:
        with self._movers(blow, [blow.node, *blow.spared]) as moved:
            blow.node.process.send_signal(signal.SIGSTOP)
            outcome = moved()
            blow.node.process.send_signal(signal.SIGCONT)
        return outcome

    def fall_behind(self, blow: Blow) -> Json:
        """The relay still answers its subscribers, and hears no node."""
        with self._movers(blow, [blow.node, *blow.spared]) as moved:
            _isolate(blow.node, self._nodes)
            outcome = moved()
            sandbox.mend(f"cut{blow.node.host.group}")
        return outcome

    def return_to_the_preferred(self, blow: Blow) -> Json:
        """It is frozen while they join."""
        recorder, (preferred,) = self._recorder, blow.spared
        address, command = preferred.feed_address, recorder.clients["command"]
        control = recorder.guest([questions.BAIT], [address])
        preferred.process.send_signal(signal.SIGSTOP)
        client = command._replace(flags=("--prefer", address))
        movers = [
            recorder.guest([questions.BAIT], [blow.node.feed_address], client=client)
            for _ in range(MOVERS)
        ]
        recorder.wait_until_fresh(movers)
        preferred.process.send_signal(signal.SIGCONT)
        recorder.wait_until_fresh([control])
        outcome = self._await_moves(movers, control, address, PREFERRED_S)
        for guest in (*movers, control):
            guest.stop()
        return outcome

    def leave_one_relay(self, blow: Blow) -> Json:
        """The feed halts, and only the refuge returns with it: one relay is cut off, and one dead.

        Nothing else is healed until the subscribers have moved.
        """
        node, (refuge, dead) = blow.node, blow.spared
        relays = [node, *blow.rng.sample(blow.spared, 2)]
        with self._movers(blow, relays, backoff_s=BACKOFF_S) as moved:
            for member in blow.peers:
                _isolate(member, blow.peers)
            time.sleep(0.3)  # a relay that missed the last epoch would be left at once
            _isolate(node, self._nodes)
            time.sleep(blow.lasts_s)  # the subscribers hear from the one that is to die
            dead.kill()
            time.sleep(blow.rng.uniform(*HALT_S))
            for member in blow.peers:
                sandbox.mend(f"cut{member.host.group}")
            newcomer = self._recorder.guest([questions.BAIT], [refuge.feed_address])
            self._recorder.wait_until_fresh([newcomer])
            outcome = moved()
            newcomer.stop()
            sandbox.mend(f"cut{node.host.group}")
            dead.start()
        return outcome

    @contextmanager
    def _movers(
        self, blow: Blow, relays: list[Node], *others: Watcher, backoff_s: int = 0
    ) -> Iterator[Callable[[], Json]]:
        """Starts subscribers, and yields what to call once they have been given the reason."""
        recorder, refuge = self._recorder, blow.spared[0].feed_address
        addresses = [relay.feed_address for relay in relays]
        movers = [recorder.guest([questions.BAIT], addresses) for _ in range(MOVERS)]
        control = recorder.guest([questions.BAIT], [refuge])
        recorder.wait_until_fresh([*movers, control, *others])
        yield lambda: self._await_moves(movers, control, refuge, backoff_s)
        for guest in (*movers, control):
            guest.stop()

    def _await_moves(
        self, movers: list[Watcher], control: Watcher, refuge: str, backoff_s: int
    ) -> Json:
        names = [one.name for one in movers if not one.has_used(refuge)]
        self._recorder.log.add(
            "departure", movers=names, control=control.name, refuge=refuge, backoff_s=backoff_s
        )
        self._recorder.wait_for(
            lambda: all(one.has_used(refuge) for one in movers), f"{names} to move to {refuge}"
        )
        return {"hit": bool(names)}
