"""The subscribers that stay for the whole run."""

import time
from dataclasses import replace

from audit.folder import CENSUS, Place
from audit.query import Query
from audit.record import awkward, questions
from audit.record.clients import Desk
from audit.record.plan import Plan
from audit.record.watcher import Watcher

CAPTIVE, RESIDENT, RESTARTER = "captive", "resident", "restarter"


def founders(desk: Desk, plan: Plan, prices: dict[str, list[int]]) -> list[Watcher]:
    """Those that keep their places by cursors, and ask without the newer clauses."""
    rng, kept = plan.rng("founders"), Place.NEW_FILE
    census = [replace(query, kinds=awkward.KINDS) for query in questions.CENSUS_QUERIES]
    watchers = [
        Watcher(desk, CENSUS, census, first_epoch=0, place=kept),
        Watcher(desk, "copper", [questions.COPPER], place=kept),
        Watcher(desk, "market-0", questions.MARKET_QUERIES, place=kept),
    ]
    for number in range(plan.subscribers // 3):
        queries = questions.draw_some(rng, prices, brief=False, plain=True)
        watchers.append(Watcher(desk, f"{RESIDENT}-c{number}", queries, place=kept))
    return watchers + [
        Watcher(desk, f"{RESTARTER}-{place.name.lower()}", questions.RESTART_QUERIES, place=place)
        for place in Place
        if place not in (Place.NONE, Place.PIPE)
    ]


def others(
    desk: Desk, plan: Plan, prices: dict[str, list[int]], relays: list[str]
) -> list[Watcher]:
    rng = plan.rng("subscribers")

    def drawn() -> list[Query]:
        return questions.draw_some(rng, prices, brief=False)

    session = questions.session(time.time_ns(), desk.epoch_ns)
    watchers = [
        Watcher(desk, "market-1", questions.MARKET_QUERIES + questions.NEWER_QUERIES + [session])
    ]
    for number in range(plan.subscribers - plan.subscribers // 3):
        client = desk.clients["command-tcp" if number % 2 else "command"]
        offset = rng.choice([0, 0, -3600, -5, 300]) if plan.false_clocks else 0
        name = f"{RESIDENT}-{number}"
        watchers.append(Watcher(desk, name, drawn(), client=client, clock_offset_s=offset))
    for client in desk.clients.values():
        small = client.name == "command-udp"  # a large update would need a stream
        if plan.liars:  # it has nowhere else to go
            name, queries = f"{CAPTIVE}-{client.name}", questions.LIVELY + drawn()
            queries = [questions.SMALL_BAIT] if small else queries
            watchers.append(
                Watcher(desk, name, queries, plan.liars, place=Place.NEW_FILE, client=client)
            )
        if client.scheme or client.library:
            name, queries = f"{RESIDENT}-{client.name}", questions.LIVELY + drawn()
            queries += [questions.TIME_OF_DAY, session]
            named = rng.sample(relays, len(relays)) if client.scheme else []
            watchers.append(Watcher(desk, name, queries, named, client=client))
    for client in (
        desk.clients[kind] for kind in ("command", "python", "js") if kind in desk.clients
    ):
        name, queries = f"amended-{client.name}", questions.AMENDED_QUERIES
        watchers.append(
            Watcher(desk, f"{RESTARTER}-{name}", queries, place=Place.READER, client=client)
        )
        watchers.append(Watcher(desk, name, queries, client=client))
    if plan.liars:
        name = f"{CAPTIVE}-amended"
        watchers.append(
            Watcher(desk, name, questions.AMENDED_QUERIES, plan.liars, place=Place.NEW_FILE)
        )
    restarts = [
        ("command", Place.SAME_FILE, True),
        ("command", Place.NEW_FILE, True),
        ("command", Place.READER, True),
        ("command", Place.PIPE, True),
        ("python", Place.PIPE, True),
        ("asyncio", Place.PIPE, False),
        ("python", Place.READER, False),
        ("asyncio", Place.READER, True),
        ("js", Place.READER, True),
    ]
    for kind, place, varies in restarts:
        if kind in desk.clients:
            name = f"{RESTARTER}-{kind}-{place.name.lower()}"
            queries = questions.RESTART_QUERIES + questions.PASSING_QUERIES * varies
            client, varying = desk.clients[kind], plan.rng(f"{name} queries") if varies else None
            watchers.append(
                Watcher(desk, name, queries, place=place, client=client, varying=varying)
            )
    return watchers
