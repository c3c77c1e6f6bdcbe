"""The member is rolled back while the one witness that has a trade loses its disk. In the control it keeps that."""

import shutil

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import CONTROL, Rig, main


def scene():
    with Rig(members=1, relays=0, witnesses=2) as rig:
        (member,), (behind, holder) = rig.up().members, rig.witnesses
        behind.kill()
        shutil.copytree(behind.data, rig.dir / "behind")
        behind.start()
        take_image(rig, member)
        behind.kill()
        rig.publish(["acknowledged"])
        roll_back(rig, member, [])
        shutil.rmtree(behind.data)
        (rig.dir / "behind").rename(behind.data)
        if not CONTROL:
            holder.wipe()
        behind.start(), holder.start()
        if not waits_for(member, holder.address):
            return "the member signs over an acknowledged trade, and nobody has vouched or recovered"


main(scene)
