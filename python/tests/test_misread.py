"""Other libraries' rows give the trades that they hold, or a refusal that names the cause."""

import csv
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from decimal import Decimal
from typing import Any

import pandas
import pytest
from network import Network
from test_publisher import published

from tickproof import Publisher


@pytest.fixture
def publisher(network: Network, request: pytest.FixtureRequest) -> Iterator[Publisher]:
    with Publisher(network.folder / "publisher.toml", request.node.name) as opened:
        yield opened


def test_a_name_that_two_fields_have_is_refused(publisher: Publisher) -> None:
    class Row(tuple[Any, ...]):
        """Like SQLAlchemy's."""

        _fields = ("symbol", "price", "qty", "price")

        def _asdict(self) -> dict[str, Any]:
            return dict(zip(self._fields, self, strict=True))

    with pytest.raises(ValueError, match="price is named twice"):
        publisher.send([Row(("MR1", 1, 2, 3))])


def test_a_boolean_is_no_kind_and_no_ref(network: Network) -> None:
    frame = pandas.DataFrame({"symbol": "MR2", "price": 1, "qty": 1, "odd_lot": [True]})
    to, kinds = network.folder / "publisher.toml", {"odd": "True", "regular": "*"}
    with Publisher(to, "booleans", kind="odd_lot", kinds=kinds) as publisher:
        with pytest.raises(ValueError, match="the kind True"):
            publisher.send(frame)
        with pytest.raises(ValueError, match="the ref True"):
            publisher.send([("MR2", 1, 1, None, True)])


def test_a_widened_float32_is_refused_even_among_other_floats(publisher: Publisher) -> None:
    for price in (9101.1, 65432.12, 100000.12, 500000.1, 999999.1, 200.5039, 99.50391, 110.50781):
        wide = pandas.DataFrame({"symbol": ["MR3"], "price": price, "qty": 2})
        frame = wide.astype({"price": "float32"})
        sources: list[Any] = [frame.to_dict("records"), pandas.concat([wide, frame])]
        for rows in sources:
            with pytest.raises(ValueError, match=f"may be {price}, widened"):
                publisher.send(rows)
    row = ("correct", 1, "MR3", 1, 1, 9101.099609375, 1, None, 1)
    with pytest.raises(ValueError, match=r"row 1: price 9101\.099609375 may be 9101\.1, widened"):
        publisher.amend([row])


def test_a_price_in_fractions_passes_as_a_float_unless_it_has_two_readings(
    network: Network, publisher: Publisher
) -> None:
    plain = [100.5, 101.25, 99.125, *(ticks / 64 for ticks in range(90 * 64, 128 * 64, 7))]
    fine = [ticks / 256 for ticks in range(90 * 256, 128 * 256, 7)]
    publisher.send(pandas.DataFrame({"symbol": "MR7", "price": plain, "qty": 1}))
    frame = pandas.DataFrame({"symbol": "MR7", "price": fine, "qty": 1})
    with pytest.raises(ValueError, match="as text or as a Decimal"):
        publisher.send(frame)
    publisher.send(frame.astype({"price": str}))
    publisher.send([("MR7", Decimal("110.50390625"), 1)])
    publisher.flush()
    signed = [Decimal(price) for price, *_ in published(network, "MR7")]
    assert signed == [Decimal(price) for price in (*plain, *fine, 110.50390625)]


def test_a_float_that_equals_a_float32_by_chance_is_known_by_its_column(
    network: Network, publisher: Publisher
) -> None:
    rows = [("MR8", 999999.125, 123456792.0), ("MR8", 999999.123, 123456789.0)]
    with pytest.raises(ValueError, match="row 3 of these: side"):
        publisher.send([*rows, ("MR8", 1, 1, "no side")])
    with pytest.raises(ValueError, match="widened"):
        publisher.send(rows[:1])
    publisher.send(rows)
    publisher.send(rows[:1])
    publisher.flush()
    assert published(network, "MR8")[::2] == [("999999.125", "123456792", None, None)] * 2


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a widened 999999.1 is the same float")
def test_it_needs_no_other_float(publisher: Publisher) -> None:
    publisher.send([("MR9", 999999.125, 1)])


def test_a_widened_float32_of_five_decimals_is_never_taken_for_256ths(publisher: Publisher) -> None:
    frame = pandas.DataFrame({"symbol": ["MR9"], "price": 99.50391, "qty": 1}).astype({"price": "float32"})
    rows: Any = frame.to_dict("records")
    with pytest.raises(ValueError, match="widened"):
        publisher.send(rows)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like the symbol's own floats")
