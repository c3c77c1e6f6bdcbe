"""Child processes and threads that fail loudly and never outlive the audit."""

import subprocess
import threading
from collections.abc import Callable, Sequence
from pathlib import Path

Process = subprocess.Popen[bytes]
STOP_TIMEOUT_S = 30
SUBSCRIBERS, DATAGRAMS_ONLY = 61_030, 61_031
"""Group ids, by which a sandbox cuts subscribers off, and keeps some from opening any stream."""
FAKETIME_PATTERN = "*/faketime/libfaketimeMT.so.1"


class AuditError(Exception):
    """The audit itself could not go on, so it says nothing about the promises."""


class Children:
    """Starts processes and threads. Leaving the `with` block ends them, and only them."""

    def __init__(self) -> None:
        self.closing = threading.Event()
        self._processes: list[Process] = []
        self._failures: list[BaseException] = []
        self._lock = threading.Lock()

    def __enter__(self) -> "Children":
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self.closing.set()
        for process in self._processes:
            process.kill()
            process.wait()

    def start(
        self,
        argv: Sequence[str | Path],
        log: Path,
        out: Path | None = None,
        env: dict[str, str] | None = None,
        group: int | None = None,
    ) -> Process:
        with self._lock, log.open("ab") as errors, (out or log).open("ab") as output:
            if self.closing.is_set():
                raise AuditError("the audit is ending")
            process = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=output, stderr=errors, env=env, group=group
            )
            self._processes.append(process)
            return process

    def thread(self, work: Callable[[], object]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except BaseException as failure:
                self._failures.append(failure)

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def raise_failures(self) -> None:
        """Raises what any thread has raised."""
        if self._failures:
            raise self._failures[0]


def wait(process: Process, timeout_s: float = STOP_TIMEOUT_S) -> int | None:
    """The exit code, or None if the process overstayed and had to be killed."""
    try:
        return process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
        return None


def false_clock(offset_file: Path) -> dict[str, str]:
    """Variables that shift a process's wall clock by the seconds in a file, as in `+3600`."""
    library = next(Path("/usr/lib").glob(FAKETIME_PATTERN), None)
    if library is None:
        raise AuditError("wrong clocks need libfaketime: install it, or pass --plain")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def replace_text(path: Path, text: str) -> None:
    """Changes a file that another process reads, with no moment at which it is half written."""
    draft = path.with_name(path.name + ".draft")
    draft.write_text(text + "\n")
    draft.replace(path)
