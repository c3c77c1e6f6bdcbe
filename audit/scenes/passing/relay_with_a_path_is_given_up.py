"""Two dead relays are listed by URLs with paths. One is given up by its URL, and one as messages show it."""

from audit.scenes.rig import Rig, main


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up().publish(["kept"])
        for port in 9, 10:
            rig.must("relays", "add", "--operator", rig.operator, f"ws://127.0.0.1:{port}/feed")
        rig.must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        rig.restore(rig.dir / "backup")
        without = ["--without=ws://127.0.0.1:9/feed", "--without=ws://127.0.0.1:10/…"]
        recovery = rig.run("recover", "--operator", rig.operator, *without, timeout=60)
        if recovery.returncode:
            return f"they could not be given up: {recovery.stderr}"


main(scene)
