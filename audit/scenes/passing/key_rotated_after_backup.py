"""The key is rotated after the last backup, and the exchange is restored with its relays running."""

import time

from audit.scenes.rig import Rig, main, need, say


def scene():
    with Rig() as rig:
        rig.up().publish(["a"])
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        rig.must("keys", "rotate", "--operator", rig.operator)
        time.sleep(1)
        rig.restore(rig.dir / "backup")
        say(rig.recover().stdout)
        rig.publish(["b"])
        if (refs := [trade["ref"] for trade in need(rig.trades(), "a result")]) != ["a", "b"]:
            return f"the verified trades are {refs}"


main(scene)
