"""Draws queries of every shape whose answers the checker can work out."""

import random
import subprocess
from collections import Counter
from dataclasses import replace
from pathlib import Path

from audit import decimals
from audit.decimals import UNIT
from audit.folder import market_arguments
from audit.query import COMPARISONS, LASTS, Bound, Query, Ranking
from audit.record import awkward

SUMS = ("count", "volume", "turnover", "vwap")
COLUMNS = (*SUMS, "open", "high", "low", "close")
TRACKED_RANKS = (60, *range(100, 1000, 30))
LONGEST_WINDOW = 3000
PREFIXES = ["AU.", "AU.", "AU.", "AU.L", "AU.O'", awkward.FLICKER, awkward.NEVER]
LARGE_SIZES = [100 * UNIT, 128 * UNIT, 180 * UNIT + 1, 1000 * UNIT]
"""The checker has every trade from the first of these up."""
COPPER = Query((), LONGEST_WINDOW, symbols=("COPPER",), bounds=(Bound("price", ">", 9100 * UNIT),))

CENSUS_QUERIES = [Query(("count",), 1), Query((), 10, symbols=awkward.SYMBOLS)]
BAIT = Query(COLUMNS, 20, symbols=("AU.EDGE", "AU.CROSS"), grouped=True)
"""Has matching trades in every epoch, so a liar always has something to lie about."""

SMALL_BAIT = Query(SUMS, 20, symbols=("AU.EDGE",))
"""The same, with updates that always fit in datagrams."""

LIVELY = [BAIT, Query((), 20, symbols=awkward.SYMBOLS[2:4]), Query(("count",), 5, 3)]
"""One of each kind, for every client. The listing has the largest numbers and the oddest name."""

TIME_OF_DAY = Query(COLUMNS, 100, 80, aligned=True, symbols=("AU.EDGE",), minute=571)
"""Its step divides neither a minute nor the zone's offset, so both move its results."""

RESTART_QUERIES = [BAIT, Query((), 20, symbols=awkward.SYMBOLS), Query(("count",), 5, 3)]
"""Two results an epoch to be killed between, and a first one that is too long for a pipe."""

PASSING_QUERIES = [
    Query((), 7, 3, symbols=("AU.EDGE",)),
    Query(COLUMNS, 20, 20, aligned=True, symbols=("COPPER",)),
]
"""More for a subscriber that changes its queries between runs."""

MARKET_QUERIES = [
    Query(SUMS, 600, 10, grouped=True),
    Query(SUMS, 2, 7, grouped=True),
    Query(COLUMNS, 3, 5, grouped=True),
    Query(COLUMNS, 2),
    Query(SUMS, 3000, 10, aligned=True),
    Query(COLUMNS, 2, 3, bounds=(Bound("qty", ">=", 500 * UNIT),), side="buy"),
    Query(COLUMNS, 2, 4, grouped=True, bounds=(Bound("price", ">", 9100 * UNIT),)),
    Query(("close", "volume"), LONGEST_WINDOW, 20, grouped=True),
    Query(COLUMNS, 100, 100, aligned=True, grouped=True),
    Query(COLUMNS, 600, 30, grouped=True, bounds=(Bound("qty", ">=", LARGE_SIZES[0]),)),
    Query(SUMS, LONGEST_WINDOW, 10, bounds=(Bound("qty", ">", LARGE_SIZES[2]),), side="sell"),
    Query((), 50, 5, bounds=(Bound("qty", "BETWEEN", LARGE_SIZES[3], 10**6 * UNIT),)),
    Query(SUMS, 100, 50, grouped=True, bounds=(Bound("qty", ">=", 5 * UNIT),)),
]
"""These match trades of untracked symbols. They are few, so that subscribers can be compared."""

NEWER_QUERIES = [
    Query((), 10, 5, kinds=("odd", "block")),
    Query(COLUMNS, 100, 10, kinds=awkward.KINDS, grouped=True, by_kind=True),
    Query((*LASTS, *COLUMNS), 50, 10, aligned=True, since=True, grouped=True),
]
"""Queries of the whole market with the newer clauses."""

AMENDED_QUERIES = [
    replace(query, amended=True)
    for query in (
        *LIVELY,
        Query((), 100, 3, symbols=awkward.SYMBOLS, bounds=(Bound("qty", ">", UNIT),)),
        Query(COLUMNS, 100, 7, symbols=awkward.SYMBOLS, kinds=awkward.KINDS, side="buy"),
        Query(COLUMNS, 20, 10, grouped=True),
        Query(SUMS, 40, 10, grouped=True),
        Query((*LASTS, "count"), 3, 2, symbols=awkward.SYMBOLS, grouped=True),
        Query(LASTS, 20, 5, aligned=True, since=True, symbols=awkward.SYMBOLS, grouped=True),
    )
]
"""Nearly every amendment changes one of these."""


