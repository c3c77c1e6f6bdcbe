"""A rollback goes unnoticed, a relay then shows the first history, and the operator gives that relay up.

The histories parted long before the recovery, so a reader whose place is in the first must be told.
Most relays have lost their disks, and the operator vouches for the start.
"""

import shutil

from audit.scenes.rig import Rig, main, need, until

QUERY = "SELECT count FROM trades WINDOW 5m"


def scene():
    with Rig(members=1, relays=3) as rig:
        (member,), (knowing, *others), image = rig.up().members, rig.relays, rig.dir / "image"
        member.kill()
        shutil.copytree(member.data, image, copy_function=shutil.copy)
        (image / "raft/birth").unlink(missing_ok=True)
        member.start()
        (lost,) = rig.publish(["lost"])
        need(rig.trades(lost["epoch"], lost["epoch"], "--relay", knowing.address), "the trade at the relay")

        for node in member, knowing, *others:
            node.kill()
        for other in others:
            other.wipe()
        shutil.rmtree(member.data)
        image.rename(member.data)
        member.start("--vouch")
        for other in others:
            other.start()
        need(rig.publish(["new"])[0]["seq"] == lost["seq"], "a second history")
        knowing.start()
        need(until(lambda: "the feed is halted" in member.log.read_text(), 40), "a halt")
        rig.recover("--without", knowing.address)
        knowing.kill()

        reader = rig.watch("--after", f"0={lost['epoch']}@0", QUERY)
        need(until(lambda: any(result.get("timeline") for result in reader.results()), 40), "a result")
        told = [event["epoch"] for event in reader.of("rewritten")]
        if told != [None]:
            return f"a reader who had the lost trade of epoch {lost['epoch']} was told {told}"


main(scene)
