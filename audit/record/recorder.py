"""Loads a cluster and records its clients. It needs only the cluster's three files."""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

from audit import processes
from audit.folder import EXCERPT, EventLog, Place, Settings, market_arguments
from audit.processes import Children
from audit.query import Query
from audit.record import cast, questions
from audit.record.amender import Amender
from audit.record.clients import Client, Desk, every_client
from audit.record.growth import Growth
from audit.record.plan import Plan
from audit.record.probes import Prober
from audit.record.publisher import Publisher
from audit.record.receipts import Receipt
from audit.record.watcher import Watcher
from audit.record.witness import witness

PUBLISHER_RATES = {"steady": 400, "trickle": 23}
LIBRARY_RATE = 100
PROGRESS_TIMEOUT_S = 120
"""How long a healed cluster may take over each step of catching up, on a busy machine."""
VERIFY_EVERY = 5
"""One in so many recordings goes through `verify`, whose output is as large as `watch`'s."""
OPEN_RECEIPTS = 4

Work = Callable[[], None]


class Recorder:
    def __init__(self, plan: Plan, children: Children) -> None:
        feed_file = plan.cluster / "feed.toml"
        self._feed = tomllib.loads(feed_file.read_text())
        # Retiring a key changes the cluster's file, which then refuses older recordings.
        self._first_feed = Path(shutil.copy(feed_file, plan.folder))
        self._plan = plan
        self._children = children
        self._prices = questions.sample_prices(plan.program, plan.seed, plan.rate)
        self._numbers = itertools.count()
        self._quiet = threading.Event()
        self._watchers: list[Watcher] = []
        self._recorded: list[str] = []
        self._publishers: list[Publisher] = []
        self.settings = Settings(
            plan.seed,
            plan.seconds,
            plan.rate,
            self._feed["genesis_ns"],
            self._feed["epoch_ns"],
            plan.liars,
            list(self._prices),
            plan.clock_error_ns,
        )
        self.settings.save(plan.folder)
        self.log = EventLog(plan.folder)
        self.prober = Prober(plan.program, plan.cluster / "operator.toml", self.log)
        self.over = threading.Event()
        """Set when the time for faults is up."""
        self.clients = every_client(plan.program, plan.python, plan.js, plan.tls_ca)
        self._desk = Desk(
            self.clients,
            feed_file,
            plan.cluster / "publisher.toml",
            plan.folder,
            self._feed["epoch_ns"],
            children,
            self.log,
            Growth(plan.folder),
            plan.sandboxed,
        )
        self.amender = Amender(self._desk, plan, self.wait_for)
        self._observers = [children.thread(lambda: self._desk.growth.run(self._quiet))]

    def run(
        self, faults: Sequence[Work] = (), then: Work | None = None, last: Work | None = None
    ) -> None:
        """Records for the planned time. Each of `faults` runs until `over`, and heals its own.

        `then` runs once the publishers have finished, and `last` when every client has left.
        """
        plan, children = self._plan, self._children
        self._observers.append(children.thread(lambda: self.prober.run(self._quiet)))
        for node in {*self._feed["upstreams"], *self._feed["relays"]} - {*plan.liars}:
            self.listen(node)
        if not self.wait_until_whole("the cluster to be ready"):
            raise processes.AuditError(f"the cluster is not ready: {self.prober.latest}")
        self.amender.admit()
        self._start_clients()
        market = self._start_market()
        argv = [sys.executable, "-m", "audit.record.excerpt", str(plan.folder), str(plan.program)]
        excerpt = children.start(argv, plan.folder / "excerpt.err", plan.folder / EXCERPT)
        self.log.add("begin")
        print(f"recording for {plan.seconds} s in {plan.folder}", flush=True)
        works: list[Work] = [self._visits, self._receipts, self._copper, self._client_faults]
        works += [self._single_trades, *(partial(self._amendments, lane) for lane in range(2))]
        works += [partial(self._restarts, one) for one in self._named(cast.RESTARTER)]
        lanes = [children.thread(work) for work in (*works, self._publisher_faults, *faults)]
        for _ in range(plan.seconds):
            time.sleep(1)
            children.raise_failures()
        self.over.set()
        for lane in lanes:
            lane.join()
        self.wait_until_whole("every node to recover")
        self.finish_publishers()
        self._await_market(market)
        if then:
            then()
        self._dismiss_subscribers()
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

    def now(self) -> int:
        """The present epoch."""
        return self.settings.epoch_at(time.time_ns())

    def wait_until_whole(self, what: str, address: str | None = None) -> bool:
        """Waits until `status` finds nothing amiss with that node, or with any."""
        since = time.time_ns()
        return self.wait_for(lambda: self.prober.whole(since, address), what)

    def wait_until_fresh(self, watchers: list[Watcher], epoch: int | None = None) -> None:
        """Waits until each has a fresh result of that epoch, or the present one, or a later."""
        due = self.now() if epoch is None else epoch
        for watcher in watchers:
            watcher.skip_output()
        if not self.wait_for(
            lambda: all(one.has_reached(due) for one in watchers), "fresh results"
        ):
            late = [watcher.name for watcher in watchers if not watcher.has_reached(due)]
            self.log.add("stuck", what=f"no fresh result since epoch {due}: {late}")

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

    def visitor(
        self, rng: random.Random, first_relay: str | None = None, client: Client | None = None
    ) -> Watcher:
        """Starts a short-lived subscriber, which the caller stops."""
        queries = questions.draw_some(rng, self._prices, brief=True)
        relays = sorted(self._shuffled_relays(rng), key=lambda relay: relay != first_relay)
        if relays[0] in self._plan.liars:
            queries.append(questions.BAIT)
        first = max(0, self.now() - rng.randrange(200)) if rng.random() < 0.3 else None
        client = client or rng.choice([one for one in self._roaming() if not one.library])
        return self.guest(queries, relays, first, client)

    def guest(
        self,
        queries: list[Query],
        relays: list[str],
        first: int | None = None,
        client: Client | None = None,
    ) -> Watcher:
        """Starts a subscriber of those relays, or with none of the list. The caller stops it."""
        name = f"visitor-{next(self._numbers)}"
        self._recorded.append(name)
        return Watcher(
            self._desk, name, queries, relays, first_epoch=first, recording=True, client=client
        )

    def publisher(
        self, name: str, rate: int, seconds: int, kind: str = "command", in_disaster: bool = False
    ) -> Publisher:
        rng, client = self._plan.rng(name), self.clients[kind]
        self._publishers.append(
            Publisher(self._desk, name, rng, rate, seconds, client, in_disaster)
        )
        return self._publishers[-1]

    def finish_publishers(self, after_disaster: bool = False) -> None:
        """Those that had finished are run again too."""
        for publisher in self._publishers:
            publisher.in_disaster |= after_disaster
            publisher.finish(PROGRESS_TIMEOUT_S)

    @contextmanager
    def without_captives(self) -> Iterator[None]:
        """They return once the liar serves again. It reads its orders only while epochs come."""
        for captive in self._named(cast.CAPTIVE):
            captive.stop()
        yield
        scout = self.clients["command"].command("query", self._desk.feed, self._plan.liars)
        scout += ["--timeout", "2", questions.SMALL_BAIT.text(self.settings.epoch_ns)]
        self.wait_for(
            lambda: subprocess.run(scout, capture_output=True, check=False).returncode == 0,
            "the liar to serve again",
        )
        for captive in self._named(cast.CAPTIVE):
            captive.start()

    def _roaming(self) -> list[Client]:
        """The clients that can have any query."""
        return [client for client in self.clients.values() if client.name != "command-udp"]

    def _shuffled_relays(self, rng: random.Random) -> list[str]:
        return rng.sample(self._feed["relays"], len(self._feed["relays"]))

    def _named(self, prefix: str) -> list[Watcher]:
        return [watcher for watcher in self._watchers if watcher.name.startswith(prefix)]

    def _start_clients(self) -> None:
        plan = self._plan
        self._watchers = cast.founders(self._desk, plan, self._prices)
        for name, rate in PUBLISHER_RATES.items():
            self.publisher(name, rate, plan.seconds)
        self._watchers += cast.others(self._desk, plan, self._prices, self._feed["relays"])
        if plan.python:
            self.publisher("python", LIBRARY_RATE, plan.seconds, "python")

    def _start_market(self) -> processes.Process:
        plan = self._plan
        argv = [str(plan.program), *market_arguments(plan.seed, plan.rate, plan.seconds)]
        return self._children.start(
            [*argv, "--to", self._desk.publisher], plan.folder / "market.err"
        )

    def _await_market(self, market: processes.Process) -> None:
        # The generator need not make up for outages, which can have lasted the whole run.
        if (code := processes.wait(market, PROGRESS_TIMEOUT_S + self._plan.seconds)) != 0:
            self.log.add("stuck", what=f"the generator did not finish: exit code {code}")

    def _visits(self) -> None:
        rng = self._plan.rng("visits")
        present: list[Watcher] = []
        while not self.over.wait(rng.uniform(0.5, 3)):
            present.append(self.visitor(rng))
            if len(present) > max(2, self._plan.subscribers // 4):
                present.pop(0).stop()
        for watcher in present:
            watcher.stop()

    def _copper(self) -> None:
        """Has each kind of client join with five minutes of trades, and follow them a while."""
        rng = self._plan.rng("copper")
        kinds = [
            self.clients[kind]
            for kind in ("js", "asyncio", "command", "python")
            if kind in self.clients
        ]
        for number, client in enumerate(itertools.cycle(kinds)):
            if self.over.wait(rng.uniform(0.1, 0.2) * self._plan.seconds):
                return
            # A pipe is not timed, and an adapter takes seconds to print so many trades.
            watcher = Watcher(
                self._desk, f"copper-{number}", [questions.COPPER], place=Place.PIPE, client=client
            )
            self.wait_until_fresh([watcher])
            self.over.wait(5)
            watcher.stop()

    def _receipts(self) -> None:
        rng, timeout_s = self._plan.rng("receipts"), PROGRESS_TIMEOUT_S
        unsettled: list[Receipt] = []
        while not self.over.wait(rng.uniform(1, 3)) or unsettled:
            for receipt in list(unsettled):
                if self.over.is_set() or len(unsettled) >= OPEN_RECEIPTS or not receipt.waiting():
                    receipt.settle(rng.choice(self._roaming()), self._first_feed, rng, timeout_s)
                    unsettled.remove(receipt)
            if not self.over.is_set():
                query, client = (
                    questions.with_newer_clauses(rng, questions.draw(rng, self._prices, False)),
                    rng.choice(self._roaming()),
                )
                ago = rng.choice(
                    [-20, 0, rng.randrange(questions.LONGEST_WINDOW + 1 - query.window)]
                )
                name, epoch = f"receipt-{next(self._numbers)}", max(0, self.now() - ago)
                if query.amended and ago > 0:
                    query = replace(query, as_of=self.now())
                relays = self._shuffled_relays(rng)
                parts = rng.choice([1, 2, 7]) if query.window <= 100 else 1
                unsettled.append(
                    Receipt(self._desk, self.settings, name, query, epoch, client, relays, parts)
                )

    def _single_trades(self) -> None:
        """Each has a publisher of its own, whose start tells when it was sent at the earliest."""
        rng = self._plan.rng("single trades")
        while not self.over.wait(rng.uniform(1, 4)):
            name = f"single-{next(self._numbers)}"
            Publisher(self._desk, name, rng, 1, 1, self.clients["command"]).wait(PROGRESS_TIMEOUT_S)
            self._desk.growth.drop(self._plan.folder / f"{name}.acks")

    def _amendments(self, lane: int) -> None:
        rng = self._plan.rng(f"amendments {lane}")
        while not self.over.wait(rng.uniform(0, 6)):
            self.amender.amend("steady", rng, spoilt=rng.random() < 0.15)
            if rng.random() < 0.3:
                self.amender.repeat(rng)

    def _publisher_faults(self) -> None:
        rng = self._plan.rng("publisher faults")
        while not self.over.wait(rng.uniform(1, 7)):
            how, publisher = (
                rng.choice([signal.SIGKILL, signal.SIGTERM]),
                rng.choice(self._publishers),
            )
            self.log.add("client fault", what=f"{how.name} a publisher", name=publisher.name)
            publisher.stop(how)
            publisher.resume()

    def _client_faults(self) -> None:
        rng = self._plan.rng("client faults")
        residents = self._named(cast.RESIDENT)
        while not self.over.wait(rng.uniform(1, 3)):
            how, lasts_s = rng.choice([signal.SIGKILL, signal.SIGTERM]), rng.uniform(0, 4)
            watcher = rng.choice(residents)
            if watcher.place is not Place.NONE:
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
        rng = self._plan.rng(watcher.name)
        while not self.over.is_set():
            deadline = time.monotonic() + rng.uniform(0, 3)
            in_burst, delay_s = rng.random() < 0.5, rng.uniform(0, 0.01)
            while time.monotonic() < deadline and not (in_burst and watcher.has_printed()):
                time.sleep(0.002)
            time.sleep(delay_s)
            # A kill may repeat a command's whole batch, which the record does not show.
            is_asked = rng.random() < 0.2 or watcher.runs_command
            how = signal.SIGTERM if is_asked else signal.SIGKILL
            loses = rng.random() < 0.4 and how == signal.SIGKILL and watcher.place is not Place.PIPE
            self.log.add("client fault", what=f"{how.name} a subscriber", name=watcher.name)
            watcher.stop(how, losing=random.Random(rng.random()) if loses else None)
            time.sleep(rng.uniform(0, 2))
            watcher.start()
        watcher.stop()
        watcher.start(every_query=True)

    def _verify_recordings(self) -> None:
        folder = self._plan.folder
        argv = [str(self._plan.program), "verify", "--json", "--feed", str(self._first_feed)]
        for name in self._recorded[::VERIFY_EVERY]:
            files = folder / f"{name}.err", folder / f"{name}.proven"
            process = self._children.start([*argv, folder / f"{name}.rec"], *files)
            self.log.add("verify", name=name, exit_code=processes.wait(process, PROGRESS_TIMEOUT_S))

    def _dismiss_subscribers(self) -> None:
        last = self.settings.epoch_at(time.time_ns() + self._plan.clock_error_ns) + 1
        self.log.add("last epoch", epoch=last)
        self.wait_until_fresh(self._watchers, last)
        for watcher in self._watchers:
            watcher.stop(final=True)
