"""With `ON CHANGE`, silence claims that the last result still holds."""

from collections.abc import Iterator

from audit.check.history import Subscriber
from audit.check.verdict import Promise, Verdict
from audit.folder import Json, Settings

TELLING = ("amended", "restated")


def spelt_out(
    subscriber: Subscriber, number: int, settings: Settings, verdict: Verdict
) -> Iterator[Json]:
    """A query's results, and those that the gaps between them stand for."""
    step = subscriber.queries[number].step
    last: Json | None = None
    for run in subscriber.runs:
        events = (line.fields for line in run.lines)
        results = [one for one in events if one["event"] == "result" and one["query"] == number]
        for result in results:
            if last:
                for epoch in range(last["epoch"] + step, result["epoch"], step):
                    verdict.counts["results that ON CHANGE left out"] += 1
                    yield _still(last) | {"epoch": epoch, "end_ns": str(settings.end_ns(epoch))}
                if result is not results[0] and _repeats(result, last, subscriber, number):
                    verdict.broken(Promise.IN_ORDER, f"{subscriber.name}: no change in {result}")
            yield (last := result)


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
