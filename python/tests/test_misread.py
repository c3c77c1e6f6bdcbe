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


def test_no_other_float_excuses_one_that_may_be_widened(publisher: Publisher) -> None:
    own, widened = ("MR8", 999999.123, 1), ("MR8", pandas.Series([999999.1], dtype="float32").item(), 1)
    publisher.send([own])
    for rows in ([widened], [own, widened], [widened, own], [("MR8", 1, 0.10000000149011612)]):
        with pytest.raises(ValueError, match=r"\.1, widened .* astype\(str\)"):
            publisher.send(rows)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a widened 999999.1 is the same float")
def test_an_exact_float_that_equals_a_float32_passes(publisher: Publisher) -> None:
    publisher.send([("MR9", 999999.125, 1)])


def test_a_widened_float32_of_five_decimals_is_never_taken_for_256ths(publisher: Publisher) -> None:
    frame = pandas.DataFrame({"symbol": ["MR9"], "price": 99.50391, "qty": 1}).astype({"price": "float32"})
    rows: Any = frame.to_dict("records")
    with pytest.raises(ValueError, match="widened"):
        publisher.send(rows)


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


def test_a_column_is_read_or_ignored_by_name(network: Network) -> None:
    to = network.folder / "publisher.toml"
    frame = pandas.DataFrame({"symbol": "MR6", "price": [1, 2], "qty": 1, "Type": ["F", "X"], "note": ""})
    sources: list[Any] = [frame, frame.to_dict("records"), frame.set_index("Type")]
    with Publisher(to, "unread", ignore="note") as publisher:
        for rows in sources:
            with pytest.raises(ValueError, match=r"give Publisher ignore=\['note', 'Type'\]"):
                publisher.send(rows)
    with (
        Publisher(to, "codes", ignore=["note"], actions={"new": "F"}) as publisher,
        pytest.raises(ValueError, match='row 2 of these: the action "X"'),
    ):
        publisher.send(frame.rename(columns={"Type": "action"}))
    assert published(network, "MR6") == []
    with Publisher(to, "ignored", ignore=["note", "Type", "side"]) as publisher:
        for rows in [*sources, frame.assign(side="B")]:
            publisher.send(rows)
    assert published(network, "MR6") == [("1", "1", None, None), ("2", "1", None, None)] * 4


def test_an_amendment_s_column_is_read_or_ignored_by_name(publisher: Publisher) -> None:
    row = {"action": "undo", "seq": 1, "symbol": "A", "was_price": 1, "was_qty": 1, "was_time_ns": 1, "by": 7}
    with pytest.raises(ValueError, match=r"give amend ignore=\['by'\]"):
        publisher.amend([row])
    with pytest.raises(ValueError, match="not bust or correct"):
        publisher.amend([row], ignore=["by"])


def test_a_cancel_may_be_given_a_kind(network: Network) -> None:
    kinds = {"void": "Cancelled", "regular": "Done"}
    with Publisher(network.folder / "publisher.toml", "voids", kind="Status", kinds=kinds) as publisher:
        publisher.send([{"symbol": "MR12", "price": 1, "qty": 1, "Status": it} for it in kinds.values()])
    assert len(published(network, "MR12")) == 1
