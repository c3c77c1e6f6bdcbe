"""A live subscriber's only relay falsely refuses its query, and is then honest again."""

import time

from audit.scenes.rig import Rig, main, need, until

LASTING = {"history_gone", "over_limit", "invalid", "unauthorized"}


def scene():
    with Rig(members=1, relays=0, liars=1) as rig:
        (liar,) = rig.relays
        liar.lie("honest")
        watch = rig.up().watch("SELECT count FROM trades WINDOW 1s")
        need(until(lambda: len(watch.results()) > 50, 30), "results")
        liar.lie("refuse")
        # It draws its reason when it starts.
        while not any(event["refusal"] in LASTING for event in watch.of("refused")):
            refusals = len(watch.of("refused"))
            liar.kill(), liar.start()
            until(lambda: len(watch.of("refused")) > refusals, 15)  # noqa: B023
        time.sleep(3)
        liar.lie("honest")
        now = rig.now_epoch()
        if not until(lambda: watch.results()[-1]["epoch"] > now, 30):
            return f"the query did not go on: {watch.of('ended')}"


main(scene)
