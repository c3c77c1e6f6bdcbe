"""Has the generator repeat its trades as CSV, and keeps those that the checker will read.

It runs as a process of its own beside the recording, since a fast market takes minutes to repeat.
Each line that it prints is a row's number, from 0, and the row. The last is the number of rows.
"""

import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from audit.folder import LARGE_DIGITS, Settings, market_arguments

CHUNK_BYTES = 1 << 24


def excerpt(chunks: Iterable[bytes], settings: Settings) -> Iterator[bytes]:
    """Keeps tracked symbols, negative prices, large trades and the whole spans.

    `chunks` hold whole rows.
    """
    pattern = f"^({'|'.join(settings.tracked)}),|,-|^[^,]*,[^,]*,[0-9]{{{LARGE_DIGITS}}}"
    spans = settings.whole_spans()
    total = 0
    for chunk in chunks:
        first, total = total, total + chunk.count(b"\n")
        kept = dict(_lines_matching(chunk, pattern))
        if inside := [span for span in spans if span.start < total and span.stop > first]:
            lines = chunk.splitlines()
            for span in inside:
                rows = range(max(span.start, first) - first, min(span.stop, total) - first)
                kept.update((row, lines[row]) for row in rows)
        yield b"".join(b"%d,%b\n" % (first + row, kept[row]) for row in sorted(kept))
    yield b"%d\n" % total


def _lines_matching(text: bytes, pattern: str) -> Iterator[tuple[int, bytes]]:
    """Each such line, and its number from 0. Python's own expressions are too slow for this."""
    argv, env = ["grep", "-naE", pattern], os.environ | {"LC_ALL": "C"}
    found = subprocess.run(argv, input=text, stdout=subprocess.PIPE, env=env, check=False)
    if found.returncode not in (0, 1):
        found.check_returncode()
    for line in found.stdout.splitlines():
        number, _, row = line.partition(b":")
        yield int(number) - 1, row


def _generated(program: str, settings: Settings) -> Iterator[bytes]:
    argv = [program, *market_arguments(settings.seed, settings.rate, settings.seconds)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()  # the header
        while chunk := process.stdout.read(CHUNK_BYTES):
            yield chunk + process.stdout.readline()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, argv)


def main(folder: str, program: str) -> None:
    settings = Settings.load(Path(folder))
    chunks = _generated(program, settings)
    sys.stdout.buffer.writelines(excerpt(chunks, settings))


if __name__ == "__main__":
    main(*sys.argv[1:])
