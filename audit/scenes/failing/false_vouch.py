"""A member that missed a commit and one with an empty disk are started with --vouch. Documented as unsafe.

In the control the member that has the commit is started too, and nobody vouches.
"""

from audit.scenes.rig import CONTROL, Rig, main, need, say


def scene():
    with Rig(relays=1) as rig:
        rig.up().publish(["early"])
        behind, holder, erased = rig.members
        (relay,) = rig.relays
        behind.kill()
        relay.kill()
        (ack,) = rig.publish(["acknowledged"])
        holder.kill(), erased.kill(), erased.wipe()
        for node in rig.members if CONTROL else (behind, erased):
            node.start(*[] if CONTROL else ["--vouch"])
        relay.start()
        if not CONTROL:
            rig.recover()
        (later,) = rig.publish(["later"])
        refs = [trade["ref"] for trade in need(rig.trades(), "a result")]
        say(ack, later, "verified:", refs)
        if "acknowledged" not in refs:
            return "an acknowledged trade is missing from a verified window"


main(scene)
