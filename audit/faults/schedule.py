"""Seeded faults in lanes that run side by side, within what the manual says is tolerated.

One lane may lose a member's data and one a witness's, and each waits until that node is whole
again. Only one clock is wrong at a time. Everything else may overlap, even if that halts the feed
for a while.
"""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from itertools import chain
from typing import TypeVar

from audit import processes
from audit.faults import kinds, slow
from audit.faults.changes import Changes
from audit.faults.clocks import Clocks
from audit.faults.cluster import FED, ONE_THREAD, SMALL_RELAY, Node
from audit.faults.departures import Departures
from audit.faults.disasters import Disasters
from audit.faults.kinds import Blow, Kind
from audit.faults.punctual import Punctual
from audit.faults.scenes import Scenes
from audit.faults.scrub import scrub
from audit.record.plan import Plan
from audit.record.recorder import Recorder

FORGERIES = ["drop", "forge", "alter", "swap", "garbage"]
TRICKS = "replay skip lag stall any full heads late slip refuse hold-nonces old-list".split()  # noqa: SIM905
TRICKS += ["feign-late", "fitful", "queue"]
LIE_S = 3.5
T = TypeVar("T")


def _deal(rng: random.Random, cards: Sequence[T]) -> Iterator[T]:
    """Every card once, in random order, and then again."""
    while True:
        yield from rng.sample(cards, len(cards))


