"""The member is rolled back to before `archive set`, its other relays have new disks, and the archive is late.

In the control the image is from after that command.
"""

from audit.scenes.images import roll_back, take_image, waits_for
from audit.scenes.rig import ANY_LOSS, CONTROL, OVERSTAYED, Rig, main, need


def scene():
    with Rig(members=1, relays=1) as rig:
        (member,), (relay, witness) = rig.up().members, rig.followers
        if not CONTROL:
            take_image(rig, member)
        archive = rig.add_witness("archive")
        if CONTROL:
            take_image(rig, member)
        (ack,) = rig.publish(["acknowledged"])
        need(rig.trades(ack["epoch"], ack["epoch"], "--relay", archive.address), "the trade at the archive")
        archive.kill()
        roll_back(rig, member, [relay, witness])
        if not waits_for(member, (archive if CONTROL else witness).address):
            return "the member signs without the archive"
        if rig.run("recover", "--operator", rig.operator, ANY_LOSS, timeout=8).returncode != OVERSTAYED:
            return "the recovery did not wait for the archive"
        archive.start()
        # The only witness that the image knows has lost its disk.
        rig.recover(ANY_LOSS)
        (later,) = rig.publish(["later"])
        refs = [trade["ref"] for trade in need(rig.trades(ack["epoch"], later["epoch"]), "the trades")]
        if refs != ["acknowledged", "later"]:
            return f"the member signed over a trade that the archive holds: the feed has {refs}"


main(scene)
