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


def test_a_widened_float32_is_refused_and_a_decimal_in_256ths_is_not(publisher: Publisher) -> None:
    for price in (9101.1, 65432.12, 100000.12, 500000.1, 999999.1, 110.50391):
        frame = pandas.DataFrame({"symbol": ["MR3"], "price": price, "qty": 2}).astype({"price": "float32"})
        rows: Any = frame.to_dict("records")
        with pytest.raises(ValueError, match=f"may be {price}, widened"):
            publisher.send(rows)
    acks = publisher.send(("MR3", Decimal(ticks / 256), 1) for ticks in range(200 * 256)) + publisher.flush()
    assert sum(ack.rows for ack in acks) == 200 * 256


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
