"""The member is rolled back to before `archive set`, its relay has a new disk, and the archive is slow to start.

In the control the image is from after that command.
"""

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import CONTROL, OVERSTAYED, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), (relay,), archive = rig.up().members, rig.relays, rig.relay("archive")
        if not CONTROL:
            take_image(rig, member)
        rig.must("archive", "set", archive.address, "--out", rig.home / "archive.toml", "--operator", rig.operator)
        need(until(archive.start().ready, 60), "the archive")
        if CONTROL:
            take_image(rig, member)
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"], "--relay", archive.address), "the trade at the archive")
        archive.kill()
        roll_back(rig, member, [relay])
        if not waits_for(member, (archive if CONTROL else relay).address):
            return "the member signs without the archive"
        if rig.run("recover", "--operator", rig.operator, timeout=8).returncode != OVERSTAYED:
            return "the recovery did not wait for the archive"
        archive.start()
        rig.recover()
        (later,) = rig.publish(["later"])
        refs = [trade["ref"] for trade in need(rig.trades(ack["epoch"], later["epoch"]), "the trades")]
        if refs != ["acknowledged", "later"]:
            return f"the member signed over a trade that the archive holds: the feed has {refs}"


main(scene)