def test_nor_does_a_widened_float32_pass_beside_a_float_of_as_many_decimals(publisher: Publisher) -> None:
    widened = pandas.Series([999999.1], dtype="float32").item()
    with pytest.raises(ValueError, match="widened"):
        publisher.send([("MR15", 999999.123, 1), ("MR15", widened, 1)])


def test_a_trade_that_sums_the_rows_above_it_is_known_by_its_symbol(publisher: Publisher) -> None:
    rows = [("MR10", 10, 100), ("MR11", 11, 100)]
    with pytest.raises(ValueError, match="row 3 of these: it may be a row of totals"):
        publisher.send([*rows, ("Razem", 10.5, 200), ("Razem", 10.6, 50)])
    with pytest.raises(ValueError, match="row 1 of these: it may be a row of totals"):
        publisher.send([("Razem", 10.5, 200), *rows])
    acks = publisher.send([*rows, ("MR10", 10.5, 200)]) + publisher.flush()
    assert sum(ack.rows for ack in acks) == 3


def test_another_symbol_s_long_floats_excuse_no_widened_one(publisher: Publisher) -> None:
    long, widened = ("MR13", 0.00001234, 1), ("MR14", 65432.12109375, 1)
    publisher.send([long])
    for rows in ([widened], [long, widened]):
        with pytest.raises(ValueError, match=r"may be 65432\.12, widened"):
            publisher.send(rows)


def test_a_cursor_s_columns_are_not_swapped(network: Network, publisher: Publisher) -> None:
    with closing(sqlite3.connect(":memory:")) as database:
        publisher.send(database.execute("SELECT 'MR4' symbol, 2 qty, 9101.5 price"))
        publisher.send(database.execute("SELECT 'MR4' symbol, 9101.5 px, 2 size"))
        with pytest.raises(ValueError, match="price missing"):
            publisher.send(database.execute("SELECT 'MR4' symbol, 2 qty, 9101.5 px"))
    publisher.flush()
    assert published(network, "MR4") == [("9101.5", "2", None, None)] * 2


def test_a_column_of_actions_is_not_missed(network: Network, publisher: Publisher) -> None:
    for heading in ("\ufeffaction", '\ufeff"action"'):
        with pytest.raises(ValueError, match='the action "cancel"'):
            publisher.send(csv.DictReader([f"{heading},symbol,price,qty", "cancel,MR5,1,1"]))
    with (
        Publisher(network.folder / "publisher.toml", "statuses", actions={"new": "T"}) as checking,
        pytest.raises(ValueError, match="action missing"),
    ):
        checking.send([{"symbol": "MR5", "price": 1, "qty": 1, "stage": "X"}])


def test_a_venue_s_own_code_for_a_cancel_and_an_unknown_total_are_refused(network: Network) -> None:
    frame = pandas.DataFrame(
        {"symbol": "MR6", "price": [1, 2], "qty": 1, "status": ["F", "X"], "cancelled": False}
    )
    records: Any = frame.to_dict("records")
    with Publisher(network.folder / "publisher.toml", "codes", actions={"new": "F"}) as publisher:
        for rows in (frame, records):
            with pytest.raises(ValueError, match='row 2 of these: "X" under "status"'):
                publisher.send(rows)
        with pytest.raises(ValueError, match="row 3 of these: it may be a row of totals"):
            publisher.send([("MR6", 10, 1), ("MR6", 11, 2), ("Razem", 21, 3)])
        publisher.send(frame.iloc[:1])
    assert published(network, "MR6") == [("1", "1", None, None)]


@pytest.mark.filterwarnings("ignore:ignoring the columns")
def test_a_column_of_cancels_is_checked_beside_one_of_actions(network: Network, publisher: Publisher) -> None:
    frame = pandas.DataFrame({"symbol": "MR12", "price": 1, "qty": 1, "cancelled": [False, True]})
    frame = frame.assign(action="new", status="F")
    sources: list[Any] = [frame, frame.to_dict("records")]
    for rows in sources:
        with pytest.raises(ValueError, match='row 2 of these: "True" under "cancelled"'):
            publisher.send(rows)
    with pytest.raises(ValueError, match='row 1 of these: the action "X"'):
        publisher.send(frame.assign(action="X"))
    publisher.send(frame.iloc[:1])
    publisher.flush()
    assert len(published(network, "MR12")) == 1
