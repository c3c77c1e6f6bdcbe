"""A trade waits for longer than the witnesses keep trades, and one of the two that were down returns with a new folder.

In the control they keep trades for the usual time.
"""

import json
import time

from audit.scenes.rig import CONTROL, PROGRAM, Rig, main, need, until


def scene():
    with Rig(members=1, relays=0, witnesses=3, settings="epoch_ms = 20") as rig:
        for witness in rig.witnesses:
            witness.argv += [] if CONTROL else ["--keep-trades=1s"]
        (erased, *others), acks = rig.up().witnesses, rig.dir / "held.acks"
        for witness in erased, *others[1:]:
            witness.kill()
        argv = [PROGRAM, "publish", "--to", rig.publisher, "--stream", "held", "--acks", acks]
        publisher = rig.spawn([*argv, rig.csv("held.csv", ["held"])], rig.dir / "publish.log")
        time.sleep(10)
        erased.wipe()
        erased.start(), others[1].start()
        need(until(lambda: publisher.poll() == 0, 60), "the acknowledgement")
        epoch = json.loads(acks.read_text())["epoch"]
        if sum(bool(rig.trades(epoch, epoch, "--relay", witness.address)) for witness in rig.witnesses) < 2:
            return "a trade was acknowledged that most witnesses do not hold"


main(scene)
