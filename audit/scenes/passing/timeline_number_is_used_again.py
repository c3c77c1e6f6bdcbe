"""One backup is restored twice, with the operator's files of its time and new disks at its relay and witness.

Both recoveries give their keys one serial. A running subscriber must learn the second key, and be told.
"""

from audit.scenes.rig import ANY_LOSS, Rig, main, need, until


def scene():
    with Rig(members=1, relays=1) as rig:
        backup = rig.up().dir / "backup"
        rig.must("backup", "--operator", rig.operator, "--to", backup)
        files = {path: path.read_text() for path in (rig.operator, rig.feed)}
        watch = rig.watch("SELECT count FROM trades WINDOW 10m")
        need(until(watch.results, 40), "a result")
        for refs in ["a"], ["b", "c"]:
            told = len(watch.of("rewritten"))
            for node in *rig.members, *rig.followers:
                node.kill()
            for path, text in files.items():
                path.write_text(text)
            rig.restore(backup, erased=rig.followers)
            need("Key 1024" in rig.recover(ANY_LOSS).stdout, "the same serial")
            ack = rig.publish(refs)[-1]
            if not until(lambda epoch=ack["epoch"]: watch.results()[-1]["epoch"] > epoch, 45):
                return f"the subscriber gets no result, and has rejected {watch.of('rejected')[:1]}"
        if watch.results()[-1]["rows"][0]["count"] != 2 or len(watch.of("rewritten")) != told + 1:
            return f"the subscriber was told {watch.of('rewritten')}, and has {watch.results()[-1]}"


main(scene)
