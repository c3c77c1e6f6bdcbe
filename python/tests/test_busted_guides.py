"""Runs the manual's recipes, as they are written, where COPPER trades at 100 and by mistake at 10,000."""

import json
import os
import re
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import IO

import pytest
from network import PROGRAM, Network
from test_guides import DOCS, WITH_PROGRAM, examples

import tickproof
from tickproof import Trade

USERS_PAGES = ["amendments", "archive", "browser", "clients", "python", "queries", "recordings", "serve"]


@pytest.fixture
def venue(tmp_path: Path) -> Iterator[Network]:
    with Network.up(tmp_path, "--relays", "1") as network:
        add = [PROGRAM, "publishers", "add", "control", "--may-amend", "--out", "control.toml"]
        subprocess.run([*add, "--operator", "operator.toml"], cwd=tmp_path, check=True)
        yield network


def trade(venue: Network, *prices: str) -> list[Trade]:
    """Returns in a later second than that of the trades."""
    trades = venue.publish([("COPPER", price, "1", None, None) for price in prices])
    time.sleep(1)
    return trades


def amend(venue: Network, *changes: tuple[Trade, int | None]) -> None:
    rows = [
        ("correct" if price else "bust", it.seq, it.symbol, it.price, 1, price, price and 1, None, it.time_ns)
        for it, price in changes
    ]
    tickproof.amend(venue.folder / "control.toml", rows)


@contextmanager
def running(venue: Network, *command: str) -> Iterator[IO[str]]:
    with subprocess.Popen(
        command, cwd=venue.folder, env=WITH_PROGRAM, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        assert process.stdout is not None
        try:
            yield process.stdout
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def find(lines: IO[str], pattern: str) -> str:
    return next(line for line in lines if re.search(pattern, line))


def test_the_settlement_price(venue: Network) -> None:
    title = "A settlement price with a receipt"
    amend(venue, (trade(venue, "100", "10000")[1], None))
    asked, checked = (
        subprocess.check_output(["bash", "-ec", script], cwd=venue.folder, env=WITH_PROGRAM, text=True)
        for script in examples(title, "sh")[1:]  # This venue reports no progress.
    )
    assert "vwap=100 " in asked
    assert json.loads(checked)["rows"] == [{"vwap": "100", "volume": "1"}]
    settled = subprocess.check_output([sys.executable, "-c", *examples(title, "python")], cwd=venue.folder)
    assert settled == b"settled at 100\n"


def test_a_bar_is_printed_again_live_and_in_a_replay(venue: Network) -> None:
    (program,) = examples("The day's bars, and then live", "python")
    _, mistake = trade(venue, "100", "10000")
    for is_live in (True, False):
        with running(venue, sys.executable, "-c", program.replace("1m", "1s")) as lines:
            end = find(lines, r"'close': Decimal\('10000'\)").split(" {")[0]
            if is_live:
                amend(venue, (mistake, None))
            assert "'high': Decimal('100')," in find(lines, re.escape(end))


def test_the_watchlist(venue: Network) -> None:
    first, mistake = trade(venue, "100", "10000")
    with running(venue, sys.executable, "-c", *examples("A broker's screen", "python")) as lines:
        find(lines, r"^COPPER 10000 ")
        amend(venue, (mistake, None))
        find(lines, r"^COPPER 100 ")
        amend(venue, (first, 101))
        find(lines, r"^COPPER 101 ")


@pytest.mark.parametrize("file", ["desk.db", "tape.db"])
def test_the_databases(venue: Network, file: str) -> None:
    (venue.folder / "store.py").write_text(*examples("Exactly once from a script", "python"))
    command = {
        "desk.db": [sys.executable, "-c", *examples("Exactly once into a database", "python")],
        "tape.db": ["bash", "-c", *examples("Exactly once from a script", "sh")],
    }[file]

    def stored() -> dict[int, str]:
        time.sleep(0.05)
        with closing(sqlite3.connect(venue.folder / file)) as db, suppress(sqlite3.OperationalError):
            return dict(db.execute("SELECT seq, price FROM trades").fetchall())
        return {}

    with running(venue, *command):
        while not stored():
            trade(venue, "1")
        right, wrong, mistake = trade(venue, "100", "11", "10000")
        while mistake.seq not in stored():
            pass
    amend(venue, (wrong, 101), (mistake, None))
    (later,) = trade(venue, "102")
    with running(venue, *command):
        while later.seq not in (prices := stored()):
            pass
    assert [prices.get(it.seq) for it in (right, wrong, mistake)] == ["100", "101", None]


def test_no_query_of_the_manual_shows_a_busted_trade(venue: Network) -> None:
    amend(venue, (trade(venue, "100", "10000")[1], None))
    pages = "".join((DOCS / f"{name}.md").read_text() for name in USERS_PAGES)
    queries = re.findall(r"(SELECT [^{\"`]*? FROM [^\"`]*?)\s(?:WINDOW|SINCE|DURING) ", pages)
    assert len(queries) > 20
    for query in queries:
        shown = repr(tickproof.query(venue.feed, f"{query} WINDOW 1h")).split("\n", 1)[1]
        assert not re.search(r"\b(10000|5050|9900)\b", shown), query
