"""The relay and the witness lose power just as every member loses its disk, and are started again with theirs.

That is a kill, and the loss of whatever they had not synced of their files of epochs, as `strace` saw it.
"""

import os
import re
import time

from audit.scenes.rig import Rig, main, need, say


def synced_bytes(trace, path):
    written = synced = 0
    calls = re.findall(rf"(write|fdatasync)\(\d+<{re.escape(str(path))}>(.*) = (\d+)", trace.read_text())
    for call, data, result in calls:
        if call == "fdatasync":
            synced = written
        elif data.startswith(', "TPJ1'):
            written, synced = int(result), 0
        else:
            written += int(result)
    return synced


def scene():
    # A page lasts 8 s, and a backup returns as one begins.
    with Rig(relays=1, archive=True, settings="epoch_ms = 250") as rig:
        traces = {relay: rig.dir / f"{relay.name}.trace" for relay in rig.followers}
        for relay, trace in traces.items():
            relay.enter = ["strace", "-Dfyz", "--seccomp-bpf", "--trace=write,fdatasync", "-o", trace]
        rig.up().must("backup", "--operator", rig.operator, "--to", rig.dir / "backup")
        (ack,) = rig.publish(["acknowledged"])
        [node.kill() for node in rig.members]
        # Any relay syncs once the feed has stood still for a second.
        time.sleep(0.3)
        [relay.kill() for relay in rig.followers]
        for relay, trace in traces.items():
            for path in need(list(relay.data.glob("open-*.bin")), "the files of epochs"):
                os.truncate(path, synced_bytes(trace, path))
                say(relay.name, "keeps", path.stat().st_size, "bytes of", path.name)
            relay.enter = []
            relay.start()
        rig.restore(rig.dir / "backup")
        rig.recover()
        if not rig.trades(ack["epoch"], ack["epoch"]):
            return "an acknowledged trade of the last second is lost"


main(scene)
