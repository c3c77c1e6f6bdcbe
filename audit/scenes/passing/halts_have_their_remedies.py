"""One member is down and the feed halts, in each way that the manual lists. Each of its remedies must end that halt."""

from audit.scenes.rig import Rig, false_clock, main, need, say, until


def scene():
    with Rig(relays=1, settings="epoch_ms = 50") as rig:
        (down, second, third), (relay,) = rig.members, rig.relays
        clock, acked = rig.dir / "clock", []
        second.env = false_clock(clock, monotonic=False)

        def is_halted():
            signed = relay.metric("feed_epochs")
            return not until(lambda: relay.metric("feed_epochs") != signed, 2)

        def lose_disk():
            """The one that was down returns, and the only one with the newest log is down instead."""
            third.kill(), second.kill(), second.wipe()
            second.start(), down.start()

        def recover():
            rig.recover("--without", third.address)

        def skew():
            clock.write_text("+1\n")

        def set_right():
            clock.write_text("+0\n")

        plays = [(lose_disk, third.start), (lose_disk, recover), (skew, set_right), (skew, down.start)]
        rig.up()
        for halt, remedy in plays:
            name = f"{halt.__name__}-{remedy.__name__}"
            say(name)
            need(until(lambda: all(node.ready() for node in rig.members), 60), "three members that work")
            down.kill()
            acked += rig.publish([f"before-{name}"])
            halt()
            need(until(is_halted, 20), f"the halt of {name}")
            remedy()
            acked += rig.publish([f"after-{name}"], timeout=60)
            [node.alive() or node.start() for node in rig.members]
        signed = [trade["seq"] for trade in need(rig.trades(), "the trades")]
        if signed != [ack["seq"] for ack in acked]:
            return f"{acked} were acknowledged, and the feed has {signed}"


main(scene)
