"""A cursor rests through a recovery that loses nothing, a change of key and its relay's restart. It is told nothing."""

import signal

from audit.scenes.rig import PROGRAM, Rig, main, need


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up().publish(["kept"])
        (relay,), printed = rig.relays, rig.dir / "printed"
        resting = [PROGRAM, "watch", "--feed", rig.feed, "--cursor", rig.dir / "cursor", "--count", 1, "--json"]

        def take_one():
            watch = rig.spawn([*resting, "SELECT count FROM trades WINDOW 5m"], rig.dir / "resting.log", printed)
            need(watch.wait(40) == 0, "a result")

        take_one()
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        rig.restore(rig.dir / "backup")
        rig.recover()
        rig.must("keys", "rotate", "--operator", rig.operator)
        (ack,) = rig.publish(["later"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the new key at the relay")
        relay.kill(signal.SIGTERM)
        relay.start()
        take_one()
        if "rewritten" in printed.read_text():
            return "a recovery that lost nothing was reported"


main(scene)
