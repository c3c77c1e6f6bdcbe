"""A subscriber is paused for 10 s with all its clocks, as in a paused virtual machine (by libfaketime).

Its relay, behind a proxy, is from then on 10 s late. In the control the clocks count the pause.
"""

import signal
import time

from audit.scenes.delayer import Delayer
from audit.scenes.rig import CONTROL, Rig, age, false_clock, main, need, say, until


def scene():
    with Rig(members=1, relays=1) as rig:
        rig.up()
        proxy, clock = Delayer(rig, rig.relays[0].address), rig.dir / "clock"
        words = ["--relay", proxy.address, "--no-datagrams", "SELECT count FROM trades WINDOW 1s"]
        watch = rig.watch(*words, env=false_clock(clock, monotonic=True))
        need(until(lambda: sum(result["fresh"] for result in watch.results()) > 20, 15), "fresh results")
        watch.process.send_signal(signal.SIGSTOP)
        proxy.delay = 10
        time.sleep(10)
        if not CONTROL:
            clock.write_text("-10\n")
        watch.process.send_signal(signal.SIGCONT)
        time.sleep(15)
        false = [age(result) for result in watch.results() if result["fresh"] and age(result) > 2.2]
        say(len(watch.results()), "results,", len(watch.of("stale")), "stale events")
        if len(false) > 1:
            return f"{len(false)} results were marked fresh at up to {max(false):.1f} s old"


main(scene)
