"""Compares the heads that the members announced, and those that subscribers accepted."""

from collections import defaultdict

from audit import wire
from audit.check.history import History
from audit.check.verdict import Promise, Verdict

COMPARED = "epochs whose heads came from two members or more"


def check(history: History, verdict: Verdict) -> None:
    sightings = [(bytes.fromhex(e["head"]), e["member"]) for e in history.events["head"]]
    members = {member for _, member in sightings}
    for path in history.folder.glob("*.rec"):
        sightings += [(head, path.stem) for head in wire.recorded_heads(path.read_bytes())]
    seen: dict[int, dict[bytes, set[str]]] = defaultdict(lambda: defaultdict(set))
    for head, source in sightings:
        seen[wire.varint(head)[0]][head].add(source)
    for epoch, heads in sorted(seen.items()):
        if len(heads) > 1:
            ways = "; ".join(f"{head.hex()} at {sorted(names)}" for head, names in heads.items())
            verdict.broken(Promise.ONE_HEAD, f"epoch {epoch}: {ways}")
        verdict.counts[COMPARED] += len(members & set().union(*heads.values())) > 1
