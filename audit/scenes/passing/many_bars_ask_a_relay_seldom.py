"""A query of many bars comes to a page that its relay has deleted, after empty bars which that relay can prove."""

import time

from audit.scenes.rig import PROGRAM, Rig, main


def scene():
    with Rig(members=1, relays=1, archive=True, settings="epoch_ms = 20") as rig:
        rig.relays[0].argv += ["--keep-trades", "4s", "--keep-summaries", "4s"]
        rig.up()
        time.sleep(3)
        last = rig.publish(["old"])[0]["epoch"]
        rig.spawn([PROGRAM, "generate", "--to", rig.publisher, "--symbols", 2, "--rate", 100], rig.dir / "market.log")
        time.sleep(15)
        interval = "--start", rig.genesis_ns, "--end", rig.end_ns(last)
        query = "SELECT open FROM trades WHERE symbol = 'TIN' EVERY 20ms"
        done = rig.must("query", "--feed", rig.feed, *interval, query)
        bars, refusals = len(done.stdout.splitlines()), done.stderr.count("refused by")
        if bars != last + 1 or not 1 <= refusals <= 5:
            return f"{bars} bars of {last + 1} came with {refusals} refusals"


main(scene)
