"""Compares the signed heads in all recordings, read by docs/clients.md and docs/protocol.md."""

from collections import defaultdict
from collections.abc import Iterator

from audit.check.history import History
from audit.check.verdict import Promise, Verdict

PREAMBLE_BYTES = len("TPR1") + 32
HEAD = 4
COMPARED = "epochs whose heads came from two members or more"


def check(history: History, verdict: Verdict) -> None:
    seen: dict[int, dict[bytes, set[str]]] = defaultdict(lambda: defaultdict(set))
    for path in history.folder.glob("*.rec"):
        for head in _heads(path.read_bytes()):
            seen[_varint(head, 0)[0]][head].add(path.stem)
    for epoch, heads in sorted(seen.items()):
        if len(heads) > 1:
            ways = "; ".join(f"{head.hex()} at {sorted(names)}" for head, names in heads.items())
            verdict.broken(Promise.ONE_HEAD, f"epoch {epoch}: {ways}")
        witnesses = {name for names in heads.values() for name in names if "witness" in name}
        verdict.counts[COMPARED] += len(witnesses) > 1


def _heads(recording: bytes) -> Iterator[bytes]:
    at = PREAMBLE_BYTES
    while at < len(recording):
        length, at = _varint(recording, at)
        if recording[at] == HEAD:
            yield recording[at + 1 : at + length]
        at += length


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (data[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 0x80:
            return value, at
