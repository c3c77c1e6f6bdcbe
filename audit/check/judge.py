"""Runs every check on a record."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

from audit.check import (
    acknowledged,
    amendments,
    backups,
    evidence,
    exact,
    freshness,
    heads,
    leaving,
    order,
    punctual,
    receipts,
)
from audit.check.history import History
from audit.check.tape import Tape
from audit.check.verdict import Promise, Verdict
from audit.folder import CENSUS, Json

MAX_WORKERS = 5
"""Each ends up with its own copy of much of the tape."""
OCCASIONS = {
    Promise.AMENDED: ["amended"],
    Promise.RETIRED: ["barred"],
    Promise.SHUT_OUT: ["replaced", "revoked"],
    Promise.LEAVES: ["departure"],
    Promise.RECORDED: ["verify"],
    Promise.RECEIPT: ["receipt"],
    Promise.ON_TIME: ["owed"],
    Promise.MENDED: ["stored"],
    Promise.BACKED_UP: ["backup"],
}
"""The events without which a promise was not put to the test."""
_inherited: tuple[History, Tape]


def judge(history: History) -> Verdict:
    verdict = Verdict()
    census = history.subscriber(CENSUS)
    tape = Tape(history, census)
    acknowledged.check_kept(history, tape, verdict)
    acknowledged.check_signed_first(history, verdict)
    acknowledged.check_dates(history, tape, verdict)
    amendments.check(history, verdict)
    heads.check(history, verdict)
    evidence.check_stored(history, verdict)
    evidence.check_shut_out(history, verdict)
    backups.check(history, verdict)
    leaving.check(history, verdict)
    punctual.check(history, verdict)
    _check_subscribers(history, tape, verdict)
    for event in history.events["stuck"]:
        epoch = history.settings.epoch_at(event["at"])
        verdict.broken(Promise.PROGRESS, f"in epoch {epoch}: {event['what']}")
    for fault in history.events["fault"]:
        if fault["what"] == "terminate" and fault["exit_code"] is None:
            verdict.broken(Promise.PROGRESS, f"{fault['name']} did not stop on SIGTERM")
    _check_tested(history, verdict)
    verdict.unchecked = {
        promise
        for promise, kinds in OCCASIONS.items()
        if not any(history.events[kind] for kind in kinds)
    }
    return verdict


def _check_subscribers(history: History, tape: Tape, verdict: Verdict) -> None:
    names = history.subscriber_names
    verdict.counts["subscribers"] = len(names)
    agreed: exact.Opinions = {}
    workers = min(MAX_WORKERS, os.cpu_count() or 1)
    fork = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(workers, fork, _inherit, (history, tape)) as pool:
        for name, (part, opinions) in zip(names, pool.map(_check_subscriber, names), strict=True):
            verdict.absorb(part)
            for (query, epoch), digest in opinions.items():
                if agreed.setdefault((query, epoch), digest) != digest:
                    text = query.text(history.settings.epoch_ns)
                    verdict.broken(Promise.EXACT, f"{name} disagrees at epoch {epoch} on {text}")
        for part in pool.map(_check_receipt, history.events["receipt"]):
            verdict.absorb(part)


def _inherit(history: History, tape: Tape) -> None:
    global _inherited
    _inherited = history, tape


def _check_receipt(event: Json) -> Verdict:
    verdict = Verdict()
    receipts.check(event, *_inherited, verdict)
    return verdict


def _check_subscriber(name: str) -> tuple[Verdict, exact.Opinions]:
    history, tape = _inherited
    subscriber, verdict = history.subscriber(name), Verdict()
    order.check_order(subscriber, history, verdict)
    order.check_notices(subscriber, history, verdict)
    evidence.check_recording(subscriber, history, verdict)
    evidence.check_retired(subscriber, history, verdict)
    if not subscriber.place.piped:  # its reader's delay would count against it
        freshness.check_fresh(subscriber, history.settings, verdict)
        freshness.check_stale(subscriber, history.settings, verdict)
    results = (one for query in range(len(subscriber.queries)) for one in subscriber.results(query))
    verdict.counts[f"results through: {subscriber.client}"] = sum(1 for _ in results)
    return verdict, exact.check(subscriber, tape, history, verdict)


def _check_tested(history: History, verdict: Verdict) -> None:
    """Goes by what the recorder saw, so it holds for faults that came from outside too."""
    for fault in history.events["fault"]:
        if fault["hit"]:
            verdict.counts["faults that hit"] += 1
            verdict.counts[f"faults: {fault['what']}"] += 1
            verdict.counts[f"faults on: {fault['role']}"] += 1
        else:
            verdict.counts["faults that missed"] += 1
    for fault in history.events["client fault"]:
        verdict.counts[f"client faults: {fault['what']}"] += 1
    verdict.counts["key rotations asked for"] = len(history.events["rotation"])
    begin = history.events["begin"][0]["at"]
    troubled = sum(
        any(node["problem"] for node in probe["nodes"])
        for probe in history.events["probe"]
        if probe["started"] > begin
    )
    needs = {
        "no fault was seen to hit a node": troubled,
        "no subscriber changed relays": verdict.counts["notices: switched"],
        "no heads were compared": verdict.counts[heads.COMPARED],
        "no result was checked": verdict.counts[exact.IN_FULL],
    }
    for client in {event["client"] for event in history.events["subscriber"]}:
        needs[f"no result came through {client}"] = verdict.counts[f"results through: {client}"]
        needs[f"no lie reached {client}"] = verdict.counts[f"lies rejected through: {client}"]
    for complaint, count in needs.items():
        if not count:
            verdict.broken(Promise.TESTED, complaint)
