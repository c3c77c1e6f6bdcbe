"""The little of docs/protocol.md, docs/feed.md and docs/clients.md that finding heads takes."""

from collections.abc import Iterator

FEED_HELLO, FEED_PING, FEED_HAVE = 0, 1, 4
RECORDED_HEAD = 4
RECORDING_PREAMBLE_BYTES = len("TPR1") + 32
KEY_BYTES, DIGEST_BYTES, SIGNATURE_BYTES = 32, 32, 64


def varint(data: bytes, at: int = 0) -> tuple[int, int]:
    """The value, and where the next field starts."""
    value = shift = 0
    while True:
        value |= (data[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 0x80:
            return value, at


def _past_varints(data: bytes, at: int, count: int) -> int:
    for _ in range(count):
        at = varint(data, at)[1]
    return at


def feed_frame(kind: int, payload: bytes = b"") -> bytes:
    return (1 + len(payload)).to_bytes(4, "little") + bytes([kind]) + payload


def announced_head(have: bytes) -> bytes:
    """The signed head in a `Have`, which follows a delegation."""
    start = _past_varints(have, _past_varints(have, 0, 1) + KEY_BYTES, 2) + SIGNATURE_BYTES
    return have[start : _past_varints(have, start, 3) + 2 * DIGEST_BYTES + SIGNATURE_BYTES]


def recorded_heads(recording: bytes) -> Iterator[bytes]:
    at = RECORDING_PREAMBLE_BYTES
    while at < len(recording):
        length, at = varint(recording, at)
        if recording[at] == RECORDED_HEAD:
            yield recording[at + 1 : at + length]
        at += length
