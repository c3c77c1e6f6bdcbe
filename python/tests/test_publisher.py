"""Publishing from Python, checked by what a subscriber then verifies."""

import subprocess
import sys
from decimal import Decimal
from typing import Any

import pandas
import pytest
from network import Network

import tickproof
from tickproof import Publisher, PublishError


def published(network: Network, symbol: str) -> list[tuple[Any, ...]]:
    query = f"SELECT * FROM trades WHERE symbol = '{symbol}' WINDOW 10m"
    with tickproof.subscribe(network.feed, query, relays=network.relays[:1]) as results:
        result = next(iter(results))
    assert isinstance(result, tickproof.Trades)
    return [(str(trade.price), str(trade.qty), trade.side, trade.ref) for trade in result.added]


def test_rows_and_frames_become_exact_trades(network: Network) -> None:
    frame = pandas.DataFrame(
        {
            "symbol": "PY1\0",
            "price": [0.00031099999999999997, 1234567.123456789],
            "qty": pandas.Series([0.1, 1e-5], dtype="float32"),
            "side": ["Sell", None],
            "ref": [17, 18],
            "cancelled": False,
        }
    )
    with Publisher(network.folder / "publisher.toml", "exact") as publisher:
        acks = publisher.send(
            [("PY1", Decimal("1E+3"), 2), {"symbol": "PY1", "price": "-1.5", "qty": 0.1 + 0.2}]
        )
        with pytest.warns(UserWarning, match="cancelled"):
            acks += publisher.send(frame)
        acks += publisher.flush()
    assert (acks[0].first_row, sum(ack.rows for ack in acks)) == (1, 4)
    assert published(network, "PY1") == [
        ("1000", "2", None, None),
        ("-1.5", "0.3", None, None),
        ("0.000311", "0.1", "sell", "17"),
        ("1234567.123456789", "0.00001", None, "18"),
    ]


def test_a_bad_row_sends_none_of_its_call(network: Network) -> None:
    with Publisher(network.folder / "publisher.toml", "bad") as publisher:
        for row, cause in [
            (("PY2", 1 / 3, 1), "row 2 .* more than 9 decimals"),
            (("PY2", float("nan"), 1), "price nan"),
            (("PY2", 1, True), "qty True"),
            (("PY2", 1, 1, "B"), "side 'B'"),
            (("P\u200bY2", 1, 1), "invisible"),
            ((None, 1, 1), "symbol is empty"),
            ("PY2", "send takes many rows"),
        ]:
            with pytest.raises(ValueError, match=cause):
                publisher.send([("PY2", 1, 1), row])
        publisher.send([("PY2", 5, 5)])
    assert published(network, "PY2") == [("5", "5", None, None)]


def test_a_killed_publisher_resumes_with_each_row_once(network: Network) -> None:
    to, rows = network.folder / "publisher.toml", [("PY3", n, 1) for n in range(30_000)]
    script = (
        "import os, sys, tickproof\n"
        "publisher = tickproof.Publisher(sys.argv[1], 'day')\n"
        "publisher.send(('PY3', n, 1) for n in range(100)); publisher.flush()\n"
        "publisher.send(('PY3', n, 1) for n in range(100, 20_000)); os._exit(9)"
    )
    assert subprocess.run([sys.executable, "-c", script, to]).returncode == 9
    for wrong, cause in [(rows[1:], "not the ones"), (rows[:5], "has 5 rows")]:
        with pytest.raises(PublishError, match=cause), Publisher(to, "day", resume=True) as publisher:
            publisher.send(wrong)
    with Publisher(to, "day", resume=True) as publisher:
        publisher.send(rows[:25_000])
    with Publisher(to, "day", resume=True) as publisher:
        publisher.send(rows[publisher.skip_published() :])
    assert [price for price, *_ in published(network, "PY3")] == [str(n) for n in range(30_000)]


def test_a_script_that_forgets_to_close_loses_nothing(network: Network) -> None:
    script = "import sys, tickproof; p = tickproof.Publisher(sys.argv[1], 'open'); p.send([('PY4', 1, 2)])"
    subprocess.run([sys.executable, "-c", script, network.folder / "publisher.toml"], check=True)
    assert published(network, "PY4") == [("1", "2", None, None)]
