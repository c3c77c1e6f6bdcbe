"""Every member's disk is rolled back to an image, while the witness and the relay are silent for longer than 3 s.

The feed is over a minute old. An image keeps no sign of being a copy, so these copies leave out `birth`.
"""

import shutil
import signal
import time

from audit.scenes.rig import Rig, main, need, say


def scene():
    with Rig(relays=1, settings=f"genesis_ns = {time.time_ns() - 61 * 10**9}") as rig:
        rig.up()
        [node.kill() for node in rig.members]
        for node in rig.members:
            shutil.copytree(node.data, rig.dir / f"old-{node.name}", copy_function=shutil.copy)
            (rig.dir / f"old-{node.name}/raft/birth").unlink(missing_ok=True)
        [node.start() for node in rig.members]
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the trade at the relay")
        [node.kill() for node in rig.members]
        [node.send(signal.SIGSTOP) for node in rig.followers]
        for node in rig.members:
            shutil.rmtree(node.data)
            (rig.dir / f"old-{node.name}").rename(node.data)
        [node.start() for node in rig.members]
        time.sleep(10)
        if any(node.ready() for node in rig.members):
            return "the members sign again, although their only witness is silent"
        [node.send(signal.SIGCONT) for node in rig.followers]
        rig.recover()
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a relay holds is signed away, and its number is used again"


main(scene)
