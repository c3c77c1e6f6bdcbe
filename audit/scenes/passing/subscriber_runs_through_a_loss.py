"""A restore gives up the only relay that still has two trades that a running subscriber has counted.

The subscriber must be told, and must then count only the trades of the new history.
"""

from audit.scenes.rig import ANY_LOSS, Rig, main, need, say, until


def scene():
    with Rig() as rig:
        given_up, behind = rig.up().relays
        rig.publish(["kept"])
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        behind.kill()
        watch = rig.watch("SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 5m")

        def counts_since(ack):
            return {result["rows"][0]["count"] for result in watch.results() if result["epoch"] >= ack["epoch"]}

        _, lost = rig.publish(["lost", "lost too"])
        need(until(lambda: counts_since(lost), 30) == {3}, "a count of all three trades")
        given_up.kill()
        rig.restore(rig.dir / "backup", erased=rig.witnesses)
        behind.start()
        done = rig.recover(ANY_LOSS, "--without", given_up.address)
        say(done.stderr, done.stdout)
        (later,) = rig.publish(["later"])
        counts = until(lambda: counts_since(later), 60)
        if counts != {2} or len(watch.of("rewritten")) != 1:
            return f"it counts {counts} of 2 trades, after the events {watch.of('rewritten')}"


main(scene)
