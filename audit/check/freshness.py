"""Fresh means at most 2 s old, and a query that falls silent says so.

Both go by a time at which the line had not yet been written, so a slow recorder accuses nobody.
"""

from audit.check.history import Subscriber
from audit.check.verdict import Promise, Verdict
from audit.folder import MILLISECOND, SECOND, Settings
from audit.query import Query

FRESH_NS = 2 * SECOND
TIMER_SLACK_NS = 500 * MILLISECOND
"""How long a subscriber may wait for a core when its timer fires."""


def check_fresh(subscriber: Subscriber, settings: Settings, verdict: Verdict) -> None:
    for run in subscriber.runs:
        for event, absent_at, _ in run.lines:
            if event["event"] != "result":
                continue
            if not event["fresh"]:
                verdict.counts["results that were late, and marked so"] += 1
                continue
            age = absent_at - settings.clock_error_ns - settings.end_ns(event["epoch"])
            verdict.peak("ms: the oldest result marked fresh", age // MILLISECOND)
            if age > FRESH_NS:
                verdict.broken(
                    Promise.FRESH,
                    f"{subscriber.name} query {event['query']} epoch {event['epoch']} "
                    f"was marked fresh when over {age // MILLISECOND} ms old",
                )


def life_ns(query: Query, settings: Settings) -> int:
    """How long after its window a result turns stale."""
    return max(FRESH_NS, query.step * settings.epoch_ns + SECOND)


def check_stale(subscriber: Subscriber, settings: Settings, verdict: Verdict) -> None:
    for run in subscriber.runs:
        for number, query in enumerate(subscriber.queries):
            if query.on_change:  # its silence is checked as a claim that nothing changed
                continue
            life = life_ns(query, settings)
            news = [
                (event, absent_at)
                for event, absent_at, _ in run.lines
                if event["event"] in ("result", "stale") and event["query"] == number
            ]
            silent_until = [absent_at for _, absent_at in news[1:]] + [run.heard_until]
            for (event, _), until in zip(news, silent_until, strict=False):
                if not event.get("fresh"):
                    continue
                due = settings.end_ns(event["epoch"]) + life + settings.clock_error_ns
                paused = sum(max(0, min(b, until) - max(a, due)) for a, b in subscriber.pauses)
                late = until - due - paused
                verdict.peak("ms: the latest stale mark, past its time", late // MILLISECOND)
                if late > TIMER_SLACK_NS:
                    verdict.broken(
                        Promise.STALE,
                        f"{subscriber.name} query {number} said nothing after epoch "
                        f"{event['epoch']} until {late // MILLISECOND} ms past its time",
                    )
