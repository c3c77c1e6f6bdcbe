"""Trouble during which, or soon after which, results must be on time.

No other fault may hit the exchange or the relays in use meanwhile, since it could excuse a delay.
"""

import math
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import replace

from audit.faults import disks, kinds, sandbox, slow
from audit.faults.cluster import Node
from audit.faults.kinds import Blow
from audit.folder import Json
from audit.record import questions
from audit.record.recorder import Recorder

JUDGED_S = 4
HAND_OVER_S = 4
"""The 2 s in which a slow leader must give way, and as long to catch up."""
AFTER_A_CUT_S = 6
AFTER_A_NARROW_LINK_S = AFTER_A_WIPE_S = 10
AFTER_A_LEADER_S = 3
AFTER_UDP_S = 10
"""The 8 s after which a subscriber must try a stream, and 2 s to catch up."""


@contextmanager
def _lost(blow: Blow) -> Iterator[Json]:
    """The node is dead or frozen meanwhile, and then starts again."""
    how = blow.rng.choice([signal.SIGKILL, signal.SIGSTOP])
    blow.node.process.send_signal(how)
    yield {"hit": True, "how": how.name}
    blow.node.kill()
    blow.node.start()


def _far(node: Node) -> AbstractContextManager[Json]:
    """Both its hops have round trips of 40 ms, and lose 0.5% each way."""
    return sandbox.line(node.host, 0.02, 0.005, math.inf)


class Punctual:
    """A blow's `spared` are the relays in use."""

    def __init__(self, recorder: Recorder, feeders: list[Node], witnesses: list[Node]) -> None:
        self._recorder = recorder
        self._feeders = feeders
        self._witnesses = witnesses

    def beside(self, slowness: slow.Slowness) -> kinds.Kind:
        """A slow member costs no more than a dead one."""

        def kind(blow: Blow) -> Json:
            with self._served(blow.spared) as judge, slowness(blow.node, blow.rng) as outcome:
                judge(kind.__name__, HAND_OVER_S)
            return outcome

        kind.__name__ = f"{slowness.__name__} at one member alone".replace("_", " ")
        return kind

    def cut_off_every_subscriber(self, blow: Blow) -> Json:
        with self._served(blow.spared) as judge:
            started = time.time_ns()
            sandbox.cut_subscribers("subscribers")
            time.sleep(lasts_s := blow.rng.choice([1, 5, 5, 12]))
            packets = sandbox.mend("subscribers")
            judge("a cut of every subscriber", AFTER_A_CUT_S, admitted_at=started)
        return {"hit": packets > 0, "lasts_s": lasts_s}

    def halt_the_exchange(self, blow: Blow) -> Json:
        with self._served(blow.spared) as judge:
            for how, lasts_s in (signal.SIGSTOP, 3), (signal.SIGCONT, 0):
                for member in blow.peers:
                    member.process.send_signal(how)
                time.sleep(lasts_s)
            judge("a halt of the exchange", AFTER_A_CUT_S)
        return {"hit": True}

    def lose_the_leader(self, blow: Blow) -> Json:
        with self._served(blow.spared) as judge, _lost(blow) as outcome:
            judge("the loss of the leader", AFTER_A_LEADER_S)
        return outcome

    def lose_a_relay(self, blow: Blow) -> Json:
        """Half of the subscribers use it, and are on time throughout."""
        with self._served(blow.spared) as judge, _lost(blow) as outcome:
            judge("the loss of a relay", 0)
        return outcome

    def lose_a_witness(self, blow: Blow) -> Json:
        blow = replace(blow, node=blow.rng.choice(self._witnesses))
        with self._served(blow.spared) as judge, _lost(blow) as outcome:
            judge("the loss of a witness", 0)
        return outcome

    def slow_witness(self, blow: Blow) -> Json:
        witness = blow.rng.choice(self._witnesses)
        with self._served(blow.spared) as judge, slow.slow_disk(witness, blow.rng) as outcome:
            judge("a witness's slow disk", 0)
        return outcome

    def far_relay(self, blow: Blow) -> Json:
        with self._served([blow.node]) as judge, _far(blow.node) as outcome:
            judge("a far relay", 0, 2 * JUDGED_S)
        return outcome

    def far_relay_without_udp(self, blow: Blow) -> Json:
        node = blow.node
        with self._served([node]) as judge, _far(node), sandbox.without_udp(node.host) as outcome:
            judge("a far relay without UDP", AFTER_UDP_S, 2 * JUDGED_S)
        return outcome

    def narrow_relay(self, blow: Blow) -> Json:
        with self._served([blow.node]) as judge:
            with slow.narrow_link(blow.node, blow.rng) as outcome:
                time.sleep(5 + blow.lasts_s)
            judge("a narrow link", AFTER_A_NARROW_LINK_S)
        return outcome

    def empty_relay(self, blow: Blow) -> Json:
        """Its subscribers have no other, and are owed the results that it missed."""
        with self._served([blow.node]) as judge:
            blow.node.kill()
            disks.wipe(blow.node.data)
            time.sleep(blow.lasts_s)
            blow.node.start()
            judge("a relay that returns empty", AFTER_A_WIPE_S)
        return {"hit": True}

    def feeders_fail_in_turn(self, blow: Blow) -> Json:
        """Each of the operator's relays dies or freezes, so the one that feeds this relay does."""
        with self._served([blow.node]) as judge:
            for feeder in self._feeders:
                dies = blow.rng.random() < 0.5
                feeder.process.send_signal(signal.SIGKILL if dies else signal.SIGSTOP)
                judge("the loss of an operator's relay", 0)
                feeder.kill()
                feeder.start()
                time.sleep(JUDGED_S)
        return {"hit": True}

    @contextmanager
    def _served(self, relays: list[Node]) -> Iterator[Callable[..., None]]:
        """Starts a subscriber on each transport, and yields what to call to hold them to time."""
        recorder = self._recorder
        addresses = [relay.feed_address for relay in relays]
        guests = [
            recorder.guest([questions.BAIT], addresses[::order], client=recorder.clients[kind])
            for kind in ("command", "command-tcp", "command-wss")
            for order in (1, -1)
        ]
        recorder.wait_until_fresh(guests)
        time.sleep(2)

        def judge(
            trouble: str, grace_s: float, judged_s: float = JUDGED_S, admitted_at: int | None = None
        ) -> None:
            """After `admitted_at`, nobody may be refused either."""
            time.sleep(grace_s)
            first = recorder.now()
            time.sleep(judged_s)
            names = [guest.name for guest in guests]
            recorder.log.add(
                "owed",
                trouble=trouble,
                names=names,
                first=first,
                last=recorder.now(),
                admitted_at=admitted_at,
            )

        yield judge
        recorder.wait_until_fresh(guests)
        for guest in guests:
            guest.stop()
