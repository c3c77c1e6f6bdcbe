"""The members share one core with busy programs.
How long after its stamp, and after its acknowledgement, does a trade's head show?

The publisher and the listeners on the members' feed ports have other cores. The control has no busy programs.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from audit.scenes.rig import CONTROL, PROGRAM, Lines, Rig, main, need, say, split


def varint(data, at):
    value = shift = 0
    while True:
        value, at, shift = value | (data[at] & 0x7F) << shift, at + 1, shift + 7
        if data[at - 1] < 0x80:
            return value, at


def listen(rig, node, heads):
    """Notes the epoch of each `Beat` (crates/feed/README.md)."""

    def frame(kind, payload):
        return (1 + len(payload)).to_bytes(4, "little") + bytes([kind]) + payload

    def keep_alive(link):
        with contextlib.suppress(OSError):
            while link.sendall(frame(2, bytes(2))) is None:
                time.sleep(0.3)

    while node.alive():
        with (
            contextlib.suppress(OSError),
            socket.create_connection(split(node.feed)) as link,
            link.makefile("rb") as feed,
        ):
            link.sendall(b"TPF2" + frame(0, bytes.fromhex(rig.id) + bytes([7, 1, 0])))
            threading.Thread(target=keep_alive, args=(link,), daemon=True).start()
            while beat := feed.read(int.from_bytes(feed.read(4), "little")):
                if beat[:2] == b"\x03\x01":
                    heads.append(
                        (time.time(), varint(beat, varint(beat, varint(beat, varint(beat, 2)[1] + 32)[1])[1] + 64)[0])
                    )


def scene():
    *cores, starved = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, need(cores, "two cores"))
    with Rig(relays=1) as rig:
        for node in rig.members:
            node.enter = ["taskset", "-c", starved]
        rig.up()
        heads = []
        for node in rig.members:
            threading.Thread(target=listen, args=(rig, node, heads), daemon=True).start()
        rig.spawn([PROGRAM, "generate", "--to", rig.publisher, "--rate", 20_000], rig.dir / "generate.log")
        rows = rig.csv("rows.csv", range(1000))
        time.sleep(1)
        for _ in range(0 if CONTROL else 40):
            rig.spawn(["taskset", "-c", starved, sys.executable, "-c", "while True: pass"], os.devnull)
        flags = ["--stream", "paced", "--rate", 50, "--acks", "/dev/stdout"]
        acks = Lines(rig, [PROGRAM, "publish", "--to", rig.publisher, *flags, rows])
        acks.thread.join(60)
        time.sleep(3)

        def shown(ack):
            return min((at for at, epoch in heads if epoch >= ack["epoch"]), default=time.time())

        after_ack = sorted(shown(ack) - ack["at"] for ack in need(acks.events, "acknowledgements"))
        after_stamp = sorted(shown(ack) - int(ack["time_ns"]) / 1e9 for ack in acks.events)
        say(f"a head showed at most {after_ack[-1]:.2f} s after the ack, and {after_stamp[-1]:.2f} s after the stamp")
        if after_stamp[-1] > 0.5:
            return f"acknowledged trades were signed up to {after_stamp[-1]:.2f} s after their time"


main(scene)
