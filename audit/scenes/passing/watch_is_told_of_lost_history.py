"""A recovery gives up history that `watch` has delivered, to files, to `--exec` and to a pipe.

Each is told once, gets the result that was due, and is not told again after a further restart.
"""

import json
import re

from audit.scenes.rig import ANY_LOSS, PROGRAM, Rig, main, need, until

TRADES = "SELECT * FROM trades WINDOW 60s"
EXEC = ("--json", "--exec", "cat")
OUTPUTS = {"json": ("--json",), "plain": (), "exec": EXEC, "after": ("--json",), "live": EXEC}


def events(rig, name):
    """Each result as its epoch and timeline, and None for each `rewritten`."""
    found = []
    for line in (rig.dir / name).read_text().split("\n")[:-1]:
        numbers = {key: int(value) for key, value in re.findall(r'(epoch|size|timeline)(?:":|=)(\d+)', line)}
        if "rewritten" in line:
            found.append(None)
        elif "size" in numbers:
            found.append((numbers["epoch"], numbers.get("timeline", 0)))
    return found


def start(rig, name):
    (rig.dir / name).touch()
    place = ["--cursor", rig.dir / f"{name}.cursor"]
    if name == "after":
        place = [f"--after=0={epoch}@{timeline}" for epoch, timeline in events(rig, name)[-1:]]
    argv = [PROGRAM, "watch", "--feed", rig.feed, "--from", 0, *place, *OUTPUTS[name], TRADES]
    return rig.spawn(argv, rig.dir / f"{name}.log", rig.dir / name)


def catch_up_and_stop(rig, name, process):
    present = rig.now_epoch()
    need(until(lambda: any(it and it[0] > present for it in events(rig, name)), 40), f"{name} to catch up")
    is_file = name in ("json", "plain")
    process.kill() if is_file else process.terminate()
    process.wait()
    if is_file:
        # As after a power cut, the place must be read back from the file.
        cursor = json.loads((rig.dir / f"{name}.cursor").read_text())
        cursor["queries"][0] |= cursor["output"]["places"][0]
        (rig.dir / f"{name}.cursor").write_text(json.dumps(cursor))


def run_each(rig):
    for name in OUTPUTS.keys() - {"live"}:
        catch_up_and_stop(rig, name, start(rig, name))


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up()
        live = start(rig, "live")
        rig.publish(["kept"])
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        rig.publish(["lost"])
        run_each(rig)

        rig.restore(rig.dir / "backup", erased=rig.followers)
        rig.must("recover", "--operator", rig.operator, ANY_LOSS, timeout=90)
        run_each(rig)
        run_each(rig)
        catch_up_and_stop(rig, "live", live)

        for name in OUTPUTS:
            found = events(rig, name)
            if found.count(None) != 1:
                return f"{name} was told {found.count(None)} times"
            told = found.index(None)
            found.remove(None)
            if found != [(epoch, int(epoch >= told)) for epoch in range(len(found))]:
                return f"{name} was told before result {told} of {found}"


main(scene)
