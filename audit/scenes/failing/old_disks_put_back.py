"""Every member's disk is rolled back to an image, while the relay is silent for longer than 3 s.

The image is the folder itself, which is set aside while the members run on a copy.
The control leaves the relay running.
"""

import shutil
import signal

from audit.scenes.rig import CONTROL, Rig, main, need, say


def scene():
    with Rig(relays=1) as rig:
        rig.up()
        [node.kill() for node in rig.members]
        [shutil.copytree(node.data.rename(rig.dir / f"old-{node.name}"), node.data) for node in rig.members]
        [node.start() for node in rig.members]
        (relay,), (ack,) = rig.relays, rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the trade at the relay")
        [node.kill() for node in rig.members]
        relay.send(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        for node in rig.members:
            shutil.rmtree(node.data)
            (rig.dir / f"old-{node.name}").rename(node.data)
        [node.start() for node in rig.members]
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a relay holds is signed away, and its number is used again"


main(scene)
