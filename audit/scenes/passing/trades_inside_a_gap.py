"""One relay stops soon after the backup, and the other deletes what comes next. So a restore without
the witness's disk leaves a gap.

The key has changed since, so the stopped relay's trades must reach `salvage/`, even those of the page that it
never finished.
"""

import json
import signal
import time

from audit.scenes.rig import ANY_LOSS, OVERSTAYED, Rig, main, need, say, until

PAGE_EPOCHS = 32


def scene():
    with Rig(settings="epoch_ms = 50") as rig:
        stopped, forgetful = rig.relays
        forgetful.argv += ["--keep-trades=1s", "--keep-summaries=1s"]
        rig.up().must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        for ref in "in a file", "in the open page":
            time.sleep(2)
            until(lambda: rig.now_epoch() % PAGE_EPOCHS < 4, 5, 0.01)
            (ack,) = rig.publish([ref])
        need(rig.trades(ack["epoch"], ack["epoch"], "--relay", stopped.address), "the trade at the relay")
        stopped.kill(signal.SIGTERM)
        rig.must("keys", "rotate", "--operator", rig.operator)
        for number in range(80):
            rig.publish([f"deleted {number}"])
            time.sleep(0.15)
        rig.restore(rig.dir / "backup", erased=rig.witnesses)
        stopped.start()
        capped = rig.run("recover", "--operator", rig.operator, ANY_LOSS, "--salvage-gib", 0, timeout=25)
        if capped.returncode != OVERSTAYED or "--salvage-gib" not in capped.stderr:
            return f"the recovery does not wait at the limit: {capped.stdout} {capped.stderr}"
        say((done := rig.recover(ANY_LOSS)).stdout)
        if "earlier times may be refused" not in done.stderr:
            return f"the gap's cost is not reported: {done.stderr}"
        printed = rig.must("salvage", "--operator", rig.operator, *sorted(rig.home.glob("salvage/*.trades")))
        refs = [json.loads(line)["ref"] for line in printed.stdout.splitlines()]
        if refs[:2] != ["in a file", "in the open page"]:
            return f"the salvaged trades are {refs}"


main(scene)
