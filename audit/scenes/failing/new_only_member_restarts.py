"""The only member is replaced, and the new node restarts just as it takes over.

The moment is a fraction of a second long, so several are tried. In the control the replacement has finished first.
"""

import time

from audit.scenes.rig import CONTROL, PROGRAM, Rig, main, need, until


def halts(delay):
    with Rig(members=1, relays=1) as rig:
        rig.up().publish(["a"])
        old, new = rig.members[0], rig.member("exchange-1")
        rig.must("members", "prepare", "--operator", rig.operator, "--address", new.address, "--feed", new.feed)
        rig.members.append(new.start())
        need(until(lambda: "catching up" in new.log.read_text(), 30), "the new node to start")
        time.sleep(1)
        argv = [PROGRAM, "members", "replace", "--operator", rig.operator, old.name, new.name]
        replace = rig.spawn(argv, rig.dir / "replace.log")
        need(until(lambda: "caught up" in new.log.read_text(), 30, 0.005), "the new node to catch up")
        replace.wait(60) if CONTROL else time.sleep(delay)
        new.kill()
        new.start()
        if rig.run("publish", "--to", rig.publisher, rig.csv("b.csv", ["b"]), timeout=15).returncode == 0:
            return False
        need("only exchange-0 has the newest log" in new.log.read_text(), "the known cause of the halt")
        old.kill()
        old.start()
        rig.publish(["c"])
        return True


def scene():
    if any(halts(delay) for delay in ([0] if CONTROL else [0.4, 0.3, 0.5, 0.2, 0.6])):
        return "both nodes are up with intact disks, and nothing was signed until the old one restarted"


main(scene)
