"""Faults of a relay that bring their own subscribers."""

import signal
import time

from audit.faults import disks, sandbox
from audit.faults.changes import Changes
from audit.faults.cluster import Node
from audit.faults.kinds import Blow
from audit.folder import Json
from audit.record import questions
from audit.record.plan import Plan
from audit.record.recorder import Recorder
from audit.record.watcher import Watcher

CROWD_PER_SUBSCRIBER = 4
"""A relay slows down for two dozen on a narrow link, and refuses only with about a hundred."""


class Scenes:
    def __init__(self, plan: Plan, nodes: list[Node], recorder: Recorder, changes: Changes) -> None:
        self._plan = plan
        self._nodes = nodes
        self._recorder = recorder
        self._changes = changes

    def behind_a_key(self, blow: Blow) -> Json:
        """Retires the only key that a relay knows, and asks it for results that it could prove."""
        node, recorder, name = blow.node, self._recorder, f"cut{blow.node.host.group}"
        others = [other.host for other in self._nodes if other is not node]
        sandbox.cut(name, node.host, others, "both")
        if restarted := node.backup.exists() and blow.rng.random() < 0.5:
            node.kill()
            disks.restore(node.data, node.backup)
            node.start()
        if retired := self._changes.rotate("--retire"):
            first = max(0, recorder.now() - 100)
            guest = recorder.guest([questions.BAIT], [node.feed_address], first)
            recorder.log.add("barred", name=guest.name, relay=node.feed_address)
            time.sleep(2)
            guest.stop()
        return {"hit": sandbox.mend(name) > 0 and retired, "old_disk": restarted}

    def spoil_datagrams(self, blow: Blow) -> Json:
        """Hits the short and the long datagrams of subscribers that cannot leave."""
        node, rng, name = blow.node, blow.rng, f"cut{blow.node.host.group}"
        offsets = [8 + rng.randrange(span) for span in (16, 200, 600, 1400)]  # past UDP's header
        ways = {
            "damaged": [
                f"udp length > {offset} numgen random mod 8 0 "
                f"counter @th,{8 * offset},8 set {rng.randrange(256)}"
                for offset in offsets
            ],
            "damaged once": [
                f"udp length > {offsets[1]} "
                "meter once { udp dport limit rate 1/day burst 1 packets } "
                f"counter @th,{8 * offsets[1]},8 set {rng.randrange(256)}"
            ],
            "repeated": ["counter dup to 127.0.0.1 device lo"],
            "dropped": ["counter drop"],
            "dropped if long": ["udp length > 1300 counter drop"],
        }
        way = rng.choice(["damaged", "damaged once", *ways])
        guests = [
            self._recorder.guest(queries, [node.feed_address])
            for queries in ([questions.BAIT], questions.RESTART_QUERIES) * 2
        ]
        time.sleep(1)
        sandbox.spoil_datagrams(
            name, node.host, ways[way], "postrouting" if way == "repeated" else "input"
        )
        time.sleep(1 + blow.lasts_s)
        packets = sandbox.mend(name)
        for guest in guests:
            guest.stop()
        return {"hit": packets > 0, "way": way, "packets": packets}

    def full_link(self, blow: Blow) -> Json:
        """Gives a crowd, which keeps growing, fewer packets than its results take.

        It has hit only if the relay says that its link is full.
        """
        node, name = blow.node, f"cut{blow.node.host.group}"
        size = CROWD_PER_SUBSCRIBER * self._plan.subscribers
        rate = size * blow.rng.choice([3, 7])

        def join() -> Watcher:
            return self._recorder.guest([questions.BAIT], [node.feed_address])

        crowd = [join() for _ in range(size)]
        time.sleep(1.5)
        sandbox.narrow(name, node.host, rate)
        for _ in range(10):
            time.sleep(0.8 + blow.lasts_s / 10)
            crowd.append(join())
        dropped = sandbox.mend(name)
        time.sleep(2)  # for what was held back
        refusals = _dismiss(crowd, "congested")
        return {"hit": refusals > 0, "rate": rate, "packets": dropped, "refusals": refusals}

    def starve(self, blow: Blow) -> Json:
        """Lets a relay run a small share of the time, under a crowd that keeps growing.

        Half of the crowd cannot leave. It has hit if that half got late results, the other
        moved, or the relay refused as busy.
        """
        node, rng, recorder = blow.node, blow.rng, self._recorder
        others = [n.feed_address for n in self._nodes if n.role == "relay" and n is not node]
        share, period_s = rng.choice([0.01, 0.03, 0.1]), rng.choice([0.3, 1, 2.5])

        def join(number: int) -> Watcher:
            queries = [questions.BAIT, *[rng.choice(questions.MARKET_QUERIES)] * (number % 4 == 0)]
            return recorder.guest(queries, [node.feed_address, *others * (number % 2)])

        crowd = [join(number) for number in range(2 * self._plan.subscribers)]
        time.sleep(1.5)
        deadline = time.monotonic() + 6 + blow.lasts_s
        while time.monotonic() < deadline:
            node.process.send_signal(signal.SIGSTOP)
            crowd.append(join(len(crowd)))
            time.sleep(period_s * (1 - share))
            node.process.send_signal(signal.SIGCONT)
            time.sleep(period_s * share)
        moved = sum(any(map(guest.has_used, others)) for guest in crowd[1::2])
        recorder.wait_until_fresh(crowd)
        refusals = _dismiss(crowd, "busy")
        late = sum(event.get("fresh") is False for one in crowd[::2] for event in one.events())
        outcome = {"late": late, "moved": moved, "refusals": refusals}
        return {"hit": any(outcome.values()), "share": share, "period_s": period_s} | outcome


def _dismiss(guests: list[Watcher], refusal: str) -> int:
    """Stops them, and says how often they were refused in that way."""
    for guest in guests:
        guest.stop()
    return sum(event.get("refusal") == refusal for guest in guests for event in guest.events())
