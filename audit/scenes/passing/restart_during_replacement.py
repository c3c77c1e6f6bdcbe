"""A dead member is being replaced, and the other three nodes crash and come back with their disks."""

import time

from audit.scenes.rig import PROGRAM, Rig, main, need, say, until


def scene():
    with Rig(relays=1) as rig:
        rig.up().publish(["a"])
        dead, new = rig.members.pop(), rig.member("exchange-3")
        dead.kill()
        rig.must("members", "prepare", "--operator", rig.operator, "--address", new.address, "--feed", new.feed)
        rig.members.append(new.start())
        time.sleep(1)
        need(until(lambda: rig.now_epoch() % 32 == 3, 5, 0.01), "a page's start")
        argv = [PROGRAM, "members", "replace", "--operator", rig.operator, dead.name, new.name]
        replace = rig.spawn(argv, rig.dir / "replace.log")
        time.sleep(1)
        replace.kill()
        [node.kill() for node in rig.members]
        [node.start() for node in rig.members]
        done = rig.run("publish", "--to", rig.publisher, "--stream", "last", rig.csv("b.csv", ["b"]), timeout=25)
        say("publish exits", done.returncode, rig.members[0].http("/readyz"))
        if done.returncode != 0:
            return "three nodes are up with intact disks, and nothing was signed for 25 s"


main(scene)