def session(now_ns: int, epoch_ns: int) -> Query:
    """A watchlist whose day starts with the next minute."""
    minute, day = (now_ns // (60 * 10**9) + 1) % 1440, 86_400 * 10**9 // epoch_ns
    watchlist = Query((*LASTS, *COLUMNS), day, 5, aligned=True, grouped=True, since=True)
    return replace(watchlist, symbols=(*awkward.SYMBOLS, awkward.NEVER), minute=minute)


def with_newer_clauses(rng: random.Random, query: Query) -> Query:
    """Perhaps gives a query kinds, last prices, a period, a prefix, a ranking or amendments."""
    if query in MARKET_QUERIES:
        return query
    if rng.random() < 0.3:
        kinds = tuple(rng.sample(awkward.KINDS, rng.randint(1, len(awkward.KINDS))))
        query = replace(query, kinds=kinds, by_kind=bool(query.columns) and rng.random() < 0.5)
    if query.columns and not query.filtered and rng.random() < 0.5:
        query = replace(query, columns=(*query.columns, *rng.sample(LASTS, rng.randint(1, 2))))
    if rng.random() < 0.3:
        period = max(1, query.window // query.step) * query.step
        query = replace(query, window=period, since=True, aligned=True)
    # The checker works a window out again at each amendment, so it must be small.
    is_small = query.window <= (33 if "COPPER" in query.symbols else 600)
    if is_small and not (query.looks_back and "COPPER" in query.symbols):
        query = replace(query, amended=random.Random(repr(query)).random() < 0.5)
    if query.symbols and rng.random() < 0.2:
        query = replace(query, symbols=(), prefix=rng.choice(PREFIXES))
    if query.columns and rng.random() < 0.4:
        least, limit = rng.choice([None, None, 0, UNIT]), rng.choice([1, 3, 100])
        query = replace(
            query, ranking=Ranking(_formula(rng, query.columns), least, rng.random() < 0.5, limit)
        )
    return query


def _formula(rng: random.Random, columns: tuple[str, ...]) -> str:
    shapes = ["{0} {1} - {2} / 100 *", "{0} {1} + 2 /", "{0} 3 / {1} 0.7 * -"]
    return rng.choice(shapes).format(*rng.choices(columns, k=3))


def sample_prices(program: Path, seed: int, rate: int) -> dict[str, list[int]]:
    """COPPER and some quieter symbols of the background market, with their first prices."""
    argv = [str(program), *market_arguments(seed, rate, 1)]
    text = subprocess.run(argv, capture_output=True, text=True, check=True).stdout
    rows = [line.split(",") for line in text.splitlines()[1:]]
    ranked = [symbol for symbol, _ in Counter(row[0] for row in rows).most_common()]
    prices = {"COPPER": [9100 * UNIT]}
    prices.update((ranked[rank], []) for rank in TRACKED_RANKS if rank < len(ranked))
    for symbol, price, *_ in rows:
        if symbol in prices:
            prices[symbol].append(decimals.parse(price))
    return prices


def draw_some(
    rng: random.Random, tracked: dict[str, list[int]], brief: bool, plain: bool = False
) -> list[Query]:
    drawn = [draw(rng, tracked, brief) for _ in range(rng.randint(1, 4))]
    if plain:
        return drawn
    # The first shows how far its subscriber has come.
    first, *others = (with_newer_clauses(rng, query) for query in drawn)
    return [first, *(replace(query, on_change=rng.random() < 0.3) for query in others)]


def draw(rng: random.Random, tracked: dict[str, list[int]], brief: bool) -> Query:
    """One query. Only a `brief` subscriber lists COPPER's trades, which would fill the record."""
    if rng.random() < 0.12:
        return rng.choice(MARKET_QUERIES)
    listing = rng.random() < 0.35
    prices = awkward.PRICES | tracked | {awkward.NEVER: [0]}
    names = [name for name in prices if brief or not listing or name != "COPPER"]
    bounds = []
    if rng.random() < 0.15:
        symbols: tuple[str, ...] = ()
        bounds.append(Bound("price", "<", rng.choice([0, -1, -2, -4 * UNIT])))
    else:
        # The busy symbols weigh as much as the many quiet ones.
        weights = [5 if name in awkward.PRICES or name == "COPPER" else 1 for name in names]
        symbols = tuple(rng.choices(names, weights, k=rng.choice([1, 1, 1, 2, 3, 8, 20, 60])))
        while rng.random() < 0.35:
            bounds.append(_bound(rng, "price", prices[rng.choice(symbols)]))
    if rng.random() < 0.35:
        sizes = [size * UNIT for size in (1, 2, 5, 10, 16, 31)] + LARGE_SIZES
        bounds.append(_bound(rng, "qty", rng.choice([awkward.QUANTITIES, sizes])))
    kinds = rng.choice([SUMS, COLUMNS])
    step = rng.choice([1, 1, 1, 2, 3, 7, 10, 10, 20, 33, 64, 100, 150])
    long = [600, 1025, LONGEST_WINDOW] * (step >= 7 and not listing)
    return Query(
        columns=() if listing else tuple(rng.sample(kinds, rng.randint(1, len(kinds)))),
        window=rng.choice([1, 2, 5, 10, 31, 32, 33, 64, 100, 257, *long]),
        step=step,
        aligned=step > 1 and rng.random() < 0.3,
        grouped=not listing and rng.random() < 0.4,
        symbols=symbols,
        bounds=tuple(bounds),
        side=rng.choice(["buy", "sell", None, None, None, None]),
    )


def _bound(rng: random.Random, column: str, values: list[int]) -> Bound:
    """A threshold on a traded value, or a billionth nearer to zero."""
    low, high = sorted(rng.choices(values, k=2))
    if low and rng.random() < 0.3:
        low -= 1 if low > 0 else -1
    return Bound(column, rng.choice([*COMPARISONS, "BETWEEN"]), low, high)
