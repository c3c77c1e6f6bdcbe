"""A subscriber has seen a new key, and the member is rolled back to before it. The control has no new key."""

import shutil

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import ANY_LOSS, CONTROL, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), (relay, witness) = rig.members, rig.followers
        relay.argv[relay.argv.index(rig.feed)] = shutil.copy(rig.feed, rig.dir / "old-feed.toml")
        watch = rig.up().watch("SELECT count FROM trades WINDOW 10m")
        take_image(rig, member)
        if not CONTROL:
            rig.must("keys", "rotate", "--operator", rig.operator)
        rig.publish(["lost"])
        need(until(lambda: any(it["rows"][0]["count"] for it in watch.results()), 40), "the trade at the subscriber")
        roll_back(rig, member, [relay, witness])
        if not waits_for(member, witness.address):
            return "the member signs, although no witness knows its history"
        rig.recover(ANY_LOSS)
        (ack,) = rig.publish(["new"])
        if not until(lambda: watch.results()[-1]["epoch"] > ack["epoch"], 60 if CONTROL else 15):
            return "the subscriber gets no result"
        if len(watch.of("rewritten")) != 1 or watch.results()[-1]["rows"][0]["count"] != 1:
            return f"the subscriber was told {watch.of('rewritten')}, and has {watch.results()[-1]}"


main(scene)
