"""A relay is added after the backup and alone has the last trades. It is silent when the exchange is restored.

The only other relay was down since before that change, and has the old feed.toml. So only the operator's folder
has the newer list.
"""

import shutil
import signal

from audit.scenes.rig import OVERSTAYED, Rig, main, need, say, until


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
        added.send(signal.SIGSTOP)
        stale.start()
        rig.restore(rig.dir / "backup")
        waiting = rig.run("recover", "--operator", rig.operator, timeout=15)
        if waiting.returncode != OVERSTAYED or added.address not in waiting.stderr:
            return f"the recovery does not wait for the new relay: {waiting.stdout} {waiting.stderr}"
        added.send(signal.SIGCONT)
        rig.recover()
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a listed relay holds is signed away, and its number is used again"


main(scene)
