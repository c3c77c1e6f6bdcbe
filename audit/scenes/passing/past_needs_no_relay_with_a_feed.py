"""The listed relays run without an upstream, and so answer no nonce. A query of the past goes to the archive."""

from audit.scenes.rig import Rig, main


def scene():
    with Rig(members=1, relays=2, archive=True) as rig:
        epoch = rig.up().publish(["old"])[0]["epoch"]
        for relay in rig.relays:
            relay.kill(), relay.start("--upstream", rig.address())
        if not rig.trades(epoch, epoch, timeout=30):
            return f"no answer in 30 s: {rig.complaint}"


main(scene)
