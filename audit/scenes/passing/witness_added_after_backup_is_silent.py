"""A witness is added after the backup, and is silent when the exchange is restored.

Of the other two, one was down and one has lost its disk. So it alone has the last trades, and only the operator's
folder knows of it.
"""

import signal

from audit.scenes.rig import OVERSTAYED, Rig, main, say


def scene():
    with Rig(relays=0, witnesses=2) as rig:
        behind, erased = rig.up().witnesses
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        added = rig.add_witness("added")
        behind.kill()
        (ack,) = rig.publish(["acknowledged"])
        added.send(signal.SIGSTOP)
        rig.restore(rig.dir / "backup", erased=[erased])
        behind.start()
        waiting = rig.run("recover", "--operator", rig.operator, timeout=15)
        if waiting.returncode != OVERSTAYED or added.address not in waiting.stderr:
            return f"the recovery does not wait for the new witness: {waiting.stdout} {waiting.stderr}"
        added.send(signal.SIGCONT)
        rig.recover()
        (later,) = rig.publish(["later"])
        say("acknowledged before:", ack, "and afterwards:", later)
        if later["seq"] == ack["seq"]:
            return "an acknowledged trade that a witness holds is signed away, and its number is used again"


main(scene)
