"""A rollback meets two witnesses with new disks, while the third, which has the trade, is silent.

In the control the third answers too.
"""

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import CONTROL, Rig, main, need, until


def scene():
    with Rig(members=1, relays=0, witnesses=3) as rig:
        (member,), (knowing, *others) = rig.up().members, rig.witnesses
        take_image(rig, member)
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"] + 5, "--relay", knowing.address), "the trade at the witness")
        roll_back(rig, member, [] if CONTROL else others)
        if CONTROL:
            knowing.start()
            need(until(lambda: "holds epoch" in member.http("/readyz")[1], 60), "the relay's answer")
            for relay in others:
                relay.wipe(), relay.start()
        else:
            until(member.ready, 20)
        named = knowing if CONTROL else others[0]
        if not waits_for(member, named.address) and rig.publish(["later"])[0]["seq"] == ack["seq"]:
            return "an acknowledged trade's number went to another"


main(scene)
