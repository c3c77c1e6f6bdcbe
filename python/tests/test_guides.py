"""Runs the examples of the manual's guides, as they are written, beside a live market."""

import json
import os
import random
import re
import sqlite3
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from datetime import datetime
from itertools import pairwise, takewhile
from pathlib import Path
from types import SimpleNamespace

import pytest
from network import PROGRAM, Network

import tickproof

DOCS = next(folder / "docs" for folder in Path(__file__).parents if (folder / "docs/guides.md").exists())
WITH_PROGRAM = os.environ | {"PATH": f"{Path(PROGRAM).parent}:{os.environ['PATH']}"}


def examples(title: str, language: str, page: str = "guides.md") -> list[str]:
    section = (DOCS / page).read_text().split(f"## {title}\n")[1].split("\n## ")[0]
    return re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)


@pytest.fixture(scope="module")
def market(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with Network.up(tmp_path_factory.mktemp("market"), "--relays", "1") as network:
        generate = [PROGRAM, "generate", "--to", "publisher.toml", "--symbols", "20"]
        with subprocess.Popen(generate, cwd=network.folder) as generator:
            try:
                with tickproof.subscribe(network.feed, "SELECT count FROM trades WINDOW 1h") as counts:
                    next(result for result in counts if result.to_pandas()["count"][0] > 40_000)
                yield network
            finally:
                generator.terminate()


def test_a_settlement_receipt(market: Network) -> None:
    title = "A settlement price with a receipt"
    # On a busy machine the generator may lag by more than the default allows.
    for action in (["enable"], ["lag", "3600"]):
        command = [PROGRAM, "progress", *action, "--operator", "operator.toml"]
        subprocess.run(command, cwd=market.folder, check=True)
    named, asked, checked = (
        subprocess.check_output(["bash", "-ec", script], cwd=market.folder, env=WITH_PROGRAM, text=True)
        for script in examples(title, "sh")
    )
    proven = json.loads(checked)
    assert "first lags by" in named
    assert f"vwap={proven['rows'][0]['vwap']} " in asked
    assert int(proven["end_ns"]) - int(proven["start_ns"]) == 300 * 10**9
    assert "symbol = 'COPPER' DURING" in proven["text"]
    settled = subprocess.check_output([sys.executable, "-c", *examples(title, "python")], cwd=market.folder)
    assert re.fullmatch(rb"settled at \d+\.?\d*\n", settled)


def test_a_brokers_screen(market: Network) -> None:
    command = [sys.executable, "-c", *examples("A broker's screen", "python")]
    with subprocess.Popen(command, cwd=market.folder, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        shown = "".join(process.stdout.readline() for _ in range(12))
        process.kill()
    assert re.search(r"^COPPER [\d.]+ change \S+ volume [\d.]+$", shown, re.MULTILINE)
    assert re.search(r"^movers( \w+){10}$", shown, re.MULTILINE)
    assert re.search(r"^candle of \S+ \d\d:\d\d:\S+ {'open': Decimal", shown, re.MULTILINE)


def test_the_days_bars_and_then_live(market: Network) -> None:
    (program,) = examples("The day's bars, and then live", "python")
    command = [sys.executable, "-c", program.replace("1m", "1s")]
    with subprocess.Popen(command, cwd=market.folder, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        lines = (line for line in process.stdout if "late" not in line)
        past = list(takewhile(lambda line: line != "live from here\n", lines))
        bars = [*past, next(lines), next(lines)]
        process.kill()
    ends = [datetime.fromisoformat(bar.split(" {")[0]).timestamp() for bar in bars]
    assert past
    assert {later - earlier for earlier, later in pairwise(ends)} == {1}


def test_exactly_once_into_a_database(market: Network) -> None:
    (program,) = examples("Exactly once into a database", "python")
    delays = random.Random(1)
    with closing(sqlite3.connect(market.folder / "desk.db")) as db:

        def stored() -> list[tuple[int, int]]:
            has_table = db.execute("SELECT 1 FROM sqlite_master WHERE name = 'trades'").fetchall()
            return (
                db.execute("SELECT seq, time_ns FROM trades ORDER BY rowid").fetchall() if has_table else []
            )

        for _ in range(8):
            before = len(stored())
            with subprocess.Popen([sys.executable, "-c", program], cwd=market.folder) as process:
                while len(stored()) == before:
                    assert process.poll() is None
                    time.sleep(0.01)
                time.sleep(delays.uniform(0, 0.2))
                process.kill()
        trades = stored()

    start, end = trades[0][1] // 10**8 * 10**8, (trades[-1][1] // 10**8 + 1) * 10**8
    truth = tickproof.query(market.feed, "SELECT * FROM trades WHERE symbol = 'COPPER'", start=start, end=end)
    assert isinstance(truth, tickproof.Trades)
    assert trades == [(trade.seq, trade.time_ns) for trade in truth.window]


def refs(market: Network, symbol: str) -> list[str | None]:
    trades = tickproof.query(market.feed, f"SELECT * FROM trades WHERE symbol = '{symbol}' WINDOW 10m")
    assert isinstance(trades, tickproof.Trades)
    return [trade.ref for trade in trades.window]


def test_a_matching_engine_that_writes_csv_and_dies_mid_row(market: Network) -> None:
    (script,) = examples("Connecting a matching engine", "sh", "publishing.md")
    day = "symbol,price,qty,ref\n" + "".join(f"PIPED,10,1200,{n}\n" for n in range(1000))
    for written, code in [(day.index(",1200,400") + 3, 3), (len(day), 0)]:
        command = ["bash", "-c", f"engine() {{ cat; }}\n{script}"]
        done = subprocess.run(command, cwd=market.folder, env=WITH_PROGRAM, input=day[:written], text=True)
        assert done.returncode == code
    assert refs(market, "PIPED") == [str(n) for n in range(1000)]


def test_a_bridge_that_seeks(market: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    (program,) = examples("Resume from a position", "python", "publishing.md")
    monkeypatch.chdir(market.folder)

    def run(crash_at: int | None) -> None:
        def messages(after: int) -> Iterator[SimpleNamespace]:
            for offset in range(after + 1, 1001):
                if offset == crash_at:
                    raise ConnectionError
                time.sleep(0.001)
                ids = [] if offset % 2 else [offset - 2, offset - 1]
                yield SimpleNamespace(offset=offset, fills=[("SOUGHT", 10, 2, "buy", str(n)) for n in ids])

        exec(program, {"broker": SimpleNamespace(messages=messages)})

    for crash_at in (300, 700):
        with pytest.raises(ConnectionError):
            run(crash_at)
    run(None)
    assert refs(market, "SOUGHT") == [str(n) for n in range(1000)]


def test_so_does_one_in_another_language(market: Network) -> None:
    (script,) = examples("Resume from a position", "sh", "publishing.md")
    for last in (40, 100):
        rows = f"seq $((${{2:-0}} + 1)) {last} | sed 's/.*/SHELL,10,1,&,&/'"
        command = ["bash", "-c", f"bridge() {{ echo symbol,price,qty,ref,offset; {rows}; }}\n{script}"]
        subprocess.run(command, cwd=market.folder, env=WITH_PROGRAM, check=True)
    assert refs(market, "SHELL") == [str(n) for n in range(1, 101)]


def test_the_script_does_not_bring_back_a_trade_that_was_deleted(network: Network, tmp_path: Path) -> None:
    (tmp_path / "store.py").write_text(*examples("Exactly once from a script", "python"))
    kept, busted = network.publish_many("TAPED", 2)
    query = "SELECT * FROM trades WHERE symbol = 'TAPED' WINDOW 5m"
    flags = ["--json", "--cursor=place", "--count=1", f"--exec={sys.executable} store.py"]
    with closing(sqlite3.connect(tmp_path / "tape.db", isolation_level=None)) as db:
        for expected in ([kept, busted], [kept]):
            subprocess.run(
                [PROGRAM, "watch", "--feed", network.feed, *flags, query], cwd=tmp_path, check=True
            )
            assert db.execute("SELECT seq FROM trades").fetchall() == [(trade.seq,) for trade in expected]
            db.execute("DELETE FROM trades WHERE seq = ?", (busted.seq,))
