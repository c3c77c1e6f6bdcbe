"""Dates the lines that other processes write, by watching their files grow.

The recorder may itself be descheduled, so it never claims to know when a line was written. It
notes a time before which the line was absent, and one by which it was there.
"""

import json
import threading
import time
from pathlib import Path

POLL_S = 0.01


class Growth:
    def __init__(self, folder: Path) -> None:
        self._log = folder / "growth.jsonl"
        # Each file's label, its size, and a time before that was read.
        self._seen: dict[Path, tuple[str, int, int]] = {}
        self._lock = threading.Lock()

    def follow(self, path: Path, label: str, start: int = 0) -> None:
        """Call this before the writer starts. `label` tells apart the writers of one file."""
        path.touch()
        with self._lock:
            self._seen[path] = (label, start, time.time_ns())

    def drop(self, path: Path) -> None:
        """Call this after the writer has ended."""
        self.poll()
        with self._lock:
            del self._seen[path]

    def poll(self) -> None:
        with self._lock, self._log.open("a") as log:
            for path, (label, old_size, absent_at) in self._seen.items():
                before = time.time_ns()
                size = max(path.stat().st_size, old_size)
                if size > old_size:
                    log.write(json.dumps([label, size, absent_at, time.time_ns()]) + "\n")
                self._seen[path] = (label, size, before)

    def run(self, until: threading.Event) -> None:
        while not until.wait(POLL_S):
            self.poll()
