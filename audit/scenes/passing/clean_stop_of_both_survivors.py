"""One member of three is down, and the other two are both stopped with SIGTERM, and then started."""

import signal

from audit.scenes.rig import Rig, main, need, say, until


def scene():
    with Rig() as rig:
        rig.up().publish(["a"])
        down, *survivors = rig.members
        down.kill()
        rig.publish(["b"])
        need(until(lambda: all(node.ready() for node in survivors), 20), "two working members")
        [node.kill(signal.SIGTERM) for node in survivors]
        [node.start() for node in survivors]
        done = rig.run("publish", "--to", rig.publisher, "--stream", "last", rig.csv("c.csv", ["c"]), timeout=15)
        say("publish exits", done.returncode, [node.http("/readyz") for node in survivors])
        if done.returncode != 0:
            return "two of three members are up after clean stops, and nothing was signed for 15 s"


main(scene)