class Schedule:
    def __init__(self, plan: Plan, nodes: list[Node], recorder: Recorder) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        *self._relays, self._liar = [node for node in nodes if node.role == "relay"]
        self._nodes = nodes
        self._changes = Changes(plan, recorder)
        self._scenes = Scenes(plan, nodes, recorder, self._changes)
        self._departures = Departures(nodes, recorder, self._changes)
        self._recorder = recorder
        self._sandboxed = plan.sandboxed
        self._feeders = [node for node in nodes if node.role == "feeder"]
        self._witnesses = [node for node in nodes if node.role == "witness"]
        self._rng = plan.rng

    def lanes(self) -> list[Callable[[], None]]:
        mild = (
            kinds.HARMLESS
            + [kinds.partition, kinds.partition, kinds.lose_packets] * self._sandboxed
        )
        mild += [kinds.slowed(slowness) for slowness in slow.EVERY_WAY] * self._sandboxed
        severe = mild + kinds.LOSING_DATA + [kinds.full_disk, kinds.failed_fsync] * self._sandboxed
        special = [kinds.step_clock, kinds.forget_a_commit] * self._sandboxed
        special += [self._changes.replace_member, self._changes.revoke_publisher]
        go = self._departures
        departures: list[Kind] = [go.unlist, go.drain, go.fall_silent, go.return_to_the_preferred]
        departures += [go.fall_behind] * self._sandboxed
        of_relays = [*severe, kinds.rot]
        scenes: list[Kind] = [self._scenes.behind_a_key, self._scenes.spoil_datagrams]
        roomy = [node for node in self._relays if node.name != SMALL_RELAY]
        simple = [node for node in self._relays if node.name in ONE_THREAD]
        of_the_network: list[Callable[[], None]] = [
            lambda: self._lane("scenes", roomy, scenes, (2, 12)),
            lambda: self._lane("full links", simple, [self._scenes.full_link], (10, 60)),
            lambda: self._last_relay(roomy),
            lambda: self._punctual(roomy),
        ]
        return [
            *of_the_network * self._sandboxed,
            *[lambda: self._clocks(Clocks(roomy, self._recorder))] * self._sandboxed,
            lambda: self._lane("exchange", self._members, severe + special, (0.5, 3)),
            lambda: self._lane("exchange again", self._members, mild, (8, 25)),
            lambda: self._lane("relays", self._relays, of_relays, (0.5, 3)),
            lambda: self._lane("relays again", self._relays, of_relays, (0.5, 3)),
            lambda: self._lane("feeders", self._feeders, of_relays, (3, 10)),
            lambda: self._lane("witnesses", self._witnesses, of_relays, (1, 5)),
            lambda: self._lane("departures", roomy, departures, (5, 25), spare=1),
            lambda: self._lane("starved", roomy, [self._scenes.starve], (10, 60)),
            self._blackouts,
            self._lies,
            self._rotations,
            self._backups,
            self._watch_for_crashes,
        ]

    def then(self) -> None:
        """The faults that end every publisher's stream."""
        if self._sandboxed:
            Disasters(self._nodes, self._recorder, self._changes, self._rng("disasters")).play()

    def last(self) -> None:
        """The fault that needs a cluster with no client."""
        for node in self._nodes:
            self._note_crash(node)
        scrub(self._nodes, self._rng("scrub"), self._recorder.log)
        for node in self._nodes:
            self._note_crash(node)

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
            able = list(nodes)
            if replaces := kind == self._changes.replace_member:
                able = able[1:]  # `publisher.toml` is not rewritten, and must name some member
            own_rng.shuffle(able)
            if own_rng.random() < 0.4:
                able.sort(key=lambda node: node.name != leader)
            node = next((node for node in able if not node.busy.locked()), able[0])
            role = "leader" if node.name == leader else node.role.replace("exchange", "follower")
            peers = [member for member in self._members if member is not node]
            peers += self._feeders * (node.name in FED)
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
                forgets
                or replaces
                or (node.role in ("exchange", "witness") and kind in kinds.LOSING_DATA)
            )
            if lost_data and not self._recovers(node):
                return

    @contextmanager
    def _holding(self, nodes: list[Node]) -> Iterator[None]:
        """Keeps other lanes off these nodes. Every lane takes them in the same order.

        Members come last, so that they do not stand idle while a relay's long fault ends.
        """
        with ExitStack() as held:
            for node in sorted(nodes, key=self._nodes.index, reverse=True):
                held.enter_context(node.busy)
                self._note_crash(node)
            yield

    def _recovers(self, node: Node) -> bool:
        return self._recorder.wait_until_whole(f"{node.name} to recover", node.feed_address)

    def _blackouts(self) -> None:
        """Kills every member of the exchange at once, or every honest relay, or every witness."""
        rng = self._rng("blackouts")
        for nodes in _deal(rng, [self._members, self._relays, self._witnesses]):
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
            with self._holding([*self._members, *self._witnesses, *self._feeders, *relays]):
                started = time.time_ns()
                blow = Blow(node, self._members, rng, rng.uniform(0.1, 3.5), spared)
                outcome = self._departures.leave_one_relay(blow)
            self._recorder.log.add(
                "fault", what="leave one relay", role="relay", started=started, **outcome
            )

    def _punctual(self, relays: list[Node]) -> None:
        recorder, rng = self._recorder, self._rng("punctual")
        scenes = Punctual(recorder, self._feeders, self._witnesses)
        of_members = [
            scenes.beside(way) for way in (slow.slow_disk, slow.slow_processor, slow.narrow_link)
        ]
        others: list[Kind] = [scenes.cut_off_every_subscriber, scenes.halt_the_exchange]
        others += [scenes.far_relay, scenes.narrow_relay, scenes.empty_relay]
        others += [scenes.lose_the_leader, scenes.lose_a_relay, scenes.far_relay_without_udp]
        others += [scenes.lose_a_witness, scenes.slow_witness]
        for kind in _deal(rng, [*of_members, *others, scenes.feeders_fail_in_turn]):
            if recorder.over.wait(rng.uniform(10, 30)):
                return
            own_rng = random.Random(rng.random())
            fed = kind == scenes.feeders_fail_in_turn
            used = [relay for relay in relays if (relay.name in FED) == fed]
            with self._holding([*self._members, *self._witnesses, *used, *self._feeders * fed]):
                if (leader := self._settled_leader()) is None or not all(
                    map(self._recovers, [*used, *self._witnesses])
                ):
                    return
                node = own_rng.choice([leader, *self._members] if kind in of_members else used)
                node = leader if kind == scenes.lose_the_leader else node
                started = time.time_ns()
                outcome = kind(Blow(node, self._members, own_rng, own_rng.uniform(0.1, 3.5), used))
            role = "leader" if node is leader else node.role.replace("exchange", "follower")
            what = kind.__name__.replace("_", " ")
            recorder.log.add(
                "fault", what=what, role=role, name=node.name, started=started, **outcome
            )

    def _clocks(self, clocks: Clocks) -> None:
        """Plays each at least once, if need be after the other lanes have ended."""
        recorder, rng = self._recorder, self._rng("clocks")
        choices = [clocks.fast_clock_and_slow_start, clocks.slow_clock_in_a_bare_majority]
        for played, kind in enumerate(_deal(rng, choices)):
            if recorder.over.wait(rng.uniform(30, 90)) and played >= len(choices):
                return
            own_rng = random.Random(rng.random())
            with self._holding([*self._members, *self._witnesses]):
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
        for mode in chain.from_iterable(
            zip(_deal(rng, FORGERIES), _deal(rng, TRICKS), strict=True)
        ):
            if recorder.over.wait(rng.uniform(0.2, 1)):
                return
            started, told = time.time_ns(), self._told()
            # A query rightly ends if its only relay says that its history is gone.
            with recorder.without_captives() if mode == "refuse" else nullcontext():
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

    def _backups(self) -> None:
        rng = self._rng("backups")
        while not self._recorder.over.wait(rng.uniform(15, 60)):
            self._changes.back_up()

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
