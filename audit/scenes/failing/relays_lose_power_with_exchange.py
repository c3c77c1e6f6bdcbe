"""The relays lose power at the moment at which every member loses its disk, and are started again with theirs.

That is a kill, and the loss of the files of epochs that they do not sync. In the control they are only killed.
"""

from audit.scenes.rig import CONTROL, Rig, main, need, say, until


def scene():
    # A page lasts 8 s, and a backup returns as one begins.
    with Rig(relays=1, settings="epoch_ms = 250") as rig:
        rig.up().must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        (relay,), (ack,) = rig.relays, rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"]), "the trade at the relay")
        [node.kill() for node in rig.members]
        relay.kill()
        for unsynced in [] if CONTROL else relay.data.glob("open-*.bin"):
            unsynced.write_bytes(b"")
        relay.start()
        for node in rig.members:
            node.wipe()
            rig.must("restore", "--config", node.config, "--from", rig.dir / "backup")
        [node.start() for node in rig.members]
        moves = until(relay.ready, 20)
        say("the feed moves:", bool(moves), rig.status().get("warnings"))
        if not moves:
            return (
                "the relay has the last head without its epochs, so the restore waits for the operator to give them up"
            )


main(scene)
