"""One wrong clock, at the moments when the exchange has least to check it against.

`kinds.step_clock` meets these only if another lane happens to strike at the same time. Here the
blow's node is the leader, and no other fault may hit a member.
"""

import signal
import time
from contextlib import ExitStack

from audit.faults.cluster import Node
from audit.faults.kinds import Blow, wrong_clock
from audit.folder import Json
from audit.record import questions
from audit.record.recorder import Recorder

READING_S = 2
"""How long a member goes on using its last reading of another's clock."""
SLOW_STARTS = 3
STALLS = 12
JOINERS = 16


class Clocks:
    def __init__(self, relays: list[Node], recorder: Recorder) -> None:
        self._relays = [relay.feed_address for relay in relays]
        self._recorder = recorder

    def fast_clock_and_slow_start(self, blow: Blow) -> Json:
        """The first readings of a slow starter's clock take long, and so say little.

        With the leader, those followers are a majority. If it believes the readings' late ends, it
        signs epochs that have not ended.
        """
        followers = _minority(blow)
        with wrong_clock(blow.node, 3600):
            for _ in range(SLOW_STARTS):
                for follower in followers:
                    follower.kill()
                time.sleep(READING_S + 0.2)
                _start_slowly(followers, blow.rng.choice([0.05, 0.15]))
            time.sleep(1)
            led = self._recorder.prober.leader() == blow.node.name
        return {"hit": led, "followers": [follower.name for follower in followers]}

    def slow_clock_in_a_bare_majority(self, blow: Blow) -> Json:
        """Subscribers learn the time from a majority that needs a slow clock, and then are paused.

        They wake to results of every age around 2 s. A nonce that was dated by the slow clock makes
        the older ones look fresh.
        """
        rng, recorder, away = blow.rng, self._recorder, _minority(blow)
        slow = rng.choice([blow.node, *(peer for peer in blow.peers if peer not in away)])
        _signal(away, signal.SIGSTOP)
        with wrong_clock(slow, -0.2):
            time.sleep(READING_S + 1)
            joiners = []
            for _ in range(JOINERS):
                relays = rng.sample(self._relays, len(self._relays))
                joiners.append(recorder.guest([questions.BAIT], relays))
                time.sleep(0.037)  # spreads their nonces over the epoch
            time.sleep(1.5)
            timed = sum(any(event.get("fresh") for event in one.events()) for one in joiners)
            with ExitStack() as pauses:
                for joiner in joiners:
                    pauses.enter_context(joiner.paused())
                _signal(away, signal.SIGCONT)
                time.sleep(2.6)
        for joiner in joiners:
            joiner.stop()
        return {"hit": timed > 0, "slow": slow.name, "timed": timed}


def _minority(blow: Blow) -> list[Node]:
    """As many followers as the exchange can do without."""
    return blow.rng.sample(blow.peers, len(blow.peers) // 2)


def _signal(nodes: list[Node], how: signal.Signals) -> None:
    for node in nodes:
        node.process.send_signal(how)


def _start_slowly(nodes: list[Node], stall_s: float) -> None:
    """As on a busy machine."""
    for node in nodes:
        node.start()
    for _ in range(STALLS):
        time.sleep(0.004)
        _signal(nodes, signal.SIGSTOP)
        time.sleep(stall_s)
        _signal(nodes, signal.SIGCONT)
