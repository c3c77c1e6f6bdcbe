"""Subscribers leave a relay that is of no more use, and one that drains waits for them."""

from collections.abc import Iterator

from audit.check.history import History, Line
from audit.check.verdict import Promise, Verdict
from audit.folder import MILLISECOND, SECOND

MOVE_NS = 5 * SECOND
"""The manual's 2 s, and 3 s for probes that meet a late epoch and are repeated."""
STEADY_NS = SECOND
DRAIN_NS = range(10 * SECOND, 15 * SECOND)
"""`--drain`, and time to exit."""


def check(history: History, verdict: Verdict) -> None:
    for event in history.events["departure"]:
        since, allowed = event["at"], MOVE_NS + event["backoff_s"] * SECOND
        move = "move after a pause" if event["backoff_s"] else "move"
        for name in event["movers"]:
            there = (
                one for one in _results(history, name) if one.fields["relay"] == event["refuge"]
            )
            took = next((line.absent_at - since for line in there), None)
            if took is not None and took <= allowed:
                verdict.counts["moves made in time"] += 1
                verdict.peak(f"ms: the slowest {move} made in time", took // MILLISECOND)
            elif _steady(history, event["control"], since, allowed):
                verdict.broken(Promise.LEAVES, f"{name} did not move in time: {event}")
            else:
                verdict.counts["moves that waited for the feed"] += 1
    for event in history.events["drained"]:
        if event["exit_code"] != 0 or event["at"] - event["started"] not in DRAIN_NS:
            verdict.broken(Promise.LEAVES, f"a subscriber stayed, and the drain ended so: {event}")
        if any(_results(history, event["latecomer"])):
            verdict.broken(Promise.LEAVES, f"a draining relay took a new query: {event}")


def _results(history: History, name: str) -> Iterator[Line]:
    lines = history.subscriber(name).runs[0].lines
    return (line for line in lines if line.fields["event"] == "result")


def _steady(history: History, control: str, since: int, allowed: int) -> bool:
    """Whether the refuge served every epoch of the time allowed promptly, so that moving helped."""
    settings = history.settings
    prompt = {
        fields["epoch"]
        for fields, _, present_at in _results(history, control)
        if present_at - settings.end_ns(fields["epoch"]) <= STEADY_NS
    }
    first, last = settings.epoch_at(since), settings.epoch_at(since + allowed - STEADY_NS)
    return prompt.issuperset(range(first, last))
