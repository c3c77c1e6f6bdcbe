"""The member and the listed relay go back to before the first own relay, and both witnesses are down.

In the control the listed relay keeps its folder.
"""

import shutil

from audit.scenes.images import roll_back, take_image
from audit.scenes.rig import CONTROL, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), (listed,) = rig.up().members, rig.relays
        listed.kill()
        shutil.copytree(listed.data, rig.dir / "behind")
        listed.start()
        take_image(rig, member)
        for name in "own-0", "own-1":
            own, out = rig.relay(name), rig.home / f"{name}.toml"
            rig.must("relays", "issue", "--own", own.address, "--operator", rig.operator, "--out", out)
            rig.relays.append(own.start())
        need(until(lambda: len(rig.status().get("witnesses", [])) == 2, 60), "two witnesses")
        rig.publish(["acknowledged"])
        roll_back(rig, member, [])
        if not CONTROL:
            shutil.rmtree(listed.data)
            (rig.dir / "behind").rename(listed.data)
        listed.start()
        if until(member.ready, 10 if CONTROL else 60):
            return "the member signs over a trade that its witnesses hold"


main(scene)
