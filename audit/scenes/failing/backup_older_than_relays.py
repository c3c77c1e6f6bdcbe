"""The exchange is restored from a backup that is older than what its relays keep.

In the control the relays keep the default 75 minutes.
"""

import time

from audit.scenes.rig import CONTROL, Rig, main, say


def scene():
    with Rig(relays=1, relay_flags=[] if CONTROL else ["--keep-trades", "5s", "--keep-summaries", "5s"]) as rig:
        rig.up().publish(["early"])
        backup = ["backup", "--operator", rig.operator, "--to"]
        rig.must(*backup, rig.dir / "backup")
        time.sleep(4)
        (ack,) = rig.publish(["acknowledged"])
        time.sleep(25)
        [node.kill() for node in rig.members]
        for node in rig.members:
            node.wipe()
            rig.must("restore", "--config", node.config, "--from", rig.dir / "backup")
        [node.start() for node in rig.members]
        rig.publish(["later"])
        rig.relay_flags = []
        newcomer = rig.relay("newcomer", listed=False).start()
        got = rig.trades(ack["epoch"], ack["epoch"], "--relay", newcomer.address, timeout=20)
        again = rig.run(*backup, rig.dir / "second")
        say("a new relay gives", got, rig.complaint, "; backup exits", again.returncode, again.stderr.strip())
        if not got:
            return "an acknowledged trade is gone for good, although the exchange keeps trades for ever"


main(scene)
