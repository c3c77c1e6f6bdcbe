"""Runs the scenes of the README's known issues, each with a network and cores of its own. Needs root.

    TICKPROOF=target/release/tickproof python3 known-issues/run.py [--control] [SCENE.py]...

Each scene is expected to fail. One that does not may have lost a race, so it is only reported. One that crashes fails
this run. With --control each leaves its trigger out, and must pass.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from queue import Queue

CORES_A_SCENE = 2
LIMIT_S = 300


def play(scene: Path, flags: list[str], cores: list[int]) -> tuple[int, list[str]]:
    """The scene's exit code and lines."""
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    private = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        argv = [*pinned, *private, sys.executable, "-B", str(scene), *flags]
        child = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        with suppress(subprocess.TimeoutExpired):
            child.wait(LIMIT_S)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        output.seek(0)
        return child.wait(), output.read().splitlines() or [""]


def judge(scene: Path, control: bool, lanes: Queue[list[int]]) -> bool:
    cores = lanes.get()
    try:
        code, lines = play(scene, ["--control"] * control, cores)
    finally:
        lanes.put(cores)
    if code == 1 and lines[-1].startswith("BUG: ") and not control:
        print(f"failed as expected  {scene.stem}: {lines[-1].removeprefix('BUG: ')}", flush=True)
    elif code == 0:
        print(f"{'passed' if control else 'did not show':18}  {scene.stem}", flush=True)
    else:
        print(f"WENT WRONG          {scene.stem}", *lines[-40:], sep="\n    ", flush=True)
        return False
    return True


def main() -> int:
    every = sorted(path for path in Path(__file__).parent.glob("*.py") if path.stem not in ("rig", "run"))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="*", type=Path, default=every)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    count = max(1, min(len(cores) // CORES_A_SCENE, len(options.scenes)))
    lanes: Queue[list[int]] = Queue()
    for lane in range(count):
        lanes.put(cores[lane::count])
    with ThreadPoolExecutor(count) as pool:
        sound = list(pool.map(lambda scene: judge(scene, options.control, lanes), options.scenes))
    return 0 if all(sound) else 1


if __name__ == "__main__":
    sys.exit(main())
