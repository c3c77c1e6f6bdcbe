"""The little of vectors/encodings.md and crates/feed/README.md that hearing heads takes."""

FEED_PREAMBLE = b"TPF2"
FEED_HELLO, FEED_RECEIPT, FEED_BEAT, FEED_DATA = 0, 2, 3, 8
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


def announced_head(beat: bytes) -> bytes | None:
    """The signed head in a `Beat`, which follows a flag and a delegation."""
    if not beat[0]:
        return None
    start = _past_varints(beat, _past_varints(beat, 1, 1) + KEY_BYTES, 2) + SIGNATURE_BYTES
    lanes, end = varint(beat, _past_varints(beat, start, 2))
    if lanes == 0:  # marks format 2, and the count follows
        end = _past_varints(beat, end, 1)
    return beat[start : end + 2 * DIGEST_BYTES + SIGNATURE_BYTES]
