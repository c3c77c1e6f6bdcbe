"""A cursor rests through a recovery that loses nothing, a change of key and its relay's restart. It is told nothing.

Nor is a copy of it, once the relay has started with an empty folder and fetched its history.
"""

import shutil
import signal

from audit.scenes.rig import PROGRAM, Rig, main, need, until

PAGE_EPOCHS = 32


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up().publish(["kept"])
        (relay,), printed = rig.relays, rig.dir / "printed"
        resting = [PROGRAM, "watch", "--feed", rig.feed, "--cursor", rig.dir / "cursor", "--count", 1, "--json"]

        def take_one():
            watch = rig.spawn([*resting, "SELECT count FROM trades WINDOW 5m"], rig.dir / "resting.log", printed)
            need(watch.wait(40) == 0, "a result")

        take_one()
        shutil.copy(rig.dir / "cursor", rig.dir / "copy")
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

        # It then starts from a checkpoint that is later than the recovery.
        need(until(lambda: rig.now_epoch() > ack["epoch"] + 2 * PAGE_EPOCHS, 10), "two more pages")
        relay.kill(), relay.wipe(), relay.start()
        need(until(lambda: relay.ready() and relay.metric("feed_missing_files") == 0, 40), "the relay's history")
        need(rig.trades(), "a later epoch at the relay")
        (rig.dir / "copy").replace(rig.dir / "cursor")
        printed = rig.dir / "printed again"
        take_one()
        if "rewritten" in printed.read_text():
            return "a new relay reported a recovery that lost nothing"


main(scene)
