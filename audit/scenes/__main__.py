"""Plays the scenes side by side, each with a network and cores of its own. It needs root.

    TICKPROOF=target/release/tickproof python3 -m audit.scenes [NAME]...

A scene in `passing` must find the system right. One in `failing` must show its fault, and its
control, which leaves the trigger out, must find the system right. One in `racy` may give either verdict.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from queue import Queue

CORES_A_SCENE = 2
LIMIT_S = 300
PRIVATE_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Play:
    scene: Path
    control: bool = False

    def run(self, cores: list[int]) -> tuple[int, list[str]]:
        """The scene's exit code and lines."""
        module = f"{__package__}.{self.scene.parent.name}.{self.scene.stem}"
        argv = ["taskset", "--cpu-list", ",".join(map(str, cores)), *PRIVATE_NETWORK]
        argv += [sys.executable, "-B", "-m", module, *["--control"] * self.control]
        with tempfile.TemporaryFile("w+", errors="replace") as out:
            child = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
            with suppress(subprocess.TimeoutExpired):
                child.wait(LIMIT_S)
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            out.seek(0)
            return child.wait(), out.read().splitlines() or [""]

    def went_as_expected(self, code: int, last_line: str) -> bool:
        shows_fault = code == 1 and last_line.startswith("BUG: ")
        if self.scene.parent.name == "failing" and not self.control:
            return shows_fault
        return (code == 0 and last_line.startswith("OK: ")) or (shows_fault and self.scene.parent.name == "racy")


def judge(play: Play, lanes: Queue[list[int]]) -> bool:
    cores, began = lanes.get(), time.monotonic()
    try:
        code, lines = play.run(cores)
    finally:
        lanes.put(cores)
    title = f"{play.scene.stem}{', control' * play.control} ({time.monotonic() - began:.0f} s)"
    if expected := play.went_as_expected(code, lines[-1]):
        print(f"as expected  {title}: {lines[-1]}", flush=True)
    else:
        print("\n    ".join([f"UNEXPECTED   {title}", *lines[-40:]]), flush=True)
    return expected


def main() -> int:
    every = {path.stem: path for path in sorted(Path(__file__).parent.glob("*/[a-z]*.py"))}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(every), metavar="NAME")
    names = parser.parse_args().names
    if unknown := set(names) - set(every):
        parser.error(f"no scene is called {min(unknown)}; choose from {', '.join(every)}")
    scenes = [every[name] for name in names]
    plays = [Play(scene) for scene in scenes]
    plays += [Play(scene, control=True) for scene in scenes if scene.parent.name == "failing"]

    cores = sorted(os.sched_getaffinity(0))
    count = max(1, min(len(cores) // CORES_A_SCENE, len(plays)))
    lanes: Queue[list[int]] = Queue()
    for lane in range(count):
        lanes.put(cores[lane::count])
    with ThreadPoolExecutor(count) as pool:
        expected = list(pool.map(lambda play: judge(play, lanes), plays))
    return 0 if all(expected) else 1


if __name__ == "__main__":
    sys.exit(main())
