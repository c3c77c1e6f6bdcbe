"""Subscribers reach three healthy relays by stream, with a steady round trip of about 700 ms. Do they stay with one?

A near subscriber beside them is the control.
"""

import time

from audit.scenes.delayer import Delayer
from audit.scenes.rig import Lines, Rig, main, need, say, until

QUERY = "SELECT count FROM trades WINDOW 3s"
ROUND_TRIPS_S = [0.0, 0.7, 0.7, 0.75, 0.75, 0.8, 0.8]
WATCHED_S = 20
MANY = 3


def subscribe(rig: Rig, number: int, round_trip: float) -> Lines:
    flags = ["--no-datagrams"]
    for relay in rig.relays:
        path = Delayer(rig, relay.address)
        path.delay = round_trip
        flags += ["--relay", path.address]
    return rig.watch(*flags, QUERY + " ON CHANGE" * (number % 2), name=f"watch{number}")


def scene() -> str | None:
    with Rig(members=1, relays=3) as rig:
        rig.up()
        watches = [subscribe(rig, *it) for it in enumerate(ROUND_TRIPS_S)]
        need(until(lambda: all(watch.results() for watch in watches), 120), "a result for each subscriber")
        began = time.time()

        def switches() -> list[int]:
            return [sum(event["at"] > began for event in watch.of("switched")) for watch in watches]

        until(lambda: max(switches()) >= MANY, WATCHED_S)
        near, *far = switches()
        say(f"switches: {near} near, and {far} far")
        if near == 0 and max(far) >= MANY:
            return f"a far subscriber changed relays {max(far)} times in {time.time() - began:.0f} s with no fault"
        return None


main(scene)
