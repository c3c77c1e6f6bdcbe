"""A trade waits for longer than a witness keeps trades, and that witness returns with a new folder.

In the control it keeps trades for the usual time.
"""

import json
import time

from audit.scenes.rig import CONTROL, PROGRAM, Rig, main, need, until


def scene():
    flags = [] if CONTROL else ["--keep-trades=1s"]
    with Rig(members=1, relays=1, archive=True, witnesses=1, settings="epoch_ms = 20", relay_flags=flags) as rig:
        (witness,), acks = rig.up().witnesses, rig.dir / "held.acks"
        for relay in rig.relays:
            relay.kill()
        argv = [PROGRAM, "publish", "--to", rig.publisher, "--stream", "held", "--acks", acks]
        publisher = rig.spawn([*argv, rig.csv("held.csv", ["held"])], rig.dir / "publish.log")
        time.sleep(10)
        witness.wipe()
        need(until(witness.start().ready, 60), "the witness")
        if not until(lambda: publisher.poll() == 0, 30):
            return None
        epoch = json.loads(acks.read_text())["epoch"]
        if not rig.trades(epoch, epoch, "--relay", witness.address):
            return "a trade was acknowledged that no witness holds"


main(scene)
