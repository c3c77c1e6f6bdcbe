"""What lasts beyond a subscription: recordings, withdrawn credentials and stored history."""

import json
from itertools import zip_longest

from audit import wire
from audit.check.history import History, Subscriber
from audit.check.verdict import Promise, Verdict
from audit.folder import Json, bare


def check_recording(subscriber: Subscriber, history: History, verdict: Verdict) -> None:
    for event in history.events["verify"]:
        if event["name"] != subscriber.name:
            continue
        printed = [_offline(one) for one, _, _ in subscriber.runs[0].lines if "end_ns" in one]
        # A recording with no result proves nothing, and `verify` says so.
        if event["exit_code"] != (0 if printed else 1):
            verdict.broken(Promise.RECORDED, f"{event['name']}: exit code {event['exit_code']}")
            continue
        lines = (history.folder / f"{subscriber.name}.proven").read_bytes().splitlines()
        for proven, result in zip_longest(map(json.loads, lines), printed):
            if proven != result:
                verdict.broken(Promise.RECORDED, f"{subscriber.name}: {proven} for {result}")
                break
            verdict.counts["results proven again from recordings"] += 1


def _offline(result: Json) -> Json:
    return {
        key: value
        for key, value in result.items()
        if key not in ("relay", "repeated", "history", "run", "fresh_until_ns")
    } | {"fresh": False}


def check_retired(subscriber: Subscriber, history: History, verdict: Verdict) -> None:
    """A `barred` relay was cut off before the oldest key that this subscriber accepts was made."""
    barred = {e["relay"] for e in history.events["barred"] if e["name"] == subscriber.name}
    for event, _, _ in subscriber.runs[0].lines:
        if event["event"] == "result" and bare(event["relay"]) in barred:
            verdict.broken(Promise.RETIRED, f"{subscriber.name} accepted {event}")


def check_shut_out(history: History, verdict: Verdict) -> None:
    for event in history.events["revoked"]:
        if event["exit_code"] == 0:
            verdict.broken(Promise.SHUT_OUT, f"{event['name']} had a row acknowledged")
    replaced = {e["member"]: history.settings.epoch_at(e["at"]) for e in history.events["replaced"]}
    for event in history.events["head"]:
        epoch = wire.varint(bytes.fromhex(event["head"]))[0]
        if epoch > replaced.get(event["node"], epoch):
            verdict.broken(Promise.SHUT_OUT, f"{event['node']} went on to sign epoch {epoch}")


def check_stored(history: History, verdict: Verdict) -> None:
    for event in history.events["stored"]:
        for problem in unmended(event["digests"], event["damaged"]):
            verdict.broken(Promise.MENDED, f"after {event['seconds']} s, {problem}")
        verdict.counts["history files compared"] = sum(map(len, event["digests"].values()))
        verdict.counts["history files damaged for the scan to find"] = len(event["damaged"])
        verdict.peak("s: until every node's history agreed", event["seconds"])


def unmended(digests: dict[str, dict[str, str]], damaged: list[list[str]]) -> list[str]:
    """`digests` has each file's by node, and `damaged` pairs of a node and a file.

    A damaged file of trades may have expired. A page is kept for far longer, and must be back.
    """
    differing = [f"{name} differs: {by}" for name, by in digests.items() if len({*by.values()}) > 1]
    return differing + [
        f"{node} has lost {name}"
        for node, name in damaged
        if name.endswith(".page") and node not in digests.get(name, ())
    ]
