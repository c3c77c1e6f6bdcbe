"""Kinds of trade, windows that grow, last prices and results only on a change."""

import json
import pickle
from decimal import Decimal
from itertools import islice

import pandas
import pytest
from network import Network

import tickproof
from tickproof import Aggregate, Publisher, Trades


def test_kinds_are_published_only_when_named_and_come_back(network: Network) -> None:
    to = network.folder / "publisher.toml"
    frame = pandas.DataFrame({"symbol": "PYK", "price": [1, 2, 3, 4], "qty": 1, "Cond": [" I", "@", None, 9]})
    with Publisher(to, "coded", kind="cond", kinds={"odd": ["I", "X"], "info": "9", "regular": "*"}) as coded:
        coded.send(frame)
        with pytest.raises(ValueError, match="cond missing"):
            coded.send([{"symbol": "PYK", "price": 9, "qty": 1}])
    with Publisher(to, "kinded", kind="kind") as named:
        named.send([("PYK", 5, 1, None, None, "odd"), {"symbol": "PYK", "price": 6, "qty": 1, "kind": ""}])
        with pytest.raises(ValueError, match="is no kind"):
            named.send([("PYK", 9, 1, None, None, "I")])
    with Publisher(to, "unnamed", ignore=["kind"]) as unnamed:
        unnamed.send([{"symbol": "PYK", "price": 7, "qty": 1, "kind": "odd"}])
        epoch = unnamed.flush()[-1].epoch
    with pytest.raises(ValueError, match="kinds needs the column"):
        Publisher(to, "columnless", kinds={"odd": "I"})

    def ask(text: str) -> tickproof.Result:
        with tickproof.subscribe(network.feed, f"SELECT {text} WINDOW 10m", start=epoch) as results:
            return next(iter(results))

    among = "FROM trades WHERE symbol = 'PYK' AND kind IN ('odd', 'regular')"
    trades, kinds = ask(f"* {among}"), ["odd", "regular", "regular", "odd", "regular", "regular"]
    assert isinstance(trades, Trades)
    assert [trade.kind for trade in trades.window] == list(trades.to_pandas()["kind"]) == kinds
    assert pickle.loads(pickle.dumps(trades)).window == trades.window
    assert pickle.loads(pickle.dumps(trades.added)) == trades.window
    assert list(pandas.DataFrame(trades.window)["kind"]) == kinds
    assert all(isinstance(trade, tickproof.Trade) for trade in trades.window)
    highs = ask(f"kind, high {among} GROUP BY kind").to_pandas(floats=True)
    assert highs.to_dict("list") == {"kind": ["odd", "regular"], "high": [5.0, 7.0]}


def test_a_candle_starts_anew_at_each_boundary_and_keeps_the_last_price(network: Network) -> None:
    (trade,) = network.publish([("PYS", "12.5", "1", None, None)])
    query = "SELECT close, last, prev_close FROM trades WHERE symbol = 'PYS' SINCE EACH 1s EVERY 500ms"
    second_ns, price = trade.time_ns // 10**9 * 10**9, Decimal("12.5")
    with tickproof.subscribe(network.feed, query, start=second_ns + 10**9) as results:
        finished, forming = islice(results, 2)
    assert isinstance(finished, Aggregate)
    assert isinstance(forming, Aggregate)
    assert (finished.start_ns, forming.start) == (second_ns, finished.end)
    assert finished.rows == [{"close": price, "last": price, "prev_close": None}]
    assert forming.rows == [{"close": None, "last": price, "prev_close": price}]


def test_on_change_gives_only_changes_and_moves_the_place_between_them(network: Network) -> None:
    query = "SELECT * FROM trades WHERE symbol = 'PYC' WINDOW 300ms ON CHANGE"
    with tickproof.Client(network.feed, query) as client:
        sizes = []
        for event in client:
            if isinstance(event, Trades):
                sizes.append(event.size)
                if event.reset:
                    network.publish([("PYC", "1", "1", None, None)])
            elif isinstance(event, tickproof.Unchanged) and len(sizes) > 2:
                assert json.loads(client.place())["queries"][0]["next_epoch"] == event.epoch + 1
                break
    assert sizes == [0, 1, 0]
