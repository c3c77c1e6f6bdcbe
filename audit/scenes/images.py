"""Rolls a member back, as an image of its disk would."""

import shutil

from audit.scenes.rig import Member, Relay, Rig, need, until


def take_image(rig: Rig, member: Member) -> None:
    member.kill()
    shutil.copytree(member.data, rig.dir / "image", copy_function=shutil.copy)
    (rig.dir / "image/raft/birth").unlink(missing_ok=True)
    need(until(member.start().ready, 60), "a restart")


def roll_back(rig: Rig, member: Member, erased: list[Relay]) -> None:
    """Stops every node, and starts the member from its image, and those relays with new disks."""
    for node in member, *rig.relays:
        node.kill()
    shutil.rmtree(member.data)
    (rig.dir / "image").rename(member.data)
    for relay in erased:
        relay.wipe()
        relay.start()
    member.start()


def waits_for(member: Member, relay: str) -> bool:
    """Whether a member that has just started names that relay as what it waits for, and does not become ready."""
    need(until(lambda: member.ready() or relay in member.http("/readyz")[1], 60), "a decision")
    return not until(member.ready, 5)
