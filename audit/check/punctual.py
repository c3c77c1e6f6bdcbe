"""Results are on time in spite of trouble that should cost little, and soon after other trouble."""

from audit.check.freshness import FRESH_NS
from audit.check.history import History
from audit.check.verdict import Promise, Verdict
from audit.folder import MILLISECOND


def check(history: History, verdict: Verdict) -> None:
    for event in history.events["owed"]:
        for name in event["names"]:
            lines = [line for run in history.subscriber(name).runs for line in run.lines]
            for fields, absent_at, _ in lines if event["admitted_at"] else ():
                if fields["event"] == "refused" and absent_at > event["admitted_at"]:
                    verdict.broken(Promise.ON_TIME, f"{name} was refused: {fields}; {event}")
            waits = {
                fields["epoch"]: absent_at - history.settings.end_ns(fields["epoch"])
                for fields, absent_at, _ in lines
                if fields["event"] == "result"
            }
            owed = range(event["first"], event["last"])
            if missing := [epoch for epoch in owed if epoch not in waits]:
                verdict.broken(Promise.ON_TIME, f"{name} never got epoch {missing[0]}: {event}")
                continue
            worst_ms = max(waits[epoch] for epoch in owed) // MILLISECOND
            verdict.peak(f"ms: the longest wait judged for {event['trouble']}", worst_ms)
            if worst_ms * MILLISECOND > FRESH_NS:
                verdict.broken(Promise.ON_TIME, f"{name} waited {worst_ms} ms: {event}")
