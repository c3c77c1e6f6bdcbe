"""Loads a cluster and records its clients. It needs only the cluster's three files."""

import itertools
import random
import shutil
import signal
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from audit import processes
from audit.folder import CENSUS, EXCERPT, EventLog, Place, Settings, market_arguments
from audit.processes import Children
from audit.query import Query
from audit.record import awkward, questions
from audit.record.clients import Client, Desk, Publisher, libraries
from audit.record.growth import Growth
from audit.record.probes import Prober
from audit.record.watcher import Watcher
from audit.record.witness import witness

PUBLISHER_RATES = {"steady": 400, "trickle": 23}
PROGRESS_TIMEOUT_S = 120
"""How long a healed cluster may take over each step of catching up, on a busy machine."""
VERIFY_EVERY = 5
"""One in so many recordings goes through `verify`, whose output is as large as `watch`'s."""


@dataclass(frozen=True)
class Plan:
    program: Path
    cluster: Path
    """Holds `feed.toml`, `publisher.toml` and `operator.toml`."""
    folder: Path
    seed: int
    seconds: int
    rate: int
    subscribers: int
    liars: list[str]
    clock_error_ns: int
    false_clocks: bool
    tls_ca: Path | None
    python: Path | None
    js: Path | None


def _relay_flags(relays: list[str]) -> list[str]:
    return [word for relay in relays for word in ("--relay", relay)]


