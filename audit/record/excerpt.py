"""Has the generator repeat its trades as CSV, and keeps those that the checker will read.

It runs as a process of its own beside the recording, since a fast market takes minutes to repeat.
Each line that it prints is a row's number, from 0, and the row. The last is the number of rows.
"""

import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from audit.folder import Settings, market_arguments

CHUNK_BYTES = 1 << 22


def excerpt(chunks: Iterable[bytes], settings: Settings) -> Iterator[bytes]:
    """`chunks` hold whole rows. It keeps tracked symbols, negative prices and the whole spans."""
    needles = [f"\n{symbol},".encode() for symbol in settings.tracked] + [b",-"]
    spans = settings.whole_spans()
    total = 0
    for chunk in chunks:
        first, total = total, total + chunk.count(b"\n")
        kept = dict(_lines_with(b"\n" + chunk, needles))
        if inside := [span for span in spans if span.start < total and span.stop > first]:
            lines = chunk.splitlines()
            for span in inside:
                rows = range(max(span.start, first) - first, min(span.stop, total) - first)
                kept.update((row, lines[row]) for row in rows)
        yield b"".join(b"%d,%b\n" % (first + row, kept[row]) for row in sorted(kept))
    yield b"%d\n" % total


def _lines_with(text: bytes, needles: list[bytes]) -> Iterator[tuple[int, bytes]]:
    """The number and contents of each line with a needle. `text` starts with a line break."""
    starts = set()
    for needle in needles:
        at = text.find(needle)
        while at >= 0:
            starts.add(text.rfind(b"\n", 0, at + 1))
            at = text.find(needle, at + 1)
    number = counted_to = 0
    for start in sorted(starts):
        number += text.count(b"\n", counted_to, start)
        counted_to = start
        yield number, text[start + 1 : text.index(b"\n", start + 1)]


def _generated(program: str, settings: Settings) -> Iterator[bytes]:
    argv = [program, *market_arguments(settings.seed, settings.rate, settings.seconds)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()  # the header
        while chunk := process.stdout.read(CHUNK_BYTES):
            yield chunk + process.stdout.readline()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, argv)


def main(program: str, folder: str) -> None:
    settings = Settings.load(Path(folder))
    sys.stdout.buffer.writelines(excerpt(_generated(program, settings), settings))


if __name__ == "__main__":
    main(*sys.argv[1:])
