"""All nodes crash while a dead member is being replaced. The feed must go on, whether or not that returns."""

from audit.scenes.rig import PROGRAM, Rig, main, need, until

PAGE_EPOCHS = 32


def restart(rig):
    for node in rig.members:
        node.kill()
    for node in rig.members:
        node.start()


def scene():
    with Rig(relays=1) as rig:
        rig.up()
        for number, returns in (3, True), (4, False):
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
            if returns:
                dead.start()
            rig.publish([f"after {number}"], timeout=60)
            rig.must(*replace, timeout=90)
            dead.kill()
            need(until(lambda: rig.status().get("warnings") == [], 60), "all to be well")
        refs = [trade["ref"] for trade in need(rig.trades(), "the trades")]
        if refs != ["before 3", "after 3", "before 4", "after 4"]:
            return f"the feed has {refs}"


main(scene)
