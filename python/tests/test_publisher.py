"""Publishing from Python, checked by what a subscriber then verifies."""

import csv
import ctypes
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
from collections import namedtuple
from collections.abc import Generator
from contextlib import closing
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any

import numpy
import pandas
import pytest
from network import Network

import tickproof
from tickproof import Publisher, PublishError

Fill = namedtuple("Fill", "symbol qty price Side")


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
            "settled": False,
        }
    )
    with Publisher(network.folder / "publisher.toml", "exact", ignore=["settled"]) as publisher:
        acks = publisher.send(
            [("PY1", Decimal("1E+3"), 2), {"symbol": "PY1", "price": "-1.5", "qty": 0.1 + 0.2}]
        )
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


def test_rows_that_have_names_are_read_by_them(network: Network) -> None:
    frame = pandas.DataFrame({"symbol": ["PY5"], "qty": [2], "price": [9101.5], "Side": ["buy"]})
    with (
        closing(sqlite3.connect(":memory:")) as database,
        Publisher(network.folder / "publisher.toml", "named") as publisher,
    ):
        frame.to_sql("fills", database, index=False)
        database.row_factory = sqlite3.Row
        sources: list[Any] = [
            frame,
            [Fill("PY5", 2, 9101.5, "buy")],
            database.execute("SELECT * FROM fills"),
            frame.to_records(index=False),
            frame.to_dict("records"),
            [pandas.Series(["PY5", 9101.5, 2, "buy"])],
        ]
        for rows in sources:
            publisher.send(rows)
        with pytest.raises(ValueError, match="price and qty missing"):
            publisher.send(database.execute("SELECT symbol, qty AS size, price AS px FROM fills"))
        with pytest.raises(ValueError, match="aggressor"):
            publisher.send([{"symbol": "PY5B", "price": 1, "qty": 1, "aggressor": "buy"}])
    assert published(network, "PY5") == [("9101.5", "2", "buy", None)] * len(sources)


def test_a_narrow_float_with_two_readings_is_refused(network: Network) -> None:
    frame = pandas.DataFrame({"symbol": "PY6", "price": numpy.array([110.5078125], "float32"), "qty": 1})
    with Publisher(network.folder / "publisher.toml", "narrow") as publisher:
        sources: list[Any] = [frame, [("PY6", frame.price[0], 1)], frame.to_records(index=False)]
        sources += [frame.astype({"price": kind}) for kind in ("category", "Float32", "Sparse[float32]")]
        for rows in sources:
            with pytest.raises(ValueError, match=r"may be 110\.50781 or 110\.5078125"):
                publisher.send(rows)
        publisher.send(frame.astype({"price": str}))
        with pytest.raises(ValueError, match=r"may be 110\.50781, widened"):
            publisher.send(frame.astype({"price": "float64"}))
        publisher.send(frame.astype({"price": "float64"}).astype({"price": str}))
    assert [price for price, *_ in published(network, "PY6")] == ["110.50781", "110.5078125"]


def test_rows_that_have_lost_their_frame_s_index_and_types_are_refused(network: Network) -> None:
    price = numpy.array([65432.1], "float32")
    frame = pandas.DataFrame({"symbol": "PY17", "price": price, "qty": 1, "ref": [7001]}).set_index("ref")
    sources: list[Any] = [
        frame.itertuples(),
        frame.itertuples(False, "Fill"),
        dict(frame.iterrows()).values(),
    ]
    with Publisher(network.folder / "publisher.toml", "index") as publisher:
        for rows in sources:
            with pytest.raises(ValueError, match=r"send\(frame\)"):
                publisher.send(rows)
        publisher.send(frame.astype({"price": str}))
    assert published(network, "PY17") == [("65432.1", "1", None, "7001")]


