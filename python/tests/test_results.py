"""What results hold, against the acknowledged trades."""

import decimal
import pickle
from decimal import Decimal
from fractions import Fraction
from itertools import takewhile

import pandas
import pytest
from network import Network, window

import tickproof
from tickproof import Aggregate, Trades


def first(network: Network, query: str) -> tickproof.Result:
    with tickproof.subscribe(network.feed, query, relays=network.relays[0]) as results:
        return next(results)


def test_every_result_keeps_its_own_exact_window(network: Network) -> None:
    trades = network.publish_many("SLIDE", 6000, "--rate", "3000")
    query = "SELECT * FROM trades WHERE symbol = 'SLIDE' WINDOW 700ms"
    with tickproof.subscribe(
        network.feed, query, relays=network.relays[0], start=trades[1000].time_ns
    ) as live:
        results = list(takewhile(lambda result: result.end_ns < trades[-1].time_ns + 10**9, live))

    held: list[tickproof.Trade] = []
    for number, result in enumerate(results):
        assert isinstance(result, Trades)
        assert (result.epoch, result.reset) == (results[0].epoch + number, number == 0)
        held = held[result.expired :] + result.added
        assert result.window == held == window(trades, result.end_ns, 0.7)
        assert result.size == len(held) == len(result.to_pandas())
    assert held == []


def test_numbers_and_text_arrive_unchanged(network: Network) -> None:
    trades = network.publish(
        [
            ("Ünï<b>", "-9223372036.854775807", "18446744073.709551615", "sell", "\x1b[2J, 007"),
            ("Ünï<b>", "0.000000001", "0", None, None),
            ("Ünï<b>", "9101.1", "2", "buy", "7"),
        ]
    )
    with decimal.localcontext() as context:
        context.prec = 3
        result = first(network, "SELECT * FROM trades WHERE symbol = 'Ünï<b>' WINDOW 1h")
        assert isinstance(result, Trades)
        assert result.window == trades
        frame, floats = result.to_pandas(), result.to_pandas(floats=True)

    assert list(frame) == ["seq", "time", "symbol", "price", "qty", "side", "ref"]
    assert {(len(trade), trade.kind) for trade in result.window} == {(7, "regular")}
    assert list(frame["time"]) == [pandas.Timestamp(trade.time_ns, tz="UTC") for trade in trades]
    for column in ["seq", "symbol", "price", "qty", "side", "ref"]:
        values = [None if pandas.isna(value) else value for value in frame[column]]
        assert values == [getattr(trade, column) for trade in trades]
    assert list(floats["price"]) == [float(trade.price) for trade in trades]
    assert list(floats["qty"]) == [float(trade.qty) for trade in trades]


def test_aggregates_are_exact_decimals(network: Network) -> None:
    trades = {symbol: network.publish_many(symbol, count) for symbol, count in [("AGG1", 50), ("AGG2", 7)]}
    result = first(
        network,
        "SELECT symbol, count, vwap, close FROM trades WHERE symbol IN ('AGG1', 'AGG2') "
        "GROUP BY symbol WINDOW 1h",
    )
    assert isinstance(result, Aggregate)

    def vwap(group: list[tickproof.Trade]) -> Decimal:
        exact = Fraction(sum(trade.price * trade.qty for trade in group)) / Fraction(
            sum(t.qty for t in group)
        )
        return Decimal(round(exact * 10**9)).scaleb(-9)

    assert result.rows == [
        {"symbol": symbol, "count": len(group), "vwap": vwap(group), "close": group[-1].price}
        for symbol, group in trades.items()
    ]
    assert result.to_pandas().to_dict("records") == list(result.rows)
    assert list(result.to_pandas(floats=True)["vwap"]) == [float(vwap(group)) for group in trades.values()]
    assert int(result.end.timestamp()) == result.end_ns // 10**9


@pytest.mark.parametrize(
    ("query", "columns", "length"),
    [
        ("SELECT count, vwap FROM trades WHERE symbol = 'NONE' WINDOW 1s", 2, 1),
        ("SELECT symbol, count, vwap FROM trades WHERE symbol = 'NONE' GROUP BY symbol WINDOW 1s", 3, 0),
        ("SELECT * FROM trades WHERE symbol = 'NONE' WINDOW 1s", 7, 0),
        ("SELECT * FROM trades WHERE symbol = 'NONE' AND kind = 'odd' WINDOW 1s", 8, 0),
    ],
)
def test_an_empty_window_keeps_its_columns(network: Network, query: str, columns: int, length: int) -> None:
    result = first(network, query)
    for frame in [result.to_pandas(), result.to_pandas(floats=True)]:
        assert frame.shape == (length, columns)
        assert "vwap" not in frame or frame["vwap"].isna().all()


def test_results_pickle_and_show_their_rows(network: Network) -> None:
    trades = network.publish_many("SHOWN", 29) + network.publish(
        [("SHOWN", "0.000000001", "1", None, "\x1b[2J")]
    )
    for columns, shown in [("*", "0.000000001"), ("count, low, turnover", "30  0.000000001")]:
        result = first(network, f"SELECT {columns} FROM trades WHERE symbol = 'SHOWN' WINDOW 1h")
        copy = pickle.loads(pickle.dumps(result))
        assert (copy.epoch, copy.end, copy.fresh) == (result.epoch, result.end, False)
        assert all(copy.to_pandas(floats=it).equals(result.to_pandas(floats=it)) for it in (False, True))
        assert isinstance(copy, Aggregate) or copy.window == copy.added == trades
        assert shown in repr(copy)
        assert "\x1b" not in repr(copy)
