"""Each due result comes once and in order, to the end, and only lies are rejected."""

from audit.check.history import History, Subscriber
from audit.check.verdict import Promise, Verdict
from audit.folder import SECOND, Json, Place, bare
from audit.query import Query


def check_order(subscriber: Subscriber, history: History, verdict: Verdict) -> None:
    for number, query in enumerate(subscriber.queries):
        for problem in _disorder(subscriber, number, query, history):
            verdict.broken(Promise.IN_ORDER, f"{subscriber.name} query {number}: {problem}")
    for run in subscriber.runs:
        # Only a pipe's reader, which cannot be written to again, is left with part of a line.
        if run.torn and not (subscriber.place.piped and run.stop["killed"]):
            verdict.broken(
                Promise.IN_ORDER, f"{run.stop['file']} keeps a torn line: {run.torn[0]!r}"
            )
        verdict.counts["restarts after lost output"] += run.stop["lost_bytes"] > 0


def _disorder(subscriber: Subscriber, number: int, query: Query, history: History) -> list[str]:
    settings, step, first = history.settings, query.step, subscriber.first_epoch
    problems = []
    due: int | None = None
    handed_over: int | None = None  # the one result that a kill may have left unnoted
    for run in subscriber.runs:
        results = [event for event, _, _ in run.lines if event["event"] == "result"]
        for index, event in enumerate(one for one in results if one["query"] == number):
            epoch = event["epoch"]
            if index == 0 and not query.columns and not event.get("reset"):
                problems.append(f"epoch {epoch} began a run without its whole window")
            since_ns = settings.end_ns(epoch) - (query.minute or 0) * 60 * SECOND
            if query.aligned and since_ns % (step * settings.epoch_ns):
                problems.append(f"epoch {epoch} is not aligned")
            if due is not None:
                skips = query.on_change and epoch > due and (epoch - due) % step == 0
                if epoch not in (due, handed_over) and not skips:
                    problems.append(f"epoch {epoch} came when {due} was due")
            elif first is not None and not 0 <= epoch - first < (step if query.aligned else 1):
                problems.append(f"epoch {epoch} came first, with --from {first}")
            due, handed_over = epoch + step, None
        cut_short = subscriber.place is Place.PIPE and run.stop["killed"]
        if cut_short and results and results[-1]["query"] == number:
            handed_over = results[-1]["epoch"]
    is_short = due is None or (due <= history.last_epoch and not query.on_change)
    if subscriber.runs[-1].stop["final"] and is_short:
        problems.append(f"epoch {due} never came, and the run went to {history.last_epoch}")
    return problems


def _leaves_false_datagrams(event: Json, history: History) -> bool:
    """Only a stream can show who is to blame, so this is all that a client without one can say."""
    is_false = event["event"] == "switched" and "datagrams are false" in event.get("reason", "")
    return is_false and bare(event["from"]) in history.settings.liars


def check_notices(subscriber: Subscriber, history: History, verdict: Verdict) -> None:
    for run in subscriber.runs:
        if run.stop["exited"] is not None:
            verdict.broken(Promise.PROGRESS, f"{subscriber.name} exited with {run.stop['exited']}")
        for event, _, at in run.lines:
            kind = event["event"]
            if kind == "result":
                continue
            evidence = f"{subscriber.name} in epoch {history.settings.epoch_at(at)}: {event}"
            if kind == "rejected" and bare(event["relay"]) not in history.settings.liars:
                verdict.broken(Promise.HONEST, evidence)
            elif kind == "rejected" or _leaves_false_datagrams(event, history):
                verdict.counts[f"lies rejected through: {subscriber.client}"] += 1
            elif kind == "rewritten":  # no fault of the audit gives up an epoch that a relay has
                verdict.broken(Promise.ONE_HISTORY, evidence)
            elif kind == "ended":
                verdict.broken(Promise.PROGRESS, evidence)
            else:
                verdict.counts[f"notices: {kind} {event.get('refusal', '')}".strip()] += 1
