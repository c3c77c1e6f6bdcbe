"""Two members keep trades for 2 s, and one for ever. Only a relay that stopped long ago has a later trade.

After a restore the two lack no file, and go on while the third is slow. That relay then lets the trade expire.
In the control all three keep every trade.
"""

import signal
import time

from rig import CONTROL, Rig, main, need, say, until


def scene():
    with Rig(settings="epoch_ms = 50", relay_flags=["--keep-trades", "8s"]) as rig:
        (*short, keeper), (stale, _) = rig.members, rig.relays
        for node in [] if CONTROL else short:
            node.config.write_text("retention_s = 2\n" + node.config.read_text())
        rig.up().must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        time.sleep(2)
        (ack,) = rig.publish(["acknowledged"])
        time.sleep(3)
        stale.kill(signal.SIGTERM)
        rig.must("generate", "--to", rig.publisher, "--rate", 100, "--seconds", 14, timeout=60)
        [node.kill() for node in rig.members]
        stale.start()
        for node in rig.members:
            node.wipe()
            rig.must("restore", "--config", node.config, "--from", rig.dir / "backup")

        def starts():
            return [node.log.read_text().count("catching up with") for node in rig.members]

        before = starts()
        [node.start() for node in rig.members]
        need(until(lambda: all(now > then for now, then in zip(starts(), before, strict=True)), 30, 0.005), "a start")
        keeper.send(signal.SIGSTOP)
        until(short[0].ready, 10)
        time.sleep(8)
        keeper.send(signal.SIGCONT)
        need(until(keeper.ready, 40), "the third member")
        rig.relay_flags = []
        newcomer = rig.relay("newcomer", listed=False).start()
        got = until(lambda: rig.trades(ack["epoch"], ack["epoch"], "--relay", newcomer.address, timeout=4), 8, 1)
        say("a new relay gives", got, rig.complaint)
        if not got:
            return "an acknowledged trade that a relay held at the restore is on no member"


main(scene)
