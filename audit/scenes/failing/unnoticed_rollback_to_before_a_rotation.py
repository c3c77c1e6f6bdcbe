"""A subscriber has seen a new key, and the member and its witness are both rolled back to before it.

The control has no new key.
"""

import shutil

from audit.scenes.images import roll_back, take_image
from audit.scenes.rig import CONTROL, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), (relay,) = rig.members, rig.relays
        for node in rig.followers:
            node.argv[node.argv.index(rig.feed)] = shutil.copy(rig.feed, rig.dir / "old-feed.toml")
        watch = rig.up().watch("SELECT count FROM trades WINDOW 10m")
        take_image(rig, member, *rig.witnesses)
        if not CONTROL:
            rig.must("keys", "rotate", "--operator", rig.operator)
        rig.publish(["lost"])
        need(until(lambda: any(it["rows"][0]["count"] for it in watch.results()), 40), "the trade at the subscriber")
        roll_back(rig, member, [relay])
        (ack,) = rig.publish(["new"])
        if not until(lambda: watch.results()[-1]["epoch"] > ack["epoch"], 60 if CONTROL else 15):
            return "the subscriber gets no result"


main(scene)
