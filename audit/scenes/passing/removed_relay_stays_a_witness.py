"""An own relay that is also listed is removed, and the member then restarts. In the control it was never listed."""

from audit.scenes.images import waits_for
from audit.scenes.rig import CONTROL, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), own = rig.up().members, rig.relay("own")
        rig.must("relays", "issue", "--own", own.address, "--operator", rig.operator, "--out", rig.home / "own.toml")
        need(until(own.start().ready, 60), "the own relay")
        for change in ["remove"] if CONTROL else ["add", "remove"]:
            rig.must("relays", change, own.address, "--operator", rig.operator)
        rig.publish(["trade"])
        own.kill(), member.kill()
        if waits_for(member.start(), own.address):
            return "the feed waits for a relay that was removed"


main(scene)
