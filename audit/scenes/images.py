"""Rolls a member back, as an image of its disk would."""

import shutil

from audit.processes import AuditError
from audit.scenes.rig import Member, Relay, Rig, need, until


def take_image(rig: Rig, member: Member, *others: Relay) -> None:
    """Those relays' images are of the same moment."""
    for node in member, *others:
        node.kill()
    for node in *others, member:
        shutil.copytree(node.data, rig.dir / f"{node.name}.image", copy_function=shutil.copy)
        node.start()
    (rig.dir / f"{member.name}.image/raft/birth").unlink(missing_ok=True)
    need(until(member.ready, 60), "a restart")


def roll_back(rig: Rig, member: Member, erased: list[Relay]) -> None:
    """Stops every node. Starts those that have images from them, and those relays with new disks."""
    for node in member, *rig.followers:
        node.kill()
    for relay in erased:
        relay.wipe()
        relay.start()
    for node in *rig.followers, member:
        if (image := rig.dir / f"{node.name}.image").exists():
            shutil.rmtree(node.data)
            image.rename(node.data)
            node.start()


def waits_for(member: Member, relay: str) -> bool:
    """Whether a member that has just started names that relay as what it waits for, and does not become ready."""
    if not until(lambda: member.ready() or relay in member.http("/readyz")[1], 60):
        raise AuditError(f"the member neither signs nor names {relay}: {member.http('/readyz')}")
    return not until(member.ready, 5)
