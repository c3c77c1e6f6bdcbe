"""A recovery gives a trade up. A receipt of it is then checked with the `feed.toml` from before.

In the control it is checked with the new file.
"""

import shutil

from audit.scenes.rig import ANY_LOSS, CONTROL, Rig, main, need


def scene():
    with Rig(members=1, relays=1) as rig:
        receipt, old_feed = rig.dir / "receipt", rig.dir / "old.toml"
        rig.up().must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        (ack,) = rig.publish(["lost"])
        words = ["--from", ack["epoch"], "--count=1", "--record", receipt]
        rig.must("watch", "--feed", rig.feed, *words, "SELECT count FROM trades WINDOW 1h")
        shutil.copy(rig.feed, old_feed)
        rig.restore(rig.dir / "backup", erased=rig.followers)
        need("recovered 0 trades" in rig.recover(ANY_LOSS).stdout, "the trade to be given up")
        if "count=1" in rig.run("verify", "--feed", rig.feed if CONTROL else old_feed, receipt).stdout:
            return "the receipt proves a trade that was given up"


main(scene)
