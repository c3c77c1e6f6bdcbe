"""The only witness that still has the last trade is down during a restore, and the operator tries to remove it.

That must give nothing up. Only `recover --without` does.
"""

from audit.scenes.rig import OVERSTAYED, Rig, main, need, say, until


def scene():
    with Rig(relays=0, witnesses=3) as rig:
        holder, behind, erased = rig.up().witnesses
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        behind.kill()
        (ack,) = rig.publish(["acknowledged"])
        holder.kill()
        rig.restore(rig.dir / "backup", erased=[erased])
        behind.start()
        need(until(rig.leader, 30), "a leader")
        removal = rig.run("witnesses", "remove", "--operator", rig.operator, holder.address, timeout=60)
        if "only while the exchange takes trades" not in removal.stderr:
            return "the witness's removal was not refused"
        waiting = rig.run("recover", "--operator", rig.operator, timeout=15)
        say(waiting.stdout, waiting.stderr)
        if waiting.returncode != OVERSTAYED or f"--without {holder.address}" not in waiting.stderr:
            return "the refused removal gave the witness's trades up"
        holder.start()
        say(rig.recover().stdout)
        if rig.publish(["later"])[0]["seq"] != ack["seq"] + 1:
            return "the removed witness's trade was not taken back"


main(scene)
