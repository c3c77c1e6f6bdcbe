"""The exchange starts after a day in which it signed nothing. In the control that is a minute."""

import time

from audit.scenes.rig import CONTROL, Rig, main, say


def scene():
    genesis = (int(time.time()) - (60 if CONTROL else 86_400)) * 10**9
    with Rig(relays=1, settings=f"genesis_ns = {genesis}") as rig:
        began = time.time()
        [node.start() for node in rig.members + rig.followers]
        done = rig.run("publish", "--to", rig.publisher, "--stream", "last", rig.csv("a.csv", ["a"]), timeout=20)
        took = time.time() - began
        say(f"publish exits {done.returncode} after {took:.0f} s")
        if took > 6:
            return f"all members were up, and took no trade for {took:.0f} s or more"


main(scene)
