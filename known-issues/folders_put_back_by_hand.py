"""Copies of every member's data folder are put back by hand, while the relay is silent for longer than 3 s.

The control leaves the relay running.
"""

import shutil
import signal

from rig import CONTROL, Rig, main, need, say


def scene():
    with Rig(relays=1) as rig:
        rig.up()
        [node.kill() for node in rig.members]
        [shutil.copytree(node.data, rig.dir / f"copy-{node.name}") for node in rig.members]
        [node.start() for node in rig.members]
        (relay,), (ack,) = rig.relays, rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the trade at the relay")
        [node.kill() for node in rig.members]
        relay.send(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        for node in rig.members:
            shutil.rmtree(node.data)
            shutil.copytree(rig.dir / f"copy-{node.name}", node.data)
        [node.start() for node in rig.members]
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a relay holds is signed away, and its number is used again"


main(scene)
