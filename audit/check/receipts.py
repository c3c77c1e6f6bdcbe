"""A receipt proves its own query, interval and result, and an altered one proves nothing else."""

import json
from dataclasses import replace

from audit.check import exact
from audit.check.history import History
from audit.check.tape import Tape
from audit.check.verdict import Promise, Verdict
from audit.folder import Json
from audit.query import Query

CONTENT = ("epoch", "end_ns", "rows", "added", "size", "amended", "restated")


def check(event: Json, history: History, tape: Tape, verdict: Verdict) -> None:
    name, epoch, query = event["name"], event["epoch"], Query.from_json(event["query"])
    settings = history.settings

    def broken(evidence: str) -> None:
        verdict.broken(Promise.RECEIPT, f"{name} from {event['client']}: {evidence}")

    def results(suffix: str) -> list[Json]:
        lines = map(json.loads, (history.folder / f"{name}.{suffix}").read_bytes().splitlines())
        return [line for line in lines if line["event"] == "result"]

    if event["exit_codes"][:2] != [0, 0]:
        broken(f"`query` and `verify` ended with {event['exit_codes']}")
        return
    answers, proven, forged = map(results, ("answer", "proven", "forged"))
    starts = [epoch - back * query.window for back in range(event.get("parts", 1), 0, -1)]
    if [answer["epoch"] - query.window for answer in answers] != starts:
        broken(f"the results are not just those of the parts up to epoch {epoch}")
        return
    exact.check_query(name, replace(query, step=query.window), answers, tape, settings, verdict)
    if list(map(_content, proven)) != list(map(_content, answers)):
        broken(f"{event['checker']} proves another result")
    elif [int(part["start_ns"]) for part in proven] != list(map(settings.end_ns, starts)):
        broken(f"it says that it starts at {proven[0]['start_ns']}")
    elif not proven[0]["text"].startswith(f"{query.selection()} DURING "):
        broken(f"it says that it answers {proven[0]['text']}")
    if forged not in ([], proven):
        broken(f"{event['checker']} proves another result once it is altered")
    verdict.counts[f"receipts through: {event['client']}"] += 1
    verdict.counts["altered receipts refused"] += event["exit_codes"][2] != 0


def _content(result: Json) -> list[object]:
    return [result.get(key) for key in CONTENT]
