"""Every member loses what it has signed lately, and only the relays or a backup still hold it.

A restored exchange ends its publishers' streams, and the generator cannot resume. So these come
after the market, each with a publisher of its own.
"""

import random
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from audit.faults import disks, sandbox
from audit.faults.changes import Changes
from audit.faults.cluster import Node
from audit.record.recorder import Recorder

RATE, SECONDS = 1000, 30
HAND_OUT_S = 2
"""For the relays to get the last epoch. What none of them holds, nothing can bring back."""


class Disasters:
    def __init__(self, nodes: list[Node], recorder: Recorder, changes: Changes) -> None:
        self._members = [node for node in nodes if node.role == "exchange"]
        self._relays = [node.host for node in nodes if node.role != "exchange"]
        self._recorder = recorder
        self._changes = changes

    def play(self, rng: random.Random) -> None:
        plays: list[Callable[[], None]] = [self._restore_a_backup, self._return_to_old_disks]
        plays += [self._restore_what_no_relay_has]
        for play in rng.sample(plays, len(plays)):
            play()
        self._recorder.publisher("afterwards", RATE, 1).wait(SECONDS)

    def _restore_a_backup(self) -> None:
        with self._disaster("restore a backup") as strike:
            self._recorder.wait_for(self._changes.back_up, "a backup")
            strike()
            self._restore()

    def _restore_what_no_relay_has(self) -> None:
        """A backup holds every trade that was acknowledged before it, even just before.

        The epochs after it have no trades or nonces, so they must be signed the same way again.
        """
        recorder, started, what = self._recorder, time.time_ns(), "restore what no relay has"
        recorder.wait_for(self._changes.back_up, "a backup")  # so that the next is quick
        for member in self._members:
            sandbox.cut(f"cut{member.host.group}", member.host, self._relays, "both")
        publisher = recorder.publisher("backed-up", RATE, 1)
        publisher.wait(SECONDS)
        recorder.wait_for(self._changes.back_up, "a backup")
        for member in self._members:
            member.kill()
        dropped = sum(sandbox.mend(f"cut{member.host.group}") for member in self._members)
        self._restore()
        self._recover(what, started, hit=dropped > 0 and publisher.acknowledged_bytes() > 0)

    def _restore(self) -> None:
        for member in self._members:
            disks.wipe(member.data)
            argv = [member.argv[0], "restore", "--config", member.argv[-1]]
            argv += ["--from", str(self._changes.backup)]
            done = subprocess.run(argv, capture_output=True, text=True, check=False)
            if done.returncode:
                self._recorder.log.add("stuck", what=f"restore failed: {done.stderr}")

    def _return_to_old_disks(self) -> None:
        with self._disaster("old disks everywhere") as strike:
            for member in self._members:
                member.kill()
            for member in self._members:
                disks.back_up(member.data, member.backup)
                member.start()
            strike()
            for member in self._members:
                disks.restore(member.data, member.backup)

    @contextmanager
    def _disaster(self, what: str) -> Iterator[Callable[[], None]]:
        """Yields what lets more trades be acknowledged, and then stops every member."""
        recorder, started = self._recorder, time.time_ns()
        publisher = recorder.publisher(what.replace(" ", "-"), RATE, SECONDS, in_disaster=True)
        time.sleep(2)
        sizes = []

        def strike() -> None:
            recorder.wait_until_whole("the exchange to go on")
            sizes.append(publisher.acknowledged_bytes())
            time.sleep(4)  # longer than a page
            for member in self._members:
                others = [other.host for other in self._members if other is not member]
                sandbox.cut(f"cut{member.host.group}", member.host, others, "both")
            time.sleep(HAND_OUT_S)
            for member in self._members:
                member.kill()
                sandbox.mend(f"cut{member.host.group}")
            sizes.append(publisher.acknowledged_bytes())

        yield strike
        self._recover(what, started, hit=sizes[1] > sizes[0])

    def _recover(self, what: str, started: int, hit: bool) -> None:
        recorder = self._recorder
        for member in self._members:
            member.start()
        recorder.log.add("fault", what=what, role="exchange", started=started, hit=hit)
        recorder.wait_until_whole(f"the exchange to recover from: {what}")
        recorder.finish_publishers(after_disaster=True)
