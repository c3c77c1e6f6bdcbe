"""With `ON CHANGE`, silence claims that the last result still holds."""

from collections.abc import Iterator

from audit.check.freshness import TIMER_SLACK_NS, life_ns
from audit.check.history import Subscriber
from audit.check.verdict import Promise, Verdict
from audit.folder import SECOND, Json, Settings

TELLING = ("amended", "restated")
CATCH_UP_NS = 10 * SECOND
"""How long a query may still be stale when the other queries of its subscriber have caught up."""


def spelt_out(
    subscriber: Subscriber, number: int, last_epoch: int, settings: Settings, verdict: Verdict
) -> Iterator[Json]:
    """A query's results, and those that the silences between and after them stand for."""
    step = subscriber.queries[number].step
    last: Json | None = None

    def left_out(last: Json, end: int) -> Iterator[Json]:
        for epoch in range(last["epoch"] + step, end, step):
            verdict.counts["results that ON CHANGE left out"] += 1
            yield _still(last) | {"epoch": epoch, "end_ns": str(settings.end_ns(epoch))}

    for run in subscriber.runs:
        events = (line.fields for line in run.lines)
        results = [one for one in events if one["event"] == "result" and one["query"] == number]
        for result in results:
            if last:
                yield from left_out(last, result["epoch"])
                if result is not results[0] and _repeats(result, last, subscriber, number):
                    verdict.broken(Promise.IN_ORDER, f"{subscriber.name}: no change in {result}")
            yield (last := result)
    if last and subscriber.runs[-1].stop["final"] and not subscriber.place.piped:
        yield from left_out(last, _silent_until(subscriber, number, last_epoch, settings, verdict))


def _silent_until(
    subscriber: Subscriber, number: int, last_epoch: int, settings: Settings, verdict: Verdict
) -> int:
    """The first epoch of which the last run claims nothing. A query that stays stale is broken."""
    run, life = subscriber.runs[-1], life_ns(subscriber.queries[number], settings)
    kinds = ("result", "unchanged", "stale")
    news = [it for it in run.lines if it.fields["event"] in kinds and it.fields["query"] == number]
    if not news:
        return 0
    since = max([news[-1].present_at, *(wake for _, wake in subscriber.pauses)])
    if not news[-1].fields.get("fresh"):
        if run.heard_until > since + life + CATCH_UP_NS:
            verdict.broken(Promise.IN_ORDER, f"{subscriber.name} query {number} stayed stale")
        return 0
    claimed = run.heard_until - life - TIMER_SLACK_NS
    return min(last_epoch + 1, settings.epoch_at(claimed)) if claimed > since else 0


def _still(result: Json) -> Json:
    result = {key: value for key, value in result.items() if key not in TELLING}
    if "rows" in result:
        return result
    return result | {"reset": False, "expired": 0, "added": []}


def _repeats(result: Json, last: Json, subscriber: Subscriber, number: int) -> bool:
    if any(key in result for key in TELLING):
        return False
    if subscriber.queries[number].since and result["start_ns"] != last["start_ns"]:
        return False
    if "rows" in result:
        return bool(result["rows"] == last["rows"])
    return not (result.get("reset") or result["expired"] or result["added"])
