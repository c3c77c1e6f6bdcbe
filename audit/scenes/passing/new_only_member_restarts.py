"""The only member is replaced, and it, the new node or both restart at some moment of that.

The new node takes over within a second of catching up, so several moments are tried.
"""

import time

from audit.scenes.rig import PROGRAM, Rig, main, need, until

OLD, NEW = 0, 1
MOMENTS = {(NEW,): [0.1, 0.2, 0.3, 0.4, 0.5, 0.6], (OLD,): [0.1, 0.3, 0.5], (OLD, NEW): [0.1, 0.3, 0.5]}


def fault(restarted, delay):
    with Rig(members=1, relays=1) as rig:
        rig.up().publish(["a"])
        old, new = rig.members[OLD], rig.member("exchange-1")
        rig.must("members", "prepare", "--operator", rig.operator, "--address", new.address, "--feed", new.feed)
        rig.members.append(new.start())
        need(until(lambda: "catching up" in new.log.read_text(), 30), "the new node to start")
        time.sleep(1)
        replace = ["members", "replace", "--operator", rig.operator, old.name, new.name]
        replacing = rig.spawn([PROGRAM, *replace], rig.dir / "replace.log")
        need(until(lambda: "caught up" in new.log.read_text(), 30, 0.005), "the new node to catch up")
        time.sleep(delay)
        for number in restarted:
            rig.members[number].kill()
        for number in restarted:
            rig.members[number].start()
        if (
            rig.run(
                "publish", "--to", rig.publisher, "--stream", "last", rig.csv("b.csv", ["b"]), timeout=15
            ).returncode
            != 0
        ):
            return "both nodes are up with intact disks, and nothing is signed"
        if replacing.wait(90) != 0 and (again := rig.run(*replace)).returncode != 0:
            return f"the replacement cannot be finished: {again.stderr}"
        refs = [trade["ref"] for trade in rig.trades() or []]
        return None if refs == ["a", "b"] else f"the relay shows the trades {refs}"


def scene():
    for restarted, delays in MOMENTS.items():
        for delay in delays:
            if wrong := fault(restarted, delay):
                return f"after a restart of nodes {restarted} at {delay} s, {wrong}"


main(scene)
