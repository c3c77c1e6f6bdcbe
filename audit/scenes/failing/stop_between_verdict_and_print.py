"""`watch` is held up for 3 s just before it writes a result that it has judged (by strace).

In the control it is held up as long while it waits for the network.
"""

from audit.scenes.rig import CONTROL, Rig, age, main, need, say


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up()
        call = "recvfrom" if CONTROL else "write"
        hold = ["strace", "-o", "/dev/null", "-e", f"trace={call}", "-e", f"inject={call}:delay_enter=3s:when=25"]
        watch = rig.watch("--count", 60, "SELECT count FROM trades WINDOW 1s", enter=hold)
        watch.thread.join(20)
        need(max(map(age, watch.results())) > 2.5, "a pause")
        oldest = max(age(result) for result in watch.results() if result["fresh"])
        say(f"the oldest fresh result was printed at {oldest:.1f} s")
        if oldest > 2.2:
            return f"a result was printed as fresh at {oldest:.1f} s old"


main(scene)
