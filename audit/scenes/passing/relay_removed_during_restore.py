"""The only relay with the last trade is down during a restore, and the operator tries to take it off the list.

That must give nothing up. Only `recover --without` does.
"""

from audit.scenes.rig import OVERSTAYED, Rig, main, need, say, until


def scene():
    with Rig() as rig:
        holder, behind = rig.up().relays
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        behind.kill()
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the trade at the relay")
        holder.kill()
        rig.restore(rig.dir / "backup")
        behind.start()
        need(until(rig.leader, 30), "a leader")
        if "takes no trades" not in rig.run("relays", "remove", "--operator", rig.operator, holder.address).stderr:
            return "the relay's removal was not refused"
        waiting = rig.run("recover", "--operator", rig.operator, timeout=15)
        say(waiting.stdout, waiting.stderr)
        if waiting.returncode != OVERSTAYED or f"--without {holder.address}" not in waiting.stderr:
            return "the refused removal gave the relay's trades up"
        holder.start()
        say(rig.recover().stdout)
        if rig.publish(["later"])[0]["seq"] != ack["seq"] + 1:
            return "the removed relay's trade was not taken back"


main(scene)
