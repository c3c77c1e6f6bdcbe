"""A member that missed two commits and one with an empty disk go on without the third.

The second commit has reached no witness, so it must not have been acknowledged.
"""

from audit.scenes.rig import Rig, main, need, say, until


def scene():
    with Rig(relays=1) as rig:
        rig.up().publish(["early"])
        behind, holder, erased = rig.members
        (witness,) = rig.witnesses
        behind.kill()
        rig.publish(["missed"])
        witness.kill()
        late = rig.csv("late.csv", ["late"])
        is_acknowledged = not rig.run("publish", "--to", rig.publisher, "--stream", "late", late, timeout=5).returncode
        holder.kill(), erased.kill(), erased.wipe()
        for node in behind, erased:
            node.start()
        witness.start()
        if until(behind.ready, 5):
            return "they go on by themselves without an acknowledged trade"
        rig.recover("--without", holder.address)
        (later,) = rig.publish(["later"])
        refs = [trade["ref"] for trade in need(rig.trades(), "a result")]
        say(later, "verified:", refs)
        if refs[:2] != ["early", "missed"] or (is_acknowledged and "late" not in refs):
            return "an acknowledged trade is missing from a verified window"


main(scene)
