"""The key is rotated after the last backup, and the exchange is restored with its relays running.

The control takes the backup after the rotation.
"""

import time

from audit.scenes.rig import CONTROL, Rig, main, say


def scene():
    with Rig() as rig:
        rig.up().publish(["a"])
        steps = [["backup", "--to", rig.dir / "backup"], ["keys", "rotate"]]
        for step in steps[::-1] if CONTROL else steps:
            rig.must(*step, "--operator", rig.operator)
        time.sleep(1)
        [node.kill() for node in rig.members]
        for node in rig.members:
            node.wipe()
            rig.must("restore", "--config", node.config, "--from", rig.dir / "backup")
        [node.start() for node in rig.members]
        done = rig.run("publish", "--to", rig.publisher, rig.csv("b.csv", ["b"]), timeout=20)
        say("publish exits", done.returncode, [node.http("/readyz") for node in rig.members])
        if done.returncode != 0:
            return "all members are up, and nothing was signed for 20 s after the restore"


main(scene)
