"""Compares every result with the oracle's."""

import hashlib
import json
from collections.abc import Iterator
from itertools import groupby, zip_longest

from audit.check.amendments import Log
from audit.check.changes import spelt_out
from audit.check.history import History, Subscriber
from audit.check.oracle import Aggregate, Series, printed, window
from audit.check.tape import Tape
from audit.check.verdict import Promise, Verdict
from audit.folder import Json, Settings
from audit.query import Query, Trade

IN_FULL = "results checked in full"
Opinions = dict[tuple[Query, int], bytes]
"""Digests of the results that the tape settles only in part, to compare among subscribers."""
Run = tuple[list[Json], list[Trade]]
"""Results that reflect the same amendments, and the trades that match them."""


def check(subscriber: Subscriber, tape: Tape, history: History, verdict: Verdict) -> Opinions:
    settings = history.settings
    opinions: Opinions = {}
    for number, query in enumerate(subscriber.queries):
        claimed = spelt_out(subscriber, number, history.last_epoch, settings, verdict)
        if results := list(claimed if query.on_change else subscriber.results(number)):
            name = f"{subscriber.name} query {number}"
            opinions |= check_query(name, query, results, tape, settings, verdict)
    _check_never_traded(subscriber, tape, verdict)
    return opinions


def check_query(
    name: str, query: Query, results: list[Json], tape: Tape, settings: Settings, verdict: Verdict
) -> Opinions:
    opinions: Opinions = {}
    query = query.placed(settings.end_ns(-1), settings.epoch_ns)
    log = Log(query, tape.amendments)
    runs = _runs(query, results, tape, log)
    if query.columns:
        errors: Iterator[str | None] = (
            error for run in runs for error in _aggregates(query, *run, tape)
        )
    else:
        errors = _listings(query, runs, results[0]["epoch"], settings)
    for result, error in zip(results, errors, strict=True):
        epoch = result["epoch"]
        if int(result["end_ns"]) != settings.end_ns(epoch):
            error = f"end_ns is {result['end_ns']}"
        start_ns = settings.end_ns(window(query, epoch).start - 1)
        if query.since and result.get("start_ns") != str(start_ns):
            error = f"start_ns is {result.get('start_ns')}"
        for key, told in log.told(window(query, epoch), settings).items():
            verdict.counts[f"results with: {key}"] += bool(told)
            if result.get(key) != told:
                error = f"{key}: {_difference(result.get(key) or [], told or [])}"
        verdict.counts["results that net amendments"] += log.netted(epoch) > 0
        if error:
            where = f"{name} epoch {epoch} from {result['relay']}"
            verdict.broken(Promise.EXACT, f"{where}: {error}; {query.text(settings.epoch_ns)}")
        if tape.settles(query, window(query, epoch)):
            verdict.counts[IN_FULL] += 1
        else:
            verdict.counts["results checked in part"] += 1
            text = json.dumps(result["rows"], sort_keys=True)
            opinions[query, epoch] = hashlib.sha256(text.encode()).digest()
        if "added" in result:
            verdict.counts["trades listed in results"] += len(result["added"])
            verdict.peak("trades: the largest window listed", result["size"])
    return opinions


def _runs(query: Query, results: list[Json], tape: Tape, log: Log) -> Iterator[Run]:
    for count, group in groupby(results, lambda result: log.netted(result["epoch"])):
        run = list(group)
        epochs = [result["epoch"] for result in run]
        reach = range(window(query, min(epochs)).start, max(epochs) + 1)
        yield run, log.applied(count, tape.matching(query, reach))


def _check_never_traded(subscriber: Subscriber, tape: Tape, verdict: Verdict) -> None:
    """The notice must hold for the result that it comes before."""
    for run in subscriber.runs:
        claims: dict[int, list[str]] = {}
        for event, _, _ in run.lines:
            if event["event"] == "never_traded":
                claims[event["query"]] = event["symbols"]
            elif event["event"] == "result":
                for symbol in claims.pop(event["query"], ()):
                    if tape.has_traded(
                        symbol, subscriber.queries[event["query"]].kinds, event["epoch"]
                    ):
                        verdict.broken(
                            Promise.EXACT,
                            f"{subscriber.name}: {symbol} had traded by epoch {event['epoch']}",
                        )


def _aggregates(
    query: Query, results: list[Json], matching: list[Trade], tape: Tape
) -> Iterator[str | None]:
    oracle = Aggregate(query, matching)
    for result in results:
        epoch, rows = result["epoch"], result["rows"]
        epochs = window(query, epoch)
        if tape.settles(query, epochs):
            yield _difference(rows, oracle.rows(epoch))
        elif (
            "count" in query.columns
            and not query.filtered
            and (count := sum(row["count"] for row in rows)) != tape.count(epochs, query)
        ):
            yield f"counts {count} trades, and the census {tape.count(epochs, query)}"
        elif query.grouped:
            known = [row for row in rows if row["symbol"] in tape.known]
            yield _difference(known, oracle.rows(epoch, tape.known))
        else:
            yield None


def _listings(
    query: Query, runs: Iterator[Run], first_epoch: int, settings: Settings
) -> Iterator[str | None]:
    before: tuple[Series, range] | None = None
    each = ((one, series) for run, trades in runs for series in [Series(trades)] for one in run)
    for result, series in each:
        epochs = window(query, result["epoch"])
        (start, stop), held, before = series.span(epochs), before, (series, epochs)
        if not result.get("reset"):
            if held is None:
                yield "the first result is no reset"
                continue
            oldest, kept = held[0].span(range(held[1].start, min(epochs.start, held[1].stop)))
            expired = kept - oldest
            if result["expired"] != expired:
                yield f"{result['expired']} expired, and {expired} should have"
                continue
        elif held and "repeated" in result:
            repeated = max(0, series.span(window(query, result["epoch"] - query.step))[1] - start)
            # A first result that a pipe repeats follows no other.
            if result["repeated"] != repeated and result["epoch"] != first_epoch:
                yield f"{result['repeated']} are said to be repeated, and {repeated} are"
                continue
        known = start if result.get("reset") or not held else series.span(held[1])[1]
        new = series.trades[max(start, known) : stop]
        added = [dict(fields) for fields in result["added"]]
        for fields, trade in zip(added, new, strict=False):
            # All that is known of a generated trade's time is its epoch.
            if trade.time_ns is None and settings.epoch_at(int(fields["time_ns"])) == trade.epoch:
                del fields["time_ns"]
        yield _difference(added, list(map(printed, new))) or (
            None if result["size"] == stop - start else f"size {result['size']}, not {stop - start}"
        )


def _difference(got: list[Json], expected: list[Json]) -> str | None:
    for one, other in zip_longest(got, expected):
        if one != other:
            return f"got {one}, expected {other}"
    return None