def test_a_float_or_an_integer_is_signed_as_it_shows(network: Network) -> None:
    rng = random.Random(1)
    prices = [round(rng.uniform(-1, 1) * 10 ** rng.randrange(10), rng.randrange(10)) for _ in range(20_000)]
    prices += [-0.0, 1e-9, 999999.999999999, 1000000.000000001, 9223372036, -9223372036]
    with Publisher(network.folder / "publisher.toml", "numbers") as publisher:
        for price in prices:
            narrow = numpy.float32(price)
            if isinstance(price, float) and float(narrow) == price != float(str(narrow)):
                with pytest.raises(ValueError, match="widened"):
                    publisher.send([("PY18", price, 1)])
                publisher.send([("PY18", str(price), 18446744073)])
            else:
                publisher.send([("PY18", price, 18446744073)])
        for price, qty in [(9223372037, 1), (1, -1), (1, -0.5), (1e-10, 1), (1.0000000001, 1), (10**30, 1)]:
            with pytest.raises(ValueError, match=r"outside|decimals"):
                publisher.send([("PY18", price, qty)])
    assert [Decimal(price) for price, *_ in published(network, "PY18")] == [
        Decimal(repr(it)) for it in prices
    ]


def test_a_second_start_of_a_stream_is_refused_and_leaves_the_first_running(network: Network) -> None:
    with Publisher(network.folder / "publisher.toml", "twice") as publisher:
        publisher.send([("PY22", 1, 1)])
        publisher.flush()
        with pytest.raises(PublishError, match=r"resume=True .* another stream"):
            Publisher(network.folder / "publisher.toml", "twice")
        publisher.send([("PY22", 2, 1)])
    assert len(published(network, "PY22")) == 2


def test_ctrl_c_while_a_number_is_read_is_not_taken_for_a_bad_row(network: Network) -> None:
    class Interrupted:
        def __str__(self) -> str:
            raise KeyboardInterrupt

    with Publisher(network.folder / "publisher.toml", "interrupted") as publisher:
        with pytest.raises(KeyboardInterrupt):
            publisher.send([("PY19", Interrupted(), 1)])
        for price in ("one", "1e999999999999999999999", "1e200"):
            with pytest.raises(ValueError, match="is not a decimal number"):
                publisher.send([("PY19", price, 1)])


def test_a_send_between_the_last_flush_and_the_close_is_refused(network: Network) -> None:
    publisher, errors = Publisher(network.folder / "publisher.toml", "closing"), []

    def send_as_another_thread_may(_: object, event: str, called: Any) -> None:
        if event == "c_return" and called.__name__ == "check_complete":
            try:
                publisher.send([("PY21", 1, 1)])
            except PublishError as error:
                errors.append(str(error))

    sys.setprofile(send_as_another_thread_may)
    try:
        publisher.close()
    finally:
        sys.setprofile(None)
    assert errors == ["the publisher is closed"]


def frame_that_signals() -> pandas.DataFrame:
    """C alone writes its quantity out and raises SIGUSR1, which so stays pending."""
    texts = map(["1"].__getitem__, map(ctypes.CDLL(None)["raise"], [signal.SIGUSR1]))
    qty = type("Qty", (), {"__str__": staticmethod(partial(next, texts))})()
    return pandas.DataFrame({"symbol": "PY20", "price": 1.0, "qty": [qty]})


def test_a_send_fails_if_a_handler_closes_its_publisher(network: Network) -> None:
    with Publisher(network.folder / "publisher.toml", "handled") as publisher:
        before = signal.signal(signal.SIGUSR1, lambda *_: publisher.close())
        with pytest.raises(PublishError, match="closed"):
            publisher.send(frame_that_signals())
        signal.signal(signal.SIGUSR1, before)


def test_a_send_that_ctrl_c_has_interrupted_cannot_be_doubled_by_a_retry(network: Network) -> None:
    def interrupt_once_queued(frame: Any, event: str, called: Any) -> None:
        if event == "c_return" and frame.f_code.co_name == "send" and called.__name__ in ("extend", "send"):
            raise KeyboardInterrupt

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with Publisher(network.folder / "publisher.toml", "retried") as publisher:
        with pytest.raises(KeyboardInterrupt):
            publisher.send(frame_that_signals())
        signal.signal(signal.SIGUSR1, before)
        sys.setprofile(interrupt_once_queued)
        with pytest.raises(KeyboardInterrupt):
            publisher.send([("PY20", 2, 1)])
        with pytest.raises(PublishError, match="had queued its rows"):
            publisher.send([("PY20", 2, 1)])
    assert [price for price, *_ in published(network, "PY20")] == ["2"]


