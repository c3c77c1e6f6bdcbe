"""Compares the heads that the members and the honest relays announced."""

from collections import defaultdict

from audit import wire
from audit.check.history import History
from audit.check.verdict import Promise, Verdict
from audit.folder import Json

COMPARED = "epochs whose heads came from two nodes or more"


def _is_lost(head: Json, epoch: int, loss: Json) -> bool:
    """Whether a member announced it after the backup, and lost it before any relay had it."""
    return head["node"] in loss["nodes"] and epoch >= loss["first"] and head["at"] < loss["before"]


def check(history: History, verdict: Verdict) -> None:
    seen: dict[int, dict[bytes, set[str]]] = defaultdict(lambda: defaultdict(set))
    for event in history.events["head"]:
        head = bytes.fromhex(event["head"])
        epoch = wire.varint(head)[0]
        if not any(_is_lost(event, epoch, loss) for loss in history.events["lost heads"]):
            seen[epoch][head].add(event["node"])
    for epoch, heads in sorted(seen.items()):
        if len(heads) > 1:
            ways = "; ".join(f"{head.hex()} at {sorted(names)}" for head, names in heads.items())
            verdict.broken(Promise.ONE_HEAD, f"epoch {epoch}: {ways}")
        verdict.counts[COMPARED] += len(set().union(*heads.values())) > 1
