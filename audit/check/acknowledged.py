"""Acknowledged trades are signed first, and then kept exactly once."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate, pairwise

from audit import wire
from audit.check.history import History, Publication
from audit.check.oracle import printed
from audit.check.tape import Tape
from audit.check.verdict import Promise, Verdict
from audit.folder import MILLISECOND, SECOND
from audit.query import Trade

SIGNED_WITHIN_NS = 500 * MILLISECOND
BACKDATED_NS = 500 * MILLISECOND
"""A slow clock may hold exchange time back by 250 ms and a round trip."""


def check_dates(history: History, tape: Tape, verdict: Verdict) -> None:
    """Publishers start all through the run, and so during the exchange's outages too."""
    for event in history.events["publisher"]:
        if trade := tape.published.get(event["name"], {}).get(1):
            early = event["at"] - history.settings.clock_error_ns - (trade.time_ns or 0)
            if early > BACKDATED_NS:
                verdict.broken(Promise.NOT_BACKDATED, f"{trade} is {early} ns older than {event}")
            verdict.counts["first trades that had to wait over a second"] += -early > SECOND


def check_kept(history: History, tape: Tape, verdict: Verdict) -> None:
    def broken(evidence: str) -> None:
        verdict.broken(Promise.KEPT, evidence)

    for each in history.publications:
        for problem in _mishaps(each, tape.published[each.name]):
            broken(f"{each.name} {problem}")
    for one, other in pairwise(tape.own):
        if one.seq == other.seq or (one.time_ns or 0) > (other.time_ns or 0):
            broken(f"these acknowledgements conflict: {one} and {other}")

    listed = tape.listed
    by_seq = {fields["seq"]: fields for fields in listed}
    for seq, times in Counter(fields["seq"] for fields in listed).items():
        if times > 1:
            broken(f"the feed has trade {seq} {times} times")
    for trade in tape.own:
        found = by_seq.pop(trade.seq, None)
        if found != printed(trade):
            broken(f"{trade} was acknowledged, and the feed has {found}")
        elif (
            not trade.epoch
            == tape.epoch_of(trade.seq)
            == history.settings.epoch_at(trade.time_ns or 0)
        ):
            broken(f"{trade} does not lie in its epoch, by its time or by its number")
    for fields in by_seq.values():
        broken(f"the feed has {fields}, which nobody was told of")

    sent = tape.generated + len(tape.own)
    if tape.edges[-1] != sent:
        broken(f"{sent} trades were published, and the feed has {tape.edges[-1]}")
    verdict.counts["trades published"] = sent
    verdict.counts["trades with their acknowledgements checked"] = sum(
        len(each.acks) for each in history.publications
    )


def _mishaps(publication: Publication, trades: dict[int, Trade]) -> Iterator[str]:
    """The feed has its rows in order: all of them, or after a disaster the first so many."""
    count, acked = len(publication.rows), [ack.fields["row"] for ack in publication.acks]
    if list(trades) != list(range(1, 1 + (count if publication.finished else len(trades)))):
        yield f"has {count} rows, and the feed lacks some: it has {len(trades)}"
    if list(trades.values()) != sorted(trades.values()):
        yield "had its rows sequenced out of order"
    if acked != sorted(set(acked) & trades.keys()):
        yield "had a row acknowledged twice, out of order or without sending it"
    # Only the command asks again for the acknowledgements that a killed run missed.
    if publication.finished and not publication.endings[0]["library"] and len(acked) != count:
        yield f"has {len(acked)} acknowledgements of {count} rows"
    for ending in publication.endings:
        if ending["exit_code"] != 0 and not (
            ending["in_disaster"]
            and any(word in ending["said"] for word in ("restored", "revoked"))
        ):
            yield f"ended with {ending['exit_code']}: {ending['said']}"


def check_signed_first(history: History, verdict: Verdict) -> None:
    settings = history.settings
    acks = sorted(
        (ack.present_at, ack.fields["epoch"]) for each in history.publications for ack in each.acks
    )
    heads = [(e["at"], wire.varint(bytes.fromhex(e["head"]))[0]) for e in history.events["head"]]
    for how, sightings in ("acknowledged", acks), ("signed", heads):
        for seen, epoch in sightings:
            early = settings.end_ns(epoch) - seen - settings.clock_error_ns
            if early > 0:
                ms = early / MILLISECOND
                verdict.broken(Promise.SIGNED_FIRST, f"epoch {epoch} was {how} {ms} ms too soon")

    # While no other fault can hit the exchange, a stranger must hear the head in time.
    heads.sort()
    announced = list(accumulate((epoch for _, epoch in heads), max))
    calm = {epoch for one in history.events["owed"] for epoch in range(one["first"], one["last"])}
    for epoch, seen in {epoch: seen for seen, epoch in reversed(acks) if epoch in calm}.items():
        index = bisect_left(announced, epoch)
        wait = (heads[index][0] if index < len(heads) else history.events["end"][0]["at"]) - seen
        verdict.peak("ms: from an acknowledgement until its head was heard", wait // MILLISECOND)
        if wait > SIGNED_WITHIN_NS:
            verdict.broken(Promise.SIGNED_FIRST, f"epoch {epoch} was heard {wait} ns after its ack")

    # Whoever acknowledged has signed, so if all members answer, one of them has that epoch. A
    # member that has just restarted may not have signed it again, so the probe before counts too.
    newest = list(accumulate((epoch for _, epoch in acks), max))
    # Until `replace` ends, `status` may not ask the new member, which may lead.
    changes = [fault for fault in history.events["fault"] if fault["what"] == "replace member"]
    for before, probe in pairwise(history.events["probe"]):
        if any(one["started"] < probe["at"] and probe["started"] < one["at"] for one in changes):
            continue
        epochs = [
            node["epoch"] for node in probe["nodes"] + before["nodes"] if node["role"] == "exchange"
        ]
        seen = bisect_left(acks, (probe["started"],))
        if None in epochs or not seen or acks[seen - 1][0] < before["at"]:
            continue
        verdict.counts["probes that followed an acknowledgement"] += 1
        if max(epochs) < newest[seen - 1]:
            verdict.broken(
                Promise.SIGNED_FIRST,
                f"epoch {newest[seen - 1]} was acknowledged before {probe['started']}, "
                f"when no member had signed past {max(epochs)}",
            )
