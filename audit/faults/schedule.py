"""Seeded faults in lanes that run side by side, within what the manual says is tolerated.

Only one lane may lose an exchange node's data or falsify its clock, and it waits until that node
is whole again. Everything else may overlap freely, even if that halts the feed for a while.
"""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from typing import TypeVar

from audit import processes
from audit.faults import kinds
from audit.faults.cluster import Node
from audit.faults.kinds import Blow, Kind
from audit.record.recorder import Recorder

LYING_MODES = "drop forge alter replay swap skip lag stall garbage any".split()  # noqa: SIM905
LIE_S = 3.5
T = TypeVar("T")


def _deal(rng: random.Random, cards: Sequence[T]) -> Iterator[T]:
    """Every card once, in random order, and then again."""
    while True:
        yield from rng.sample(cards, len(cards))


class Schedule:
    def __init__(self, nodes: list[Node], recorder: Recorder, sandboxed: bool) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        *self._relays, self._liar = [node for node in nodes if node.role == "relay"]
        self._recorder = recorder
        self._sandboxed = sandboxed

    def lanes(self) -> list[Callable[[], None]]:
        mild = kinds.HARMLESS + [kinds.partition] * 2 * self._sandboxed
        severe = mild + kinds.LOSING_DATA + [kinds.full_disk] * self._sandboxed
        clocks = [kinds.step_clock] * self._sandboxed
        return [
            lambda: self._lane("exchange", self._members, severe + clocks, (0.5, 3)),
            lambda: self._lane("exchange again", self._members, mild, (8, 25)),
            lambda: self._lane("relays", self._relays, severe, (0.5, 3)),
            lambda: self._lane("relays again", self._relays, severe, (0.5, 3)),
            self._blackouts,
            self._lies,
            self._watch_for_crashes,
        ]

    def _rng(self, lane: str) -> random.Random:
        return random.Random(f"{self._recorder.settings.seed} {lane}")

    def _lane(
        self, name: str, nodes: list[Node], choices: list[Kind], gap_s: tuple[float, float]
    ) -> None:
        recorder, rng = self._recorder, self._rng(name)
        for kind in _deal(rng, choices):
            if recorder.over.wait(rng.uniform(*gap_s)):
                return
            own_rng = random.Random(rng.random())  # keeps later draws independent of the outcome
            leader = recorder.prober.leader()
            able = [node for node in nodes if node.can_fill or kind is not kinds.full_disk]
            own_rng.shuffle(able)
            if own_rng.random() < 0.4:
                able.sort(key=lambda node: node.name != leader)
            node = next((node for node in able if node.busy.acquire(blocking=False)), None)
            if node is None:
                continue
            role = "leader" if node.name == leader else node.role.replace("exchange", "follower")
            peers = [member for member in self._members if member is not node]
            self._note_crash(node)
            started = time.time_ns()
            outcome = kind(Blow(node, peers, own_rng, own_rng.uniform(0.1, 3.5)))
            what = kind.__name__.replace("_", " ")
            recorder.log.add(
                "fault", what=what, role=role, name=node.name, started=started, **outcome
            )
            node.busy.release()
            if node.role == "exchange" and kind in kinds.LOSING_DATA and not self._recovers(node):
                return

    def _recovers(self, node: Node) -> bool:
        recorder, since = self._recorder, time.time_ns()
        return recorder.wait_for(
            lambda: recorder.prober.whole(since, node.feed_address), f"{node.name} to recover"
        )

    def _blackouts(self) -> None:
        """Kills every member of the exchange at once, or every honest relay."""
        rng = self._rng("blackouts")
        for nodes in _deal(rng, [self._members, self._relays]):
            if self._recorder.over.wait(rng.uniform(30, 70)):
                return
            with ExitStack() as held:
                for node in nodes:
                    held.enter_context(node.busy)
                    self._note_crash(node)
                started = time.time_ns()
                for node in nodes:
                    node.process.kill()
                for node in nodes:
                    node.kill()
                for node in rng.sample(nodes, len(nodes)):
                    time.sleep(rng.uniform(0, 1))
                    node.start()
            self._recorder.log.add(
                "fault", what="kill all", role=nodes[0].role, started=started, hit=True
            )

    def _lies(self) -> None:
        recorder, rng = self._recorder, self._rng("lies")
        orders = self._liar.home / "orders"
        for mode in _deal(rng, LYING_MODES):
            if recorder.over.wait(rng.uniform(0.2, 1)):
                return
            started, told = time.time_ns(), self._told()
            processes.replace_text(orders, mode)
            victim = recorder.visitor(rng, self._liar.feed_address)
            time.sleep(LIE_S)
            processes.replace_text(orders, "honest")
            time.sleep(1)
            victim.stop()
            told = self._told() - told
            recorder.log.add(
                "fault", what=f"lie: {mode}", role="relay", started=started, hit=told > 0, told=told
            )

    def _told(self) -> int:
        path = self._liar.home / "orders.told"
        return int(path.read_text() or 0) if path.exists() else 0

    def _watch_for_crashes(self) -> None:
        while not self._recorder.over.wait(0.5):
            for node in (*self._members, *self._relays, self._liar):
                if node.process.poll() is not None and node.busy.acquire(blocking=False):
                    self._note_crash(node)
                    node.busy.release()

    def _note_crash(self, node: Node) -> None:
        """Records and restarts a node that has exited with no fault upon it."""
        if (code := node.process.poll()) is not None:
            said = (node.home / "log").read_text(errors="replace")[-400:]
            self._recorder.log.add("stuck", what=f"{node.name} exited with {code}: {said}")
            node.start()