class Recorder:
    def __init__(self, plan: Plan, children: Children) -> None:
        feed_file = plan.cluster / "feed.toml"
        self._feed = tomllib.loads(feed_file.read_text())
        # Retiring a key changes the cluster's file, which then refuses older recordings.
        self._first_feed = shutil.copy(feed_file, plan.folder)
        self._plan = plan
        self._children = children
        self._prices = questions.sample_prices(plan.program, plan.seed, plan.rate)
        self._numbers = itertools.count()
        self._quiet = threading.Event()
        self._watchers: list[Watcher] = []
        self._guests: list[str] = []
        self._publishers: list[Publisher] = []
        self._observers: list[threading.Thread] = []
        self.settings = Settings(
            plan.seed,
            plan.seconds,
            plan.rate,
            self._feed["genesis_ns"],
            self._feed["epoch_ns"],
            plan.liars,
            list(PUBLISHER_RATES),
            list(self._prices),
            plan.clock_error_ns,
        )
        self.settings.save(plan.folder)
        self.log = EventLog(plan.folder)
        self.prober = Prober(plan.program, plan.cluster / "operator.toml", self.log)
        self.over = threading.Event()
        """Set when the time for faults is up."""
        self._desk = Desk(
            plan.program,
            feed_file,
            plan.cluster / "publisher.toml",
            plan.folder,
            self._feed["epoch_ns"],
            children,
            self.log,
            Growth(plan.folder),
        )

    def run(
        self, faults: Sequence[Callable[[], None]] = (), last: Callable[[], None] | None = None
    ) -> None:
        """Records for the planned time. Each of `faults` runs until `over`, and heals its own.

        `last` runs when every client has left.
        """
        plan, children = self._plan, self._children
        self._observers += [
            children.thread(lambda: self._desk.growth.run(self._quiet)),
            children.thread(lambda: self.prober.run(self._quiet)),
        ]
        for node in {*self._feed["upstreams"], *self._feed["relays"]} - {*plan.liars}:
            self.listen(node)
        if not self.wait_for(lambda: self.prober.whole(0), "the cluster to be ready"):
            raise processes.AuditError(f"the cluster is not ready: {self.prober.latest}")
        self._start_subscribers()
        self._start_publishers()
        argv = [str(plan.program), *market_arguments(plan.seed, plan.rate, plan.seconds)]
        market = children.start([*argv, "--to", self._desk.publisher], plan.folder / "market.err")
        argv = [sys.executable, "-m", "audit.record.excerpt", str(plan.program), str(plan.folder)]
        excerpt = children.start(argv, plan.folder / "excerpt.err", plan.folder / EXCERPT)
        self.log.add("begin")
        print(f"recording for {plan.seconds} s in {plan.folder}", flush=True)
        restarts = [partial(self._restarts, one) for one in self._named("restarter")]
        works: list[Callable[[], None]] = [self._visits, self._client_faults, *restarts, *faults]
        lanes = [children.thread(work) for work in works]
        for _ in range(plan.seconds):
            time.sleep(1)
            children.raise_failures()
        self.over.set()
        for lane in lanes:
            lane.join()
        self._require_progress(market)
        self._verify_recordings()
        if last:
            last()
        self._quiet.set()
        for observer in self._observers:
            observer.join()
        children.raise_failures()
        if excerpt.wait():
            raise processes.AuditError(
                f"the market was not repeated: see {plan.folder}/excerpt.err"
            )
        self.log.add("end")

    def listen(self, node: str) -> None:
        """Writes down the heads that come from that feed address."""
        work = partial(witness, node, bytes.fromhex(self._feed["id"]), self.log, self._quiet)
        self._observers.append(self._children.thread(work))

    def wait_until_fresh(self, watchers: list[Watcher], epoch: int | None = None) -> None:
        """Waits until each has a fresh result of that epoch, or the present one, or a later."""
        due = self.settings.epoch_at(time.time_ns()) if epoch is None else epoch
        for watcher in watchers:
            watcher.skip_output()
        self.wait_for(
            lambda: all(watcher.has_reached(due) for watcher in watchers),
            f"{len(watchers)} subscribers, from {watchers[0].name} on, to be fresh",
        )

    def wait_for(self, done: Callable[[], bool], what: str) -> bool:
        """Waits for something that the cluster owes, and records it if it never comes."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while not done():
            self._children.raise_failures()
            if time.monotonic() > deadline:
                self.log.add("stuck", what=f"waited {PROGRESS_TIMEOUT_S} s for {what}")
                return False
            time.sleep(0.1)
        return True

    def visitor(self, rng: random.Random, first_relay: str | None = None) -> Watcher:
        """Starts a short-lived subscriber, which the caller stops."""
        queries = self._draw(rng, brief=True)
        relays = rng.sample(self._feed["relays"], len(self._feed["relays"]))
        if first_relay:
            relays.sort(key=lambda relay: relay != first_relay)
        if relays[0] in self._plan.liars:
            queries.append(questions.BAIT)
        now = self.settings.epoch_at(time.time_ns())
        first = max(0, now - rng.randrange(200)) if rng.random() < 0.3 else None
        return self.guest(queries, relays, first)

    def guest(self, queries: list[Query], relays: list[str], first: int | None = None) -> Watcher:
        """Starts a subscriber of those relays, or with none of the list. The caller stops it."""
        flags = _relay_flags(relays)
        name = f"visitor-{next(self._numbers)}"
        self._guests.append(name)
        return Watcher(self._desk, name, queries, flags, first_epoch=first, recording=True)

    def _named(self, prefix: str) -> list[Watcher]:
        return [watcher for watcher in self._watchers if watcher.name.startswith(prefix)]

    def _draw(self, rng: random.Random, brief: bool) -> list[Query]:
        return [questions.draw(rng, self._prices, brief) for _ in range(rng.randint(1, 4))]

    def _rng(self, purpose: str) -> random.Random:
        return random.Random(f"{self._plan.seed} {purpose}")

    def _start_subscribers(self) -> None:
        desk, plan, rng = self._desk, self._plan, self._rng("subscribers")
        self._watchers = [Watcher(desk, CENSUS, questions.CENSUS_QUERIES, first_epoch=0)]
        self._watchers += [Watcher(desk, f"market-{n}", questions.MARKET_QUERIES) for n in (0, 1)]
        for number, liar in enumerate(plan.liars):  # has nowhere else to go
            queries = [questions.BAIT, *self._draw(rng, brief=False)]
            self._watchers.append(Watcher(desk, f"captive-{number}", queries, ["--relay", liar]))
        for number in range(plan.subscribers):
            offset = rng.choice([0, 0, -3600, -5, 300]) if plan.false_clocks else 0
            watcher = Watcher(
                desk,
                f"resident-{number}",
                self._draw(rng, brief=False),
                ["--no-datagrams"] * (number % 2),
                place=Place.NONE if number % 3 else Place.NEW_FILE,
                clock_offset_s=offset,
            )
            self._watchers.append(watcher)
        self._watchers += [
            Watcher(desk, f"restarter-{place.name.lower()}", questions.RESTART_QUERIES, place=place)
            for place in Place
            if place is not Place.NONE
        ]
        others = libraries(plan.python, plan.js, plan.tls_ca)
        for client in others:
            self._start_library(client, rng)
        for client in [desk.watch, *others] if plan.tls_ca else []:
            relays = rng.sample(self._feed["relays"], len(self._feed["relays"]))
            flags = ["--tls-ca", str(plan.tls_ca), *_relay_flags([f"tls://{r}" for r in relays])]
            self._start_client("resident", client._replace(name=f"{client.name}-tls"), rng, flags)

    def _start_library(self, client: Client, rng: random.Random) -> None:
        self._start_client("resident", client, rng, [])
        self._start_client("restarter", client, rng, [], Place.PIPE)
        if liars := self._plan.liars:
            self._start_client("captive", client, rng, _relay_flags(liars))

    def _start_client(
        self,
        role: str,
        client: Client,
        rng: random.Random,
        flags: list[str],
        place: Place = Place.NONE,
    ) -> None:
        name, queries = f"{role}-{client.name}", list(questions.RESTART_QUERIES)
        if place is Place.NONE:
            queries += self._draw(rng, brief=False)
        self._watchers.append(Watcher(self._desk, name, queries, flags, place=place, client=client))

    def _start_publishers(self) -> None:
        for name, rate in PUBLISHER_RATES.items():
            path = self._plan.folder / f"{name}.csv"
            awkward.write_trades(path, self._rng(name), rate, self._plan.seconds)
            self._publishers.append(Publisher(self._desk, name, rate))

    def _visits(self) -> None:
        rng = self._rng("visits")
        present: list[Watcher] = []
        while not self.over.wait(rng.uniform(0.5, 3)):
            present.append(self.visitor(rng))
            if len(present) > max(2, self._plan.subscribers // 4):
                present.pop(0).stop()
        for watcher in present:
            watcher.stop()

    def _client_faults(self) -> None:
        rng = self._rng("client faults")
        residents = self._named("resident")
        while not self.over.wait(rng.uniform(1, 3)):
            how, lasts_s = rng.choice([signal.SIGKILL, signal.SIGTERM]), rng.uniform(0, 4)
            watcher, publisher = rng.choice(residents), rng.choice(self._publishers)
            if rng.random() < 0.25:
                self.log.add("client fault", what=f"{how.name} a publisher", name=publisher.name)
                publisher.stop(how)
                publisher.resume()
            elif watcher.place is not Place.NONE:
                self.log.add("client fault", what=f"{how.name} a subscriber", name=watcher.name)
                watcher.stop(how)
                time.sleep(lasts_s)
                watcher.start()
            else:
                self.log.add("client fault", what="pause a subscriber", name=watcher.name)
                with watcher.paused():
                    time.sleep(lasts_s)

    def _restarts(self, watcher: Watcher) -> None:
        """Stops one subscriber again and again, often amid the burst with which it catches up."""
        rng = self._rng(watcher.name)
        while not self.over.is_set():
            deadline = time.monotonic() + rng.uniform(0, 3)
            in_burst, delay_s = rng.random() < 0.5, rng.uniform(0, 0.01)
            while time.monotonic() < deadline and not (in_burst and watcher.has_printed()):
                time.sleep(0.002)
            time.sleep(delay_s)
            how = signal.SIGTERM if rng.random() < 0.2 else signal.SIGKILL
            loses = rng.random() < 0.4 and how == signal.SIGKILL and watcher.place is not Place.PIPE
            self.log.add("client fault", what=f"{how.name} a subscriber", name=watcher.name)
            watcher.stop(how, losing=random.Random(rng.random()) if loses else None)
            time.sleep(rng.uniform(0, 2))
            watcher.start()

    def _verify_recordings(self) -> None:
        folder = self._plan.folder
        argv = [str(self._plan.program), "verify", "--json", "--feed", str(self._first_feed)]
        for name in self._guests[::VERIFY_EVERY]:
            files = folder / f"{name}.err", folder / f"{name}.proven"
            process = self._children.start([*argv, folder / f"{name}.rec"], *files)
            self.log.add("verify", name=name, exit_code=processes.wait(process, PROGRESS_TIMEOUT_S))

    def _require_progress(self, market: processes.Process) -> None:
        healed = time.time_ns()
        self.wait_for(lambda: self.prober.whole(healed), "every node to recover")
        for publisher in self._publishers:
            publisher.finish(PROGRESS_TIMEOUT_S)
        # The generator need not make up for outages, which can have lasted the whole run.
        if (code := processes.wait(market, PROGRESS_TIMEOUT_S + self._plan.seconds)) != 0:
            self.log.add("stuck", what=f"the generator did not finish: exit code {code}")
        last = self.settings.epoch_at(time.time_ns() + self._plan.clock_error_ns) + 1
        self.log.add("last epoch", epoch=last)
        self.wait_until_fresh(self._watchers, last)
        for watcher in self._watchers:
            watcher.stop(final=True)
