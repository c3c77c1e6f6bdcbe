"""The member is rolled back, and so is one of its three witnesses. The other two, which have a trade, are silent."""

from audit.scenes.images import roll_back, take_image
from audit.scenes.rig import OVERSTAYED, Rig, main, need, until


def scene() -> str | None:
    with Rig(members=1, relays=1, witnesses=3) as rig:
        (member,), (stale, *silent) = rig.up().members, rig.witnesses
        take_image(rig, member, stale, *rig.relays)
        (ack,) = rig.publish(["acknowledged"])
        roll_back(rig, member, [])
        if until(member.ready, 12):
            return f"the member signs again from before epoch {ack['epoch']}, whose trade it has acknowledged"
        if rig.run("recover", "--operator", rig.operator, timeout=12).returncode != OVERSTAYED:
            return "the recovery did not wait for the silent witnesses"
        for witness in silent:
            witness.start()
        rig.recover()
        trades = need(rig.trades(), "a result")
        return None if [trade["ref"] for trade in trades] == ["acknowledged"] else "the trade is lost"


main(scene)