def test_a_block_that_is_left_without_an_error_loses_nothing(network: Network) -> None:
    def leave(stream: str, how: BaseException | None) -> Generator[None, None, None]:
        with Publisher(network.folder / "publisher.toml", stream) as publisher:
            publisher.send([("PY7", 1, 1)] * 100)
            if how:
                raise how
            yield

    with pytest.raises(SystemExit):
        next(leave("exited", SystemExit(0)))
    unfinished = leave("dropped", None)
    next(unfinished)
    unfinished.close()
    assert len(published(network, "PY7")) == 200


def test_a_block_that_an_error_ends_says_that_rows_may_be_missing(tmp_path: Path) -> None:
    with Network.up(tmp_path, "--relays", "1") as network:
        publisher = Publisher(network.folder / "publisher.toml", "failed")
    publisher.send([("PY10", 1, 1)])
    with pytest.warns(RuntimeWarning, match="1 rows may not"), pytest.raises(KeyError), publisher:
        raise KeyError
    with pytest.raises(PublishError, match="closed before"):
        publisher.close()


def test_flush_does_not_confirm_other_rows_than_the_published_ones(network: Network) -> None:
    to = network.folder / "publisher.toml"
    with Publisher(to, "engine") as publisher:
        publisher.send([("PY8", 1, 1)] * 1000)
    with Publisher(to, "engine", resume=True) as publisher:
        for _ in range(10):
            publisher.send([("PY8", 1, 1)] * 100)
            publisher.flush()
    publisher = Publisher(to, "engine", resume=True)
    for call in [lambda: publisher.send([("PY8", 2, 1)] * 100), publisher.flush, publisher.close]:
        with pytest.raises(PublishError, match="not the ones"):
            call()
    with pytest.raises(PublishError, match="closed before"):
        publisher.close()


@pytest.mark.parametrize("notes", ["kept", "lost", "of other rows"])
def test_flush_does_not_confirm_a_row_that_differs_between_two_comparisons(
    network: Network, notes: str
) -> None:
    to, rows = network.folder / "publisher.toml", [("PY9", 1, 1)] * 10
    with Publisher(to, notes) as publisher:
        publisher.send(rows)
    if notes != "kept":
        shutil.rmtree(to.with_suffix(".rows"))

    def flush_other_rows(publisher: Publisher) -> None:
        publisher.send([*rows[:4], ("PY9", 2, 1)])
        publisher.flush()
        raise AssertionError("the fifth row is no trade")

    cause = "not the ones" if notes == "kept" else r"cannot be confirmed.* skip_published\(\)"
    # A first attempt leaves notes of its own rows.
    for _ in range(2 if notes == "of other rows" else 1):
        with pytest.raises(PublishError, match=cause), Publisher(to, notes, resume=True) as publisher:
            flush_other_rows(publisher)


