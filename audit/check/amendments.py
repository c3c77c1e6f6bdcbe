"""What the acknowledged busts and corrections make of the trades, by docs/amendments.md.

The census lists every trade that is amended, so its results show an amendment that was lost, signed
twice or signed without an acknowledgement.
"""

import csv
import json
from bisect import bisect_left
from itertools import zip_longest
from typing import NamedTuple

from audit import decimals
from audit.check.history import History
from audit.check.oracle import printed
from audit.check.verdict import Promise, Verdict
from audit.folder import Json, Settings
from audit.query import Query, Trade

PAGE_EPOCHS = 32
MOST = {"price": (-(2**63), 2**63 - 1), "qty": (0, 2**64 - 1)}


class Amendment(NamedTuple):
    epoch: int
    """The one that holds it."""
    was: Trade
    now: Trade | None


def _acks(history: History, run: Json) -> list[Json]:
    return list(map(json.loads, (history.folder / run["acks"]).read_bytes().splitlines()))


def _rows(history: History, run: Json) -> list[Json]:
    with (history.folder / f"{run['name']}.csv").open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def _signed_rows(history: History) -> list[tuple[int, int, Json]]:
    """Each row with its epoch and the time of its first acknowledgement."""
    seen, rows = set(), list[tuple[int, int, Json]]()
    for run in history.events["amended"]:
        if run["exit_code"] == 0 and run["name"] not in seen:
            seen.add(run["name"])
            acked = zip(_acks(history, run), _rows(history, run), strict=True)
            rows += [(ack["epoch"], run["at"], row) for ack, row in acked]
    return rows


def _was_undone(history: History, run: Json) -> bool:
    """Whether, during the run, a trade was back where its rows with no id could change it."""
    settings, rows, signed = history.settings, _rows(history, run), _signed_rows(history)
    for seq, last in {row["seq"]: row for row in rows}.items():
        starts = {(row["was_price"], row["was_qty"]) for row in rows if row["seq"] == seq}
        starts.discard((last["price"], last["qty"]))
        versions = [version for version in signed if version[2]["seq"] == seq]
        for (epoch, _, row), later in zip_longest(versions, versions[1:]):
            # An amendment is committed during the page that it ends.
            has_come = settings.end_ns(epoch - PAGE_EPOCHS) <= run["at"] + settings.clock_error_ns
            has_gone = later is not None and later[1] < run["began"]
            if (
                not last["id"]
                and (row["price"], row["qty"]) in starts
                and has_come
                and not has_gone
            ):
                return True
    return False


def read(history: History, trades: list[Trade]) -> list[Amendment]:
    """In the order of their epochs, and for one trade in the order in which they were made."""
    present, amendments = {trade.seq: trade for trade in trades}, []
    for epoch, _, row in _signed_rows(history):
        was, now = present[int(row["seq"])], None
        if row["action"] == "correct":
            price, qty = decimals.parse(row["price"]), decimals.parse(row["qty"])
            now = present[was.seq] = was._replace(price=price, qty=qty)
        amendments.append(Amendment(epoch, was, now))
    return sorted(amendments, key=lambda one: one.epoch)


def check(history: History, verdict: Verdict) -> None:
    settings, first_epochs = history.settings, dict[str, list[int]]()
    for run in history.events["amended"]:
        name, code = run["name"], run["exit_code"]
        is_ambiguous = code == 2 and name in first_epochs and _was_undone(history, run)
        if code != (2 if run["spoilt"] or is_ambiguous else 0):
            verdict.broken(Promise.AMENDED, f"{name} ended with {code}: see {name}.err")
        verdict.counts["files of amendments refused"] += code == 2
        if code:
            continue
        acks = _acks(history, run)
        epochs = [ack["epoch"] for ack in acks]
        if settings.end_ns(max(epochs)) > run["at"] + settings.clock_error_ns:
            verdict.broken(Promise.AMENDED, f"{name} was acknowledged before its epoch had ended")
        if name not in first_epochs:
            first_epochs[name] = epochs
            verdict.counts["amendments acknowledged"] += len(acks)
        elif epochs == first_epochs[name] and all(ack["repeat"] for ack in acks):
            verdict.counts["amendments repeated"] += len(acks)
        else:
            verdict.broken(Promise.AMENDED, f"{name} was in {first_epochs[name]}, and then {acks}")


class Log:
    """The amendments of one query's symbols and kinds."""

    def __init__(self, query: Query, amendments: list[Amendment]) -> None:
        self._query = query
        self._all = [one for one in amendments if query.selects(one.was)]
        self._epochs = [one.epoch for one in self._all]

    def netted(self, epoch: int) -> int:
        """How many of them the result of that epoch reflects."""
        last = epoch if self._query.as_of is None else self._query.as_of
        return bisect_left(self._epochs, last + 1) if self._query.amended else 0

    def applied(self, count: int, matching: list[Trade]) -> list[Trade]:
        """The trades that match after the first so many, given those that did as reported."""
        if not count:
            return matching
        versions = {one.was.seq: one.now for one in self._all[:count]}
        amended = (trade for trade in versions.values() if trade and self._query.matches(trade))
        return sorted([*(trade for trade in matching if trade.seq not in versions), *amended])

    def told(self, window: range, settings: Settings) -> Json:
        """The fields in which the result over that window tells of amendments."""
        query = self._query
        start, stop = (bisect_left(self._epochs, window.stop - ago) for ago in (query.step, 0))
        due = self._all[start:stop] if query.as_of is None else []
        if query.columns:
            return {"restated": _restated(due, settings) if due and _can_match(query) else None}
        amended = []
        for one in sorted(due, key=lambda one: one.was.seq):
            was, now = (printed(it) if it and query.matches(it) else None for it in one[1:])
            if was or now:
                in_window = query.amended and one.was.epoch in window
                amended.append({"was": was, "now": now, "in_window": in_window})
        return {"amended": amended or None}


def _restated(amendments: list[Amendment], settings: Settings) -> list[Json]:
    notices: dict[tuple[str, str, int], list[int]] = {}
    for epoch, was, _ in amendments:
        notices.setdefault((was.symbol, was.kind, epoch), []).append(was.epoch)
    spans = {(symbol, min(epochs) - 1, max(epochs)) for (symbol, *_), epochs in notices.items()}
    return [
        {"symbol": symbol, "from_ns": str(settings.end_ns(a)), "to_ns": str(settings.end_ns(b))}
        for symbol, a, b in sorted(spans)
    ]


def _can_match(query: Query) -> bool:
    """Whether any price and quantity meet its bounds."""

    def holds(column: str, value: int) -> bool:
        trade = Trade(0, 0, None, "", value, value, None, None)
        is_in_range = MOST[column][0] <= value <= MOST[column][1]
        return is_in_range and all(b.holds(trade) for b in query.bounds if b.column == column)

    near = [0, *(bound.value + step for bound in query.bounds for step in (-1, 0, 1))]
    return all(any(holds(column, value) for value in near) for column in MOST)
