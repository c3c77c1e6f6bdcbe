"""Most members lose what they have signed lately, and only the witnesses or a backup still hold it.

A recovery revokes the publishers, and the generator cannot resume. So these come after the market,
each with a publisher of its own. Subscribers run through them all.
"""

import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from audit.faults import disks, fronts, sandbox
from audit.faults.changes import Changes
from audit.faults.cluster import Node
from audit.record.recorder import Recorder

RATE, SECONDS = 1000, 30
HAND_OUT_S = 2
"""For the relays to get the last epoch. What none of them holds, nothing can bring back."""
LATE_S = 6
"""Twice as long as an ordinary start waits for a relay."""
OUTAGE_S = 12
FORGERS = 3


class Disasters:
    def __init__(
        self, nodes: list[Node], recorder: Recorder, changes: Changes, rng: random.Random
    ) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        self._relays = [node for node in nodes if node.role != "exchange"]
        self._recorder = recorder
        self._changes = changes
        self._rng = rng
        self._witnesses = [node for node in nodes if node.role == "witness"]
        self._amending = random.Random(repr(rng.getstate()))

    def play(self) -> None:
        plays: list[Callable[[], None]] = [
            self._restore_beside_a_survivor,
            self._restore_by_one_witness,
        ]
        plays += [self._return_to_old_disks, self._restore_what_no_witness_has]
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

    def _restore_by_one_witness(self) -> None:
        """It alone has the last trades. The second has lost its disk, and the third was cut off.

        So were the relays. The list has forgers and a web server in front of that witness.
        """
        recorder = self._recorder
        holder, erased, _ = self._rng.sample(self._witnesses, len(self._witnesses))
        hosts = [relay.host for relay in self._relays if relay not in (holder, erased)]
        with (
            self._fronts([fronts.web_server, *[fronts.forger] * FORGERS], holder) as addresses,
            self._disaster("restore by one witness") as strike,
        ):
            self._changes.list_relays("add", addresses)
            recorder.wait_for(self._changes.back_up, "a backup")
            for member in self._members:
                sandbox.cut(f"relays{member.host.group}", member.host, hosts, "both")
            strike(self._members)
            _erase([erased])
            for member in self._members:
                sandbox.mend(f"relays{member.host.group}")
            time.sleep(OUTAGE_S)
            self._restore(self._members)
            self._changes.recover()
            since = time.time_ns()
            recorder.wait_for(lambda: recorder.prober.members_work(since), "the members to work")
            self._changes.list_relays("remove", addresses)

    @contextmanager
    def _fronts(self, kinds: list[fronts.Serve], node: Node) -> Iterator[list[str]]:
        with ExitStack() as stack:
            yield [stack.enter_context(fronts.front(kind, node.feed_address)) for kind in kinds]

    def _restore_what_no_witness_has(self) -> None:
        """A backup holds every trade that was acknowledged before it, even just before.

        Every witness loses its disk, and no relay has the last of those trades.
        The epochs after the backup have none, and only the members and witnesses had them.
        A new key signs them.
        """
        recorder, started, what = self._recorder, time.time_ns(), "restore what no witness has"
        hosts = [relay.host for relay in self._relays if relay not in self._witnesses]
        recorder.wait_for(self._changes.back_up, "a backup")  # so that the next is quick
        for node in *self._members, *self._witnesses:
            sandbox.cut(f"cut{node.host.group}", node.host, hosts, "both")
        recorder.publisher("amended", RATE, 1).wait(SECONDS)
        recorder.amender.amend("amended", self._amending)
        publisher = recorder.publisher("backed-up", RATE, 1)
        publisher.wait(SECONDS)
        recorder.wait_for(self._changes.back_up, "a backup")
        for member in self._members:
            member.kill()
        _erase(self._witnesses)
        dropped = sum(
            sandbox.mend(f"cut{node.host.group}") for node in (*self._members, *self._witnesses)
        )
        killed = time.time_ns()
        self._restore(self._members)
        if (first := self._changes.recover("--accept-loss=0-")) is not None:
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


def _erase(nodes: list[Node]) -> None:
    for node in nodes:
        node.kill()
        disks.wipe(node.data)
    for node in nodes:
        node.start()
