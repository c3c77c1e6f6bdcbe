"""An own relay gets credentials and never runs, and the member then restarts. In the control none are issued."""

from audit.scenes.images import waits_for
from audit.scenes.rig import CONTROL, Rig, main


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), unused = rig.up().members, rig.address()
        if not CONTROL:
            rig.must("relays", "issue", "--own", unused, "--operator", rig.operator, "--out", rig.dir / "unused.toml")
        rig.publish(["trade"])
        member.kill()
        if waits_for(member.start(), unused):
            return "the feed waits for a relay that never ran"


main(scene)
