"""One member of three is down, and one of the other two has a clock that is 1 s fast.

In the control all three are up, and the wrong clock is outvoted.
"""

import time

from audit.scenes.rig import CONTROL, Rig, false_clock, main, say


def scene():
    with Rig(relays=1) as rig:
        clock = rig.dir / "clock"
        rig.members[1].env = false_clock(clock, monotonic=False)
        rig.up().publish(["a"])
        clock.write_text("+1\n")
        if not CONTROL:
            rig.members[0].kill()
        time.sleep(2)
        done = rig.run("publish", "--to", rig.publisher, "--stream", "last", rig.csv("b.csv", ["b"]), timeout=15)
        say("publish exits", done.returncode, [node.http("/readyz") for node in rig.members[1:]])
        if done.returncode != 0:
            return "a majority is up, one clock is wrong, and nothing was signed for 15 s"


main(scene)
