"""A recovery gives up a member and the only witness that still has the last trades. Both return, with their folders,
in a second disaster. The operator then takes their history back, as the manual describes.

Members and the listed relay keep trades for seconds. A subscriber runs throughout, and must count each history exactly.
"""

from audit.scenes.rig import ANY_LOSS, Rig, main, need, until

QUERY = "SELECT count FROM trades WINDOW 10m"


def scene():
    with Rig(relays=1, archive=True, witnesses=3, settings="epoch_ms = 50\nretention_s = 10") as rig:
        (*lost, given_up), (listed, archive, witness, erased), backup = rig.members, rig.followers, rig.dir / "backup"
        listed.argv += ["--keep-trades=5s"]
        watch = rig.up().watch(QUERY)

        def restore(members):
            for node in rig.members:
                node.kill()
            for node in members:
                node.wipe()
                rig.must("restore", "--config", node.config, "--from", backup)
                node.start()

        def wrong(ref, expected, notices):
            """Publishes one more trade, and says what the archive or the subscriber then has wrong."""
            (ack,) = rig.publish([ref])
            need(until(lambda: watch.results()[-1]["epoch"] > ack["epoch"], 60), "the subscriber's result")
            trades = need(rig.trades(0, ack["epoch"], "--relay", archive.address, timeout=60), "the archive's trades")
            found = [trade["ref"] for trade in trades], watch.results()[-1]["rows"][0]["count"]
            if found != ([*expected, ref], len(expected) + 1) or len(watch.of("rewritten")) != notices:
                return f"after {ref!r} there are {found}, and the subscriber was told {watch.of('rewritten')}"

        rig.publish(["first"])
        rig.must("backup", "--operator", rig.operator, "--to", backup)
        listed.kill(), archive.kill()
        (ack,) = rig.publish(["given up"])
        need(rig.trades(ack["epoch"], ack["epoch"], "--relay", witness.address), "the trade at the witness")
        restore([])
        witness.kill(), erased.kill(), erased.wipe()
        listed.start(), archive.start(), erased.start()
        restore(lost)
        rig.recover(ANY_LOSS, "--without", witness.address, "--without", given_up.address)
        if problem := wrong("second", ["first"], 0):
            return problem

        restore(lost)
        given_up.start(), witness.start()
        rig.recover()
        if problem := wrong("third", ["first", "second"], 0):
            return problem
        need(until(lambda: rig.status().get("warnings") == [], 60), "all to be well")

        for node in rig.followers:
            node.kill()
        (aside,) = witness.data.glob("given-up-*")
        aside.rename(rig.dir / "aside")
        witness.argv[witness.argv.index(witness.data)] = rig.dir / "aside"
        restore(rig.members)
        witness.start(), erased.wipe(), erased.start()
        rig.recover(ANY_LOSS, "--without", listed.address, "--without", archive.address)
        listed.start(), archive.start()
        return wrong("last", ["first", "given up"], 1)


main(scene)
