"""A member that missed a commit and one with an empty disk go on without the third.

The commit has reached no witness, so it must not have been acknowledged.
"""

from audit.scenes.rig import Rig, main, need, say


def scene():
    with Rig(relays=1) as rig:
        rig.up().publish(["early"])
        behind, holder, erased = rig.members
        (witness,) = rig.witnesses
        behind.kill()
        witness.kill()
        late = rig.csv("late.csv", ["late"])
        is_acknowledged = not rig.run("publish", "--to", rig.publisher, "--stream", "late", late, timeout=5).returncode
        holder.kill(), erased.kill(), erased.wipe()
        for node in behind, erased:
            node.start()
        witness.start()
        rig.recover("--without", holder.address)
        (later,) = rig.publish(["later"])
        refs = [trade["ref"] for trade in need(rig.trades(), "a result")]
        say(later, "verified:", refs)
        if "early" not in refs or (is_acknowledged and "late" not in refs):
            return "an acknowledged trade is missing from a verified window"


main(scene)
