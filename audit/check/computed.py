"""Expressions, `HAVING`, `ORDER BY` and `LIMIT`, by docs/queries.md, in fractions."""

import operator
from collections.abc import Callable
from fractions import Fraction

from audit.decimals import UNIT, show
from audit.folder import Json
from audit.query import Ranking

OPERATORS: dict[str, Callable[[Fraction, Fraction], Fraction]] = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": operator.truediv,
}


def ranked(ranking: Ranking, rows: list[Json]) -> list[Json]:
    """`rows` are in the order of their symbols and kinds."""
    scored = [(_score(ranking.formula, row), row) for row in rows]
    if ranking.least is not None:
        scored = [pair for pair in scored if pair[0] is not None and pair[0] >= ranking.least]
    sign = -1 if ranking.descends else 1
    scored.sort(key=lambda pair: (pair[0] is None, sign * (pair[0] or 0)))
    return [
        row | {"score": None if score is None else show(score)}
        for score, row in scored[: ranking.limit]
    ]


def _score(formula: str, row: Json) -> int | None:
    stack: list[Fraction] = []
    for word in formula.split():
        if (value := row.get(word, word)) is None or (word == "/" and not stack[-1]):
            return None
        if word in OPERATORS:
            stack[-2:] = [OPERATORS[word](*stack[-2:])]
        else:
            stack.append(Fraction(value))
    return round(stack[0] * UNIT)
