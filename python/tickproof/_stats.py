"""How a client stands."""

from __future__ import annotations

import json
from dataclasses import dataclass


@dataclass(frozen=True)
class Shunned:
    """A relay that sent something false, and is not asked for `remaining_s` more seconds."""

    relay: str
    reason: str
    remaining_s: float


@dataclass(frozen=True)
class Stats:
    """How a client stands, and what it has done so far."""

    relay: str | None
    """The relay in use."""
    shunned: list[Shunned]
    ages_s: dict[int, float | None]
    """For each query, the most seconds that its newest verified result can be old, by the signed bound."""
    bytes: int
    results: int
    repairs: int
    """Requests for what was lost or late."""
    moves: int
    """Changes of relay."""


def read_stats(text: str) -> Stats:
    """From their JSON form."""
    fields = json.loads(text)
    shunned = [Shunned(**relay) for relay in fields.pop("shunned")]
    ages_s = {query["query"]: query["age_s"] for query in fields.pop("queries")}
    return Stats(shunned=shunned, ages_s=ages_s, **fields)
