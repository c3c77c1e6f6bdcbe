"""A feed with no relay of the operator's is rolled back, and so are two of its three relays. The third is silent.

In the control the feed has two witnesses, of which one is behind and the other is silent too.
"""

import shutil

from audit.scenes.images import roll_back, take_image
from audit.scenes.rig import CONTROL, Rig, main, need, until


def scene() -> str | None:
    with Rig(members=1, relays=3, witnesses=2 if CONTROL else 0) as rig:
        (member,), stale = rig.up().members, [*rig.relays[1:3], *rig.witnesses[1:]]
        member.kill()
        for relay in stale:
            relay.kill()
            shutil.copytree(relay.data, f"{relay.data}-behind")
            relay.start()
        take_image(rig, member)
        (ack,) = rig.publish(["acknowledged"])
        roll_back(rig, member, [])
        for relay in stale:
            shutil.rmtree(relay.data)
            shutil.move(f"{relay.data}-behind", relay.data)
            relay.start()
        if until(member.ready, 12 if CONTROL else 60):
            return f"the member signs again from before epoch {ack['epoch']}, whose trade it has acknowledged"
        member.kill()
        if until(member.start("--vouch").ready, 12):
            return "a vouch has signed over an acknowledged trade"
        for relay in rig.relays:
            if not relay.alive():
                relay.start()
        rig.recover()
        trades = need(rig.trades(0, None, "--relay", rig.relays[0].address), "a result")
        return None if [trade["ref"] for trade in trades] == ["acknowledged"] else "the trade is lost"


main(scene)
