"""A relay is added after the backup and alone has the last trades. It is silent when the exchange is restored.

The only other relay was down since before that change, and has the old feed.toml. So nobody can tell the nodes
of the newer list. In the control the new relay answers.
"""

import shutil
import signal

from audit.scenes.rig import CONTROL, Rig, main, need, say, until


def scene():
    with Rig(relays=1) as rig:
        (stale,), added = rig.up().relays, rig.relay("added", listed=False)
        stale.kill(), stale.wipe()
        stale.argv[stale.argv.index(rig.feed)] = shutil.copy(rig.feed, rig.dir / "old.toml")
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        rig.must("relays", "add", "--operator", rig.operator, added.address)
        need(until(added.start().ready, 30), "the new relay")
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"], "--relay", added.address), "the trade at the new relay")
        [node.kill() for node in rig.members]
        added.send(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        stale.start()
        for node in rig.members:
            node.wipe()
            rig.must("restore", "--config", node.config, "--from", rig.dir / "backup")
        [node.start() for node in rig.members]
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a listed relay holds is signed away, and its number is used again"


main(scene)
