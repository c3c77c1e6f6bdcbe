"""A subscriber's only relay falsely refuses its query, and is honest again a few seconds later.

In the control that relay is only silent for those seconds.
"""

import time

from audit.scenes.rig import CONTROL, Rig, main, need, say, until


def scene():
    with Rig(members=1, relays=0, liars=1) as rig:
        rig.up()
        (liar,) = rig.relays
        liar.lie("stall" if CONTROL else "refuse")
        watches = []
        for n in range(6 if CONTROL else 60):  # it draws its reason when it starts, and only some reasons end a query
            liar.kill(), liar.start()
            need(until(liar.ready, 10), "the relay")
            watches.append(rig.watch("SELECT count FROM trades WINDOW 1s", name=f"watch{n}"))
            time.sleep(1.5)
            if any(watch.of("ended") for watch in watches):
                break
        liar.lie("honest")
        time.sleep(6)
        ended = [watch.of("ended")[0]["reason"] for watch in watches if watch.of("ended")]
        say("exits:", [watch.process.poll() for watch in watches], ended[:1])
        if ended:
            return f"{len(ended)} of {len(watches)} valid queries ended for good on one untrusted relay's word"


main(scene)
