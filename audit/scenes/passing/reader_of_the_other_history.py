"""A rollback goes unnoticed, a relay then shows the first history, and the operator gives that relay up.

The histories parted long before the recovery, so a reader whose place is in the first must be told.
The witness was rolled back too, and the other relay has lost its disk.
"""

from audit.scenes.images import roll_back, take_image
from audit.scenes.rig import Rig, main, need, until

QUERY = "SELECT count FROM trades WINDOW 5m"


def scene():
    with Rig(members=1, relays=2) as rig:
        (member,), (knowing, other) = rig.up().members, rig.relays
        take_image(rig, member, *rig.witnesses)
        (lost,) = rig.publish(["lost"])
        need(rig.trades(lost["epoch"], lost["epoch"], "--relay", knowing.address), "the trade at the relay")

        roll_back(rig, member, [other])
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
