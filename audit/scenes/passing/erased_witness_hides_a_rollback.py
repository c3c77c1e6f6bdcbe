"""The member is rolled back. Of the two witnesses that have a trade, one loses its disk and the other is late."""

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import Rig, main, need, until


def scene():
    with Rig(members=1, relays=0, witnesses=3) as rig:
        (member,), (behind, erased, late) = rig.up().members, rig.witnesses
        take_image(rig, member, behind)
        behind.kill()
        rig.publish(["acknowledged"])
        roll_back(rig, member, [erased])
        if not waits_for(member, late.address):
            return "the member signs over an acknowledged trade, and nobody has recovered"
        late.start()
        if until(member.ready, 5):
            return "the member signs over a trade that a witness has shown it"
        rig.recover()
        trades = need(rig.trades(0, None, "--relay", behind.address), "a result")
        return None if [trade["ref"] for trade in trades] == ["acknowledged"] else "the trade is lost"


main(scene)
