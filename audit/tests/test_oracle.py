"""The checker's own arithmetic for kinds, sessions and last prices, against sums done by hand."""

import unittest

from audit.check.oracle import Aggregate
from audit.decimals import UNIT
from audit.folder import SECOND, Json
from audit.query import Query, Ranking, Trade

TRADES = [
    Trade(seq, epoch, None, symbol, price * UNIT, UNIT, None, None, kind)
    for seq, (epoch, symbol, price, kind) in enumerate(
        [(0, "A", 1, "regular"), (1, "B", 2, "regular"), (2, "A", 3, "odd"), (3, "A", 4, "regular")]
    )
]


def rows(query: Query, epoch: int) -> list[Json]:
    """Epochs last a second, and the first starts a second past a whole minute."""
    placed = query.placed(61 * SECOND, SECOND)
    return Aggregate(placed, list(filter(query.matches, TRADES))).rows(epoch)


class OracleTest(unittest.TestCase):
    def test_only_the_named_kinds_count(self) -> None:
        self.assertEqual(rows(Query(("count",), 9), 3), [{"count": 3}])
        both = Query(("count",), 9, kinds=("regular", "odd", "late"), by_kind=True)
        expected = [{"kind": "odd", "count": 1}, {"kind": "regular", "count": 3}]
        self.assertEqual(rows(both, 3), expected)

    def test_the_result_at_a_boundary_is_the_finished_bar(self) -> None:
        query = Query(("open",), 3, aligned=True, since=True)
        opens = [rows(query, epoch)[0]["open"] for epoch in range(6)]
        self.assertEqual(opens, ["1", "1", None, "4", "4", None])

    def test_an_idle_symbol_keeps_its_last_price(self) -> None:
        self.assertEqual(
            rows(Query(("last", "prev_close", "close"), 1, grouped=True), 3),
            [
                {"symbol": "A", "last": "4", "prev_close": "1", "close": "4"},
                {"symbol": "B", "last": "2", "prev_close": "2", "close": None},
            ],
        )

    def test_a_ranking_rounds_once_and_puts_nulls_last(self) -> None:
        def scores(ranking: Ranking) -> list[object]:
            query = Query(("open",), 9, grouped=True, ranking=ranking)
            return [(row["symbol"], row["score"]) for row in rows(query, 3)]

        thirds = Ranking("2 3 / open 1 - /", None, False, 5)
        self.assertEqual(scores(thirds), [("B", "0.666666667"), ("A", None)])
        self.assertEqual(scores(thirds._replace(least=666_666_667)), [("B", "0.666666667")])
        self.assertEqual(scores(Ranking("open 0 *", None, True, 1)), [("A", "0")])
