"""Busts and corrections from Python, and what its subscribers then see."""

import pickle
import sqlite3
import subprocess
from contextlib import closing
from decimal import Decimal
from pathlib import Path

import pandas
import pytest
from network import PROGRAM, Network

import tickproof
from tickproof import Aggregate, Amended, Publisher, PublishError, Trades


@pytest.fixture(scope="module")
def control(network: Network) -> Path:
    file, operator = network.folder / "control.toml", network.folder / "operator.toml"
    add = [PROGRAM, "publishers", "add", "control", "--may-amend"]
    subprocess.run([*add, "--out", file, "--operator", operator], check=True)
    return file


def test_a_frame_amends_trades_and_windows_follow(network: Network, control: Path) -> None:
    first, second, third, fourth = network.publish([("AM1", price, "2", None, None) for price in "7391"])
    corrected = second._replace(price=Decimal("8.1"), qty=Decimal(1))
    frame = pandas.DataFrame(
        {"Action": ["bust", "correct"], "symbol": "AM1", "was_price": [9, 3], "was_qty": 2}
        | {"price": [None, 8.1], "qty": [None, 1], "id": [None, 17]}
        | {"was_time_ns": [third.time_ns, second.time_ns]},
        pandas.Index([third.seq, second.seq], name="seq"),
    )
    queries = [
        f"SELECT {columns} FROM {table} WHERE symbol = 'AM1' AND price > 5 WINDOW 10m"
        for columns, table in [("*", "amended_trades"), ("*", "trades"), ("high", "amended_trades")]
    ]
    with Publisher(control, "breaks") as publisher:
        acks = publisher.amend(frame)
    epoch = acks[0].epoch
    assert acks == [(third.seq, epoch, False, False), (second.seq, epoch, False, False)]
    rows = [
        ("bust", third.seq, "AM1", "9", 2, None, None, None, third.time_ns),
        ("correct", str(second.seq), "AM1", 3, 2, "8.1", 1, "17", str(second.time_ns)),
    ]
    assert tickproof.amend(control, rows) == [ack._replace(repeat=True) for ack in acks]

    results: dict[int, tickproof.Result] = {}
    with tickproof.Client(network.feed, *queries, relays=network.relays[:1], start=epoch - 1) as client:
        while len(results) < len(queries):
            if isinstance(event := client.get(), Aggregate | Trades) and event.epoch == epoch:
                results[event.query] = pickle.loads(pickle.dumps(event))
    netted, reported, bar = (results[query] for query in range(3))
    assert isinstance(netted, Trades)
    assert isinstance(reported, Trades)
    assert isinstance(bar, Aggregate)
    assert (netted.window, reported.window) == ([first, corrected], [first, third])
    for result, in_window in (netted, True), (reported, False):
        assert result.amended == [Amended(None, corrected, in_window), Amended(third, None, in_window)]
    assert bar.rows == [{"high": corrected.price}]
    assert [(it.symbol, it.from_ns <= fourth.time_ns < it.to_ns) for it in bar.restated] == [("AM1", True)]


def test_a_bad_row_applies_none(network: Network, control: Path) -> None:
    (trade,) = network.publish([("AM2", "1", "1", None, None)])
    good = {"action": "bust", "seq": trade.seq, "symbol": "AM2", "was_price": 1, "was_qty": 1, "price": ""}
    with pytest.raises(ValueError, match="was_time_ns missing"):
        tickproof.amend(control, [good])
    good["was_time_ns"] = trade.time_ns
    for change, cause in [
        ({"was_qty": 2}, "row 1: trade .* has price 1 and qty 1, not 1 and 2\nno row was applied"),
        ({"action": "cancel"}, 'row 1: the action "cancel" is not'),
        ({"action": "correct", "price": 2}, "needs both"),
        ({"seq": 1.5}, "seq 1.5 is no"),
        ({"seq": True}, "seq True is no"),
        ({"seq": -1}, "is not a trade's sequence number"),
        ({"was_price": None}, "was_price None is not"),
    ]:
        with pytest.raises(ValueError, match=cause):
            tickproof.amend(control, [{**good, **change}, good])  # type: ignore[dict-item]
    with pytest.raises(ValueError, match="amend takes many rows"):
        tickproof.amend(control, good)
    with pytest.raises(ValueError, match="at most 100000 rows"):
        tickproof.amend(control, iter(lambda: good, None))
    with pytest.raises(PublishError, match="--may-amend"):
        tickproof.amend(network.folder / "publisher.toml", [good])
    assert not tickproof.amend(control, [good])[0].repeat


def test_a_cursor_s_columns_are_not_swapped(network: Network, control: Path) -> None:
    (trade,) = network.publish([("AM3", "1", "1", None, None)])
    query = (
        "SELECT 'correct' action, ? seq, 'AM3' symbol, 1 old_price, 1 old_qty, 2 qty, 9 price, '' id, ? time"
    )
    with closing(sqlite3.connect(":memory:")) as database, pytest.raises(ValueError, match="was_price and"):
        tickproof.amend(control, database.execute(query, (trade.seq, trade.time_ns)))


def test_a_trade_is_amended_by_its_ref_and_approximate_time(network: Network, control: Path) -> None:
    busted, corrected, *_ = network.publish([("AMREF", "5", "1", None, ref) for ref in ("71", "b", "c", "c")])
    near = pandas.Timestamp(busted.time_ns, tz="UTC") + pandas.Timedelta(seconds=30)
    frame = pandas.DataFrame({"action": "bust", "symbol": "AMREF", "ref": [71], "time": near})
    for wrong, cause in [
        (frame.assign(ref="c"), "row 1: trades .* are both"),
        (frame.assign(time=near + pandas.Timedelta(seconds=31)), "row 1: .* no trade"),
        (frame.assign(time=near.tz_localize(None)), "time zone"),
    ]:
        with pytest.raises(ValueError, match=cause):
            tickproof.amend(control, wrong, by_ref=True)
    (first,) = tickproof.amend(control, frame, by_ref=True)
    rows = [
        ("bust", "AMREF", "71", busted.time_ns, None, None, None, None, None),
        ("correct", "AMREF", "b", near.isoformat(), 5, 1, 6, 1, None),
    ]
    acks = [first, *tickproof.amend(control, rows, by_ref=True)]
    assert [(ack.seq, ack.repeat) for ack in acks] == [
        (busted.seq, False),
        (busted.seq, True),
        (corrected.seq, False),
    ]
