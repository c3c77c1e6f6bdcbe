"""One member of three is down, and another is killed and started again at once, with its disk intact."""

import time

from audit.scenes.rig import Rig, main, say


def scene():
    with Rig() as rig:
        rig.up().publish(["a"])
        down, crashed, _ = rig.members
        down.kill()
        rig.publish(["b"])
        time.sleep(2)
        crashed.kill()
        crashed.start()
        done = rig.run("publish", "--to", rig.publisher, "--stream", "last", rig.csv("c.csv", ["c"]), timeout=30)
        say("publish exits", done.returncode, "; the restarted member says:", crashed.http("/readyz"))
        if done.returncode != 0:
            return "two of three members are up, and nothing was signed for 30 s"


main(scene)
