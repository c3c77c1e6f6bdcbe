"""The exchange is restored from a backup that is older than what its listed relays keep. The archive has the rest."""

import time

from audit.scenes.rig import Rig, main, say


def scene():
    with Rig(relays=1, archive=True, relay_flags=["--keep-trades", "5s", "--keep-summaries", "5s"]) as rig:
        rig.up().publish(["early"])
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        time.sleep(4)
        (ack,) = rig.publish(["acknowledged"])
        time.sleep(25)
        rig.restore(rig.dir / "backup")
        rig.recover()
        rig.publish(["later"])
        rig.relay_flags = []
        newcomer = rig.relay("newcomer", listed=False).start()
        got = rig.trades(ack["epoch"], ack["epoch"], "--relay", newcomer.address, timeout=20)
        say("a new relay gives", got, rig.complaint)
        if not got:
            return "an acknowledged trade is gone for good, although the exchange keeps trades for ever"


main(scene)