def test_nothing_of_a_table_is_shifted_or_dropped_unseen(network: Network) -> None:
    frame = pandas.DataFrame({"ref": ["r1"], "symbol": "PY11", "price": 1.5, "qty": 2})
    report = pandas.DataFrame({"symbol": ["PY11B", "PY11B", "Total"], "price": 1, "qty": [2, 3, 5]})
    with (
        closing(sqlite3.connect(":memory:")) as database,
        Publisher(network.folder / "publisher.toml", "tables", ignore=["Price", "desk"]) as publisher,
    ):
        database.row_factory = sqlite3.Row
        publisher.send(database.execute("SELECT 'PY11' symbol, 7 Price, 1.5 price, 2 qty, 'r1' ref"))
        publisher.send(frame.set_index("ref"))
        publisher.send([pandas.Series(["PY11", 1.5, 2, None, "r1"], index=range(1, 6))])
        refused: list[tuple[Any, str]] = [
            (csv.DictReader(["symbol,price,qty", "PY11,1,250.5,3"]), "more fields than"),
            (report, "row 3 .* total"),
            (report.to_dict("records"), "row 3 .* no_totals=True"),
            ([("TOTAL", 1, 7)], "row 1 .* total"),
            ([{"symbol": "PY11", "price": 1, "qty": 7, "desk": "Total"}], "row 1 .* total"),
            (report.assign(symbol="PY11", desk=["A", "B", "Grand Total"]), "row 3 .* total"),
            (report.assign(symbol="PY11").set_axis([0, 1, "Total"]), "row 3 .* total"),
            ([("PY11", 1, 1, None, "\ufffd")], "undecodable"),
        ]
        for rows, cause in refused:
            with pytest.raises(ValueError, match=cause):
                publisher.send(rows)
    assert published(network, "PY11") == [("1.5", "2", None, "r1")] * 3


def test_a_total_s_label_is_a_trade_s_only_if_the_user_says_so(network: Network) -> None:
    to = network.folder / "publisher.toml"
    with Publisher(to, "fills", no_totals=True, ignore=["fill"]) as publisher:
        publisher.send(pandas.DataFrame({"symbol": "SUM", "price": 1, "qty": 1, "fill": ["Total"]}))
    with Publisher(to, "listed", symbols=["SUM"]) as publisher:
        publisher.send([("SUM", 2, 1)])
        with pytest.raises(ValueError, match=r'row 2 .*"Net" is not listed'):
            publisher.send([("SUM", 3, 1), ("Net", 3, 1)])
    assert [price for price, *_ in published(network, "SUM")] == ["1", "2"]


def test_a_column_of_actions_is_checked(network: Network) -> None:
    to = network.folder / "publisher.toml"
    frame = pandas.DataFrame({"symbol": "PY13", "price": 1, "qty": 1, "Action": ["New", None, "T", "cancel"]})
    sources: list[Any] = [
        frame,
        frame.set_index("Action"),
        frame.to_dict("records"),
        frame.to_records(index=False),
    ]
    for actions, row in [(None, 3), ({"new": "T"}, 4)]:
        with Publisher(to, f"actions {row}", actions=actions) as publisher:
            for rows in sources:
                with pytest.raises(ValueError, match=f"row {row} .* actions="):
                    publisher.send(rows)
            publisher.send(frame[: row - 1])
    assert len(published(network, "PY13")) == 5


def test_only_a_frame_of_pandas_is_read_as_one(network: Network) -> None:
    with Publisher(network.folder / "publisher.toml", "frames") as publisher:
        publisher.send(type("Result", (list,), {"columns": lambda: None})([("PY15", 1, 1)]))
        with pytest.raises(TypeError, match="to_pandas"):
            publisher.send(type("Table", (), {"columns": ["symbol", "price", "qty"]})())
    assert len(published(network, "PY15")) == 1


def test_rows_of_odbc_and_spark_are_read_by_name(network: Network) -> None:
    def row(**attributes: object) -> Any:
        return type("Row", (tuple,), attributes)(("PY12", 2, 9101.5))

    names = ["SYMBOL", "QTY", "PRICE"]
    with Publisher(network.folder / "publisher.toml", "drivers") as publisher:
        publisher.send([row(cursor_description=[(name, str) for name in names]), row(__fields__=names)])
        with pytest.raises(ValueError, match="cannot be listed"):
            publisher.send([row(price=9101.5)])
    assert [trade[:2] for trade in published(network, "PY12")] == [("9101.5", "2")] * 2


def test_a_forked_child_may_exit_within_its_parent_s_block(network: Network) -> None:
    script = (
        "import os, sys, tickproof\n"
        "with tickproof.Publisher(sys.argv[1], 'forked'):\n"
        "    if not os.fork(): sys.exit(0)\n"
        "    assert os.wait()[1] == 0"
    )
    subprocess.run([sys.executable, "-c", script, network.folder / "publisher.toml"], check=True)
