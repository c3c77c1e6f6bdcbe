"""Seeded faults in lanes that run side by side, within what the manual says is tolerated.

Only one lane may lose an exchange node's data, and it waits until that node is whole again. Only
one clock is wrong at a time. Everything else may overlap, even if that halts the feed for a while.
"""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import TypeVar

from audit import processes
from audit.faults import kinds
from audit.faults.changes import Changes
from audit.faults.clocks import Clocks
from audit.faults.cluster import ONE_THREAD, SMALL_RELAY, Node
from audit.faults.departures import Departures
from audit.faults.kinds import Blow, Kind
from audit.faults.scenes import Scenes
from audit.faults.scrub import scrub
from audit.record.recorder import Plan, Recorder

LYING_MODES = "drop forge alter replay swap skip lag stall garbage any".split()  # noqa: SIM905
LIE_S = 3.5
T = TypeVar("T")


def _deal(rng: random.Random, cards: Sequence[T]) -> Iterator[T]:
    """Every card once, in random order, and then again."""
    while True:
        yield from rng.sample(cards, len(cards))


class Schedule:
    def __init__(self, plan: Plan, nodes: list[Node], recorder: Recorder, sandboxed: bool) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        *self._relays, self._liar = [node for node in nodes if node.role == "relay"]
        self._nodes = nodes
        self._changes = Changes(plan, recorder)
        self._scenes = Scenes(plan, nodes, recorder, self._changes)
        self._departures = Departures(nodes, recorder, self._changes)
        self._recorder = recorder
        self._sandboxed = sandboxed

    def lanes(self) -> list[Callable[[], None]]:
        mild = (
            kinds.HARMLESS
            + [kinds.partition, kinds.partition, kinds.lose_packets] * self._sandboxed
        )
        severe = mild + kinds.LOSING_DATA + [kinds.full_disk] * self._sandboxed
        special = [kinds.step_clock, kinds.forget_a_commit] * self._sandboxed
        special += [self._changes.replace_member, self._changes.revoke_publisher]
        go = self._departures
        departures: list[Kind] = [go.unlist, go.drain, go.fall_silent]
        departures += [go.fall_behind] * self._sandboxed
        of_relays = [*severe, kinds.rot]
        scenes: list[Kind] = [self._scenes.behind_a_key, self._scenes.spoil_datagrams]
        roomy = [node for node in self._relays if node.name != SMALL_RELAY]
        simple = [node for node in self._relays if node.name in ONE_THREAD]
        of_the_network: list[Callable[[], None]] = [
            lambda: self._lane("scenes", roomy, scenes, (2, 12)),
            lambda: self._lane("full links", simple, [self._scenes.full_link], (10, 60)),
            lambda: self._last_relay(roomy),
        ]
        return [
            *of_the_network * self._sandboxed,
            *[lambda: self._clocks(Clocks(roomy, self._recorder))] * self._sandboxed,
            lambda: self._lane("exchange", self._members, severe + special, (0.5, 3)),
            lambda: self._lane("exchange again", self._members, mild, (8, 25)),
            lambda: self._lane("relays", self._relays, of_relays, (0.5, 3)),
            lambda: self._lane("relays again", self._relays, of_relays, (0.5, 3)),
            lambda: self._lane("departures", roomy, departures, (5, 25), spare=1),
            lambda: self._lane("starved", roomy, [self._scenes.starve], (10, 60)),
            self._blackouts,
            self._lies,
            self._rotations,
            self._watch_for_crashes,
        ]

    def last(self) -> None:
        """The fault that needs a cluster with no client."""
        for node in self._nodes:
            self._note_crash(node)
        scrub(self._nodes, self._rng("scrub"), self._recorder.log)
        for node in self._nodes:
            self._note_crash(node)

    def _rng(self, lane: str) -> random.Random:
        return random.Random(f"{self._recorder.settings.seed} {lane}")

    def _lane(
        self,
        name: str,
        nodes: list[Node],
        choices: list[Kind],
        gap_s: tuple[float, float],
        spare: int = 0,
    ) -> None:
        recorder, rng = self._recorder, self._rng(name)
        for kind in _deal(rng, choices):
            if recorder.over.wait(rng.uniform(*gap_s)):
                return
            own_rng = random.Random(rng.random())  # keeps later draws independent of the outcome
            leader = recorder.prober.leader()
            able = [node for node in nodes if node.can_fill or kind is not kinds.full_disk]
            if replaces := kind == self._changes.replace_member:
                able = able[1:]  # `publisher.toml` is not rewritten, and must name some member
            own_rng.shuffle(able)
            if own_rng.random() < 0.4:
                able.sort(key=lambda node: node.name != leader)
            node = next((node for node in able if not node.busy.locked()), able[0])
            role = "leader" if node.name == leader else node.role.replace("exchange", "follower")
            peers = [member for member in self._members if member is not node]
            forgets = kind is kinds.forget_a_commit
            spared = peers if forgets else [other for other in able if other is not node][:spare]
            with self._holding([node, *spared]):
                started = time.time_ns()
                outcome = kind(Blow(node, peers, own_rng, own_rng.uniform(0.1, 3.5), spared))
            what = kind.__name__.replace("_", " ")
            recorder.log.add(
                "fault", what=what, role=role, name=node.name, started=started, **outcome
            )
            lost_data = (
                forgets or replaces or (node.role == "exchange" and kind in kinds.LOSING_DATA)
            )
            if lost_data and not self._recovers(node):
                return

    @contextmanager
    def _holding(self, nodes: list[Node]) -> Iterator[None]:
        """Keeps other lanes off these nodes. Every lane takes them in the same order."""
        with ExitStack() as held:
            for node in sorted(nodes, key=self._nodes.index):
                held.enter_context(node.busy)
                self._note_crash(node)
            yield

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
            with self._holding(nodes):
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

    def _last_relay(self, relays: list[Node]) -> None:
        """Holds the members too: a long deadline binds only if the feed runs throughout."""
        rng = self._rng("last relay")
        while not self._recorder.over.wait(rng.uniform(60, 240)):
            node, *spared = rng.sample(relays, 3)
            with self._holding([*self._members, *relays]):
                started = time.time_ns()
                blow = Blow(node, self._members, rng, rng.uniform(0.1, 3.5), spared)
                outcome = self._departures.leave_one_relay(blow)
            self._recorder.log.add(
                "fault", what="leave one relay", role="relay", started=started, **outcome
            )

    def _clocks(self, clocks: Clocks) -> None:
        """Plays each at least once, if need be after the other lanes have ended."""
        recorder, rng = self._recorder, self._rng("clocks")
        choices = [clocks.fast_clock_and_slow_start, clocks.slow_clock_in_a_bare_majority]
        for played, kind in enumerate(_deal(rng, choices)):
            if recorder.over.wait(rng.uniform(30, 90)) and played >= len(choices):
                return
            own_rng = random.Random(rng.random())
            with self._holding(self._members):
                if (leader := self._settled_leader()) is None:
                    return
                started = time.time_ns()
                peers = [member for member in self._members if member is not leader]
                outcome = kind(Blow(leader, peers, own_rng, 0, peers))
            what = kind.__name__.replace("_", " ")
            recorder.log.add(
                "fault", what=what, role="leader", name=leader.name, started=started, **outcome
            )

    def _settled_leader(self) -> Node | None:
        """Waits until every member is whole and one leads. Otherwise the run has failed."""
        leaders: list[Node] = []

        def elected() -> bool:
            leaders.extend(m for m in self._members if m.name == self._recorder.prober.leader())
            return bool(leaders)

        whole = all(map(self._recovers, self._members))
        return leaders[0] if whole and self._recorder.wait_for(elected, "a leader") else None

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

    def _rotations(self) -> None:
        rng = self._rng("rotations")
        while not self._recorder.over.wait(rng.uniform(15, 90)):
            self._changes.rotate()

    def _told(self) -> int:
        path = self._liar.home / "orders.told"
        return int(path.read_text() or 0) if path.exists() else 0

    def _watch_for_crashes(self) -> None:
        while not self._recorder.over.wait(0.5):
            for node in self._nodes:
                if node.process.poll() is not None and node.busy.acquire(blocking=False):
                    self._note_crash(node)
                    node.busy.release()

    def _note_crash(self, node: Node) -> None:
        """Records and restarts a node that has exited with no fault upon it."""
        if (code := node.process.poll()) is not None:
            said = (node.home / "log").read_text(errors="replace")[-400:]
            self._recorder.log.add("stuck", what=f"{node.name} exited with {code}: {said}")
            node.start()
