"""The audit's own trades: extremes, ties, zeros, odd names, and symbols that come and go."""

import csv
import random
from pathlib import Path

from audit.decimals import UNIT, show

MAX_PRICE = 9_223_372_036 * UNIT
MAX_QTY = 18_446_744_073 * UNIT
NEVER = "AU.NEVER"
LATE = "AU.LATE"
FLICKER = "AU.FLICKER"

PRICES: dict[str, list[int]] = {
    "AU.EDGE": [9100 * UNIT + step for step in (-UNIT, -1, 0, 0, 0, 1, UNIT)],
    "AU.CROSS": [-37_630_000_000, -3, -2, -1, 0, 1, 2, 3, 20 * UNIT],
    "AU.HUGE": [-MAX_PRICE, -1, 1, MAX_PRICE - 1, MAX_PRICE],
    'AU.O\'K, "é銅"': [-5 * UNIT + step * 7_000_001 for step in range(1500)],
    "AU." + "W" * 61: [UNIT],
    "AU.ZERO": [0, 5 * UNIT],
    FLICKER: [-3, -2, 2, 3],  # with equal sizes, its VWAP is often a rounding tie
    LATE: [100 * UNIT, 101 * UNIT],
}
QUANTITIES = [0, 1, 3, UNIT - 1, UNIT, UNIT, 2 * UNIT, 500 * UNIT, MAX_QTY]
SYMBOLS = tuple(PRICES)
KINDS = ("regular", "odd", "oddlot", "block")
REFS = ["", "", 'a "quoted", ref', "銅\u202e", "r" * 64]


def write_trades(
    path: Path, rng: random.Random, rate: int, seconds: int, unique_refs: bool
) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        rows = csv.writer(file, lineterminator="\n")
        rows.writerow(["symbol", "price", "qty", "side", "ref", "kind"])
        for row in range(rate * seconds):
            symbol = _symbol(rng, row / rate, seconds)
            qty = {"AU.ZERO": 0, FLICKER: UNIT}.get(symbol, rng.choice(QUANTITIES))
            odd = rng.random() < 0.3 and not unique_refs
            ref = rng.choice(REFS) if odd else f"{path.stem}-{row + 1}"
            side = rng.choice(["buy", "sell", ""])
            kind = rng.choice(KINDS) if rng.random() < 0.3 else ""
            rows.writerow([symbol, show(rng.choice(PRICES[symbol])), show(qty), side, ref, kind])


def _symbol(rng: random.Random, second: float, seconds: int) -> str:
    while True:
        symbol = rng.choice(SYMBOLS)
        unborn = symbol == LATE and second < seconds / 3
        resting = symbol == FLICKER and (second % 8 > 2 or rng.random() > 0.1)
        if not (unborn or resting):
            return symbol
