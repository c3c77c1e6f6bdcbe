"""A trade is published while no witness runs, and the member then loses its disk. In the control one runs."""

from audit.scenes.rig import CONTROL, Rig, main, need


def scene():
    with Rig(members=1, relays=1, archive=True) as rig:
        rig.up().publish(["early"])
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        down = [] if CONTROL else rig.followers
        for relay in down:
            relay.kill()
        if rig.run(
            "publish", "--to", rig.publisher, "--stream", "last", rig.csv("late.csv", ["late"]), timeout=10
        ).returncode:
            return None
        need(down or rig.trades(), "the trade at a relay")
        rig.restore(rig.dir / "backup")
        for relay in down:
            relay.start()
        rig.recover()
        if "late" not in [trade["ref"] for trade in need(rig.trades(), "a result")]:
            return "an acknowledged trade is missing from a verified window"


main(scene)
