"""Most members lose what they have signed lately, and only the relays or a backup still hold it.

A recovery revokes the publishers, and the generator cannot resume. So these come after the market,
each with a publisher of its own. Subscribers run through them all.
"""

import math
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from audit.faults import disks, fronts, sandbox
from audit.faults.changes import Changes
from audit.faults.cluster import RELAYS, Node
from audit.record.recorder import Recorder

RATE, SECONDS = 1000, 30
HAND_OUT_S = 2
"""For the relays to get the last epoch. What none of them holds, nothing can bring back."""
LATE_S = 6
"""Twice as long as an ordinary start waits for a relay."""
KEPT_S = 12
"""What the relay behind the fronts keeps: more than is signed after its backup."""


class Disasters:
    def __init__(
        self, nodes: list[Node], recorder: Recorder, changes: Changes, rng: random.Random
    ) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        self._relays = [node for node in nodes if node.role != "exchange"]
        self._recorder = recorder
        self._changes = changes
        self._rng = rng
        self._spare_witnesses = [node for node in nodes if node.role in ("witness", "feeder")][1:]
        self._amending = random.Random(repr(rng.getstate()))

    def play(self) -> None:
        plays: list[Callable[[], None]] = [self._restore_beside_a_survivor, self._restore_by_fronts]
        plays += [self._return_to_old_disks, self._restore_what_no_relay_has]
        for play in self._rng.sample(plays, len(plays)):
            play()
        self._recorder.publisher("afterwards", RATE, 1).wait(SECONDS)

    def _restore_beside_a_survivor(self) -> None:
        """It and one relay are stale, and the other relays are late.

        The key is lost too, and the operator changes it again at any moment.
        """
        recorder, rng = self._recorder, self._rng
        members = rng.sample(self._members, len(self._members))
        survivors, lost = members[: len(members) // 2], members[len(members) // 2 :]
        stale = rng.choice([relay for relay in self._relays[:-1] if relay.role == "relay"])
        late = [relay for relay in self._relays if relay is not stale]
        with self._disaster("restore beside a survivor") as strike:
            recorder.wait_for(self._changes.back_up, "a backup")
            _signal([*survivors, stale], signal.SIGSTOP)
            recorder.wait_for(self._changes.rotate, "a new key")
            strike(lost)
            _signal(late, signal.SIGSTOP)
            _signal([*survivors, stale], signal.SIGCONT)
            self._restore(lost)
            moment_s = rng.uniform(0, 2 * LATE_S)

            def rotate() -> None:
                time.sleep(moment_s)
                recorder.wait_for(self._changes.rotate, "a new key after the restore")

            rotation = stale.children.thread(rotate)
            recovery = stale.children.thread(self._changes.recover)
            time.sleep(LATE_S)
            _signal(late, signal.SIGCONT)
            recovery.join()
            rotation.join()

    def _restore_by_fronts(self) -> None:
        """One relay alone has the last trades, and the outage is longer than it keeps them.

        It is listed behind web servers, and behind as many forgers.
        """
        recorder, hosts = self._recorder, [relay.host for relay in self._relays]
        self._let_listed_relays_confirm()
        with (
            self._private_relay() as relay,
            self._fronts([fronts.web_server, fronts.forger], relay) as addresses,
            self._disaster("restore through a web server") as strike,
        ):
            self._changes.list_relays("add", addresses)
            recorder.wait_for(self._changes.back_up, "a backup")
            for member in self._members:
                sandbox.cut(f"relays{member.host.group}", member.host, hosts, "both")
            strike(self._members)
            for member in self._members:
                sandbox.mend(f"relays{member.host.group}")
            time.sleep(KEPT_S)
            self._restore(self._members)
            self._changes.recover()
            since = time.time_ns()
            recorder.wait_for(lambda: recorder.prober.members_work(since), "the members to work")
            self._changes.list_relays("remove", addresses)

    def _let_listed_relays_confirm(self) -> None:
        """With two witnesses, nothing is acknowledged that both lack."""
        while self._spare_witnesses:
            self._changes.list_relays("remove", [self._spare_witnesses.pop().feed_address])

    @contextmanager
    def _fronts(self, kinds: list[fronts.Serve], relay: str) -> Iterator[list[str]]:
        """Yields enough addresses to make half of the list, which an acknowledgement waits for."""
        each = math.ceil(RELAYS / len(kinds))
        with ExitStack() as stack:
            yield [stack.enter_context(fronts.front(kind, relay)) for kind in kinds * each]

    @contextmanager
    def _private_relay(self) -> Iterator[str]:
        """Yields the address of a relay that no subscriber knows."""
        model = self._relays[0]
        address, home = model.new_address(), model.disk / "private"
        argv = [model.argv[0], "relay", "--feed", model.argv[model.argv.index("--feed") + 1]]
        argv += ["--dir", str(home), "--listen", address, "--keep-trades", f"{KEPT_S}s"]
        process = model.children.start([*argv, "--threads", "1"], model.home / "private.log")
        yield address
        process.kill()
        process.wait()
        disks.wipe(home)

    def _restore_what_no_relay_has(self) -> None:
        """A backup holds every trade that was acknowledged before it, even just before.

        The one relay that has stored the last of them is destroyed.
        The epochs after it have no trades, and only the members had them. A new key signs them.
        """
        recorder, started, what = self._recorder, time.time_ns(), "restore what no relay has"
        self._let_listed_relays_confirm()
        with self._private_relay() as relay, self._fronts([fronts.web_server], relay) as addresses:
            self._changes.list_relays("add", addresses)
            recorder.wait_for(self._changes.back_up, "a backup")  # so that the next is quick
            for member in self._members:
                sandbox.cut(
                    f"cut{member.host.group}", member.host, [it.host for it in self._relays], "both"
                )
            recorder.publisher("amended", RATE, 1).wait(SECONDS)
            recorder.amender.amend("amended", self._amending)
            publisher = recorder.publisher("backed-up", RATE, 1)
            publisher.wait(SECONDS)
            recorder.wait_for(self._changes.back_up, "a backup")
        self._changes.list_relays("remove", addresses)
        for member in self._members:
            member.kill()
        dropped = sum(sandbox.mend(f"cut{member.host.group}") for member in self._members)
        killed = time.time_ns()
        self._restore(self._members)
        if (first := self._changes.recover()) is not None:
            members = [member.feed_address for member in self._members]
            recorder.log.add("lost heads", first=first, before=killed, nodes=members)
        self._settle(what, started, hit=dropped > 0 and publisher.acknowledged_bytes() > 0)

    def _restore(self, members: list[Node]) -> None:
        """Also starts them."""
        for member in members:
            disks.wipe(member.data)
            argv = [member.argv[0], "restore", "--config", member.argv[-1]]
            argv += ["--from", str(self._changes.backup)]
            done = subprocess.run(argv, capture_output=True, text=True, check=False)
            if done.returncode:
                self._recorder.log.add("stuck", what=f"restore failed: {done.stderr}")
        for member in members:
            member.start()

    def _return_to_old_disks(self) -> None:
        with self._disaster("old disks everywhere") as strike:
            for member in self._members:
                member.kill()
            for member in self._members:
                disks.back_up(member.data, member.backup)
                member.start()
            self._recorder.wait_until_whole("the exchange to go on")
            strike(self._members)
            for member in self._members:
                disks.restore(member.data, member.backup)
            for member in self._members:
                member.start()
            self._changes.recover()

    @contextmanager
    def _disaster(self, what: str) -> Iterator[Callable[[list[Node]], None]]:
        """Yields what lets more trades be acknowledged, and then stops some members at once."""
        recorder, started = self._recorder, time.time_ns()
        publisher = recorder.publisher(what.replace(" ", "-"), RATE, SECONDS, in_disaster=True)
        time.sleep(2)
        sizes = []

        def strike(members: list[Node]) -> None:
            sizes.append(publisher.acknowledged_bytes())
            amend = partial(recorder.amender.amend, publisher.name, self._amending)
            amending = members[0].children.thread(amend)
            time.sleep(4)  # longer than a page
            amending.join()
            for member in members:
                others = [other.host for other in self._members if other is not member]
                sandbox.cut(f"cut{member.host.group}", member.host, others, "both")
            time.sleep(HAND_OUT_S)
            for member in members:
                member.kill()
                sandbox.mend(f"cut{member.host.group}")
            sizes.append(publisher.acknowledged_bytes())

        yield strike
        self._settle(what, started, hit=sizes[1] > sizes[0])

    def _settle(self, what: str, started: int, hit: bool) -> None:
        recorder = self._recorder
        recorder.log.add("fault", what=what, role="exchange", started=started, hit=hit)
        recorder.wait_until_whole(f"the exchange to recover from: {what}")
        recorder.finish_publishers(after_disaster=True)
        recorder.amender.admit()
        recorder.amender.repeat(self._amending)


def _signal(nodes: list[Node], how: signal.Signals) -> None:
    for node in nodes:
        node.process.send_signal(how)
