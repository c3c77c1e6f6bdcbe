"""All nodes crash while a dead member is being replaced. Its return must end that halt, and so must a vouch."""

from audit.scenes.rig import PROGRAM, Rig, main, need, say, until

PAGE_EPOCHS = 32


def restart(rig, *flags):
    for node in rig.members:
        node.kill()
    for node in rig.members:
        node.start(*flags)


def scene():
    with Rig(relays=1) as rig:
        rig.up()
        for number, is_vouched in (3, False), (4, True):
            dead, new = rig.members.pop(0), rig.member(f"exchange-{number}")
            dead.kill()
            rig.publish([f"before {number}"])
            rig.must("members", "prepare", "--operator", rig.operator, "--address", new.address, "--feed", new.feed)
            rig.members.append(new.start())
            # The replacement ends only with a page.
            need(until(lambda: rig.now_epoch() % PAGE_EPOCHS == 1, 10, 0.01), "a page's start")
            replace = "members", "replace", "--operator", rig.operator, dead.name, new.name, "--lost"
            command = rig.spawn([PROGRAM, *replace], rig.dir / "replace.log")
            until(lambda: "is unfinished" in str(rig.status()), 1)
            command.kill()
            restart(rig)
            # On a busy machine the crash may come before the replacement has begun.
            say("halted:", until(lambda name=dead.name: name in rig.members[0].http("/readyz")[1], 5))
            restart(rig, "--vouch") if is_vouched else dead.start()
            rig.publish([f"after {number}"], timeout=60)
            rig.must(*replace, timeout=90)
            dead.kill()
            need(until(lambda: rig.status().get("warnings") == [], 60), "all to be well")
        refs = [trade["ref"] for trade in need(rig.trades(), "the trades")]
        if refs != ["before 3", "after 3", "before 4", "after 4"]:
            return f"the feed has {refs}"


main(scene)
