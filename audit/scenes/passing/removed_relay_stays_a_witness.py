"""A witness that is also listed is removed, and the member then restarts. In the control it was never listed."""

from audit.scenes.images import waits_for
from audit.scenes.rig import CONTROL, Rig, main


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), own = rig.up().members, rig.add_witness("own")
        changes = [("relays", "add")] * (not CONTROL) + [("witnesses", "remove"), ("relays", "remove")]
        for change in changes:
            rig.must(*change, own.address, "--operator", rig.operator)
        rig.publish(["trade"])
        own.kill(), member.kill()
        if waits_for(member.start(), own.address):
            return "the feed waits for a relay that was removed"


main(scene)
