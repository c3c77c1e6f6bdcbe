"""Single results, receipts and the newest result."""

import os
import signal
import subprocess
import sys
from itertools import islice
from pathlib import Path

import pytest
from network import Network

import tickproof
from tickproof import Trades

TICK = "SELECT count FROM trades WINDOW 1s"


def test_a_receipt_proves_the_trades_of_an_interval_and_a_changed_one_nothing(
    network: Network, tmp_path: Path
) -> None:
    trades, receipt = network.publish_many("FIXED", 900, "--rate", "1000"), tmp_path / "receipt"
    start, end = (trades[at].time_ns // 10**8 * 10**8 for at in (200, 700))
    text = "SELECT * FROM trades WHERE symbol = 'FIXED'"
    result = tickproof.query(
        network.feed, text, start=start, end=end, record=receipt, relays=network.relays[0]
    )
    (proven,) = tickproof.verify(network.feed, receipt)
    assert isinstance(result, Trades)
    assert isinstance(proven.result, Trades)
    assert (
        result.window == proven.result.window == [trade for trade in trades if start <= trade.time_ns < end]
    )
    assert proven.query.startswith(text)
    assert (proven.end - proven.start).total_seconds() == (end - start) / 1e9
    assert "FIXED" in tickproof.symbols(network.feed, relays=network.relays[0])

    with pytest.raises(FileExistsError):
        tickproof.query(network.feed, text, start=start, end=end, record=receipt)
    with pytest.raises(ValueError, match="Unix seconds"):
        tickproof.query(network.feed, text, start=start // 10**9, end=end)
    changed = bytearray(receipt.read_bytes())
    changed[len(changed) // 2] ^= 1
    receipt.write_bytes(changed)
    with pytest.raises(tickproof.RecordingError):
        tickproof.verify(network.feed, receipt)


def test_the_newest_result_passes_the_backlog_and_leaves_it_whole(network: Network) -> None:
    present = tickproof.query(network.feed, TICK, relays=network.relays[0]).epoch
    with tickproof.subscribe(network.feed, TICK, relays=network.relays[0], start=0) as results:
        assert next(results).epoch == 0
        newest = [results.latest() for _ in range(2)]
        assert present <= newest[0].epoch <= newest[1].epoch
        assert [result.epoch for result in islice(results, 3)] == [1, 2, 3]
        next(result for result in results if results.caught_up)
        assert any(results.is_fresh(results.latest()) for _ in range(100))


def test_the_newest_bar_is_one_that_has_closed(network: Network) -> None:
    query = TICK + " EVERY 2s ALIGNED"
    with tickproof.subscribe(network.feed, query, relays=network.relays[0]) as results:
        closed = next(results)
        newest = results.latest()
    present = tickproof.query(network.feed, TICK, relays=network.relays[0])
    assert closed.epoch <= newest.epoch <= present.epoch
    assert newest.end_ns % (2 * 10**9) == 0


def test_latest_is_the_newest_although_ctrl_c_has_discarded_the_last(network: Network) -> None:
    with tickproof.subscribe(network.feed, TICK, relays=network.relays[0]) as results:
        with pytest.raises(KeyboardInterrupt):
            print(results.latest(), signal.default_int_handler(signal.SIGINT, None))
        later = [results.get() for _ in range(5)][-1]
        assert results.latest().epoch >= later.epoch


SLOW_DISK = """
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) { return getenv("SLOW") ? usleep(2100000) : 0; }
"""

SINGLE_RESULTS = """
import os, sys, time, tickproof
feed, relay, query = sys.argv[1:]
def check(result):
    del os.environ["SLOW"]
    assert time.time_ns() - result.end_ns > 2e9 and not result.fresh, result
with tickproof.subscribe(feed, query, relays=relay, cursor="place") as results:
    results.get(), results.commit(), time.sleep(1.1)
    os.environ["SLOW"] = ""
    check(results.latest())
os.environ["SLOW"] = ""
check(tickproof.query(feed, query, relays=relay, record="receipt"))
"""


def test_a_single_result_is_judged_after_a_slow_disk_has_held_it_up(network: Network, tmp_path: Path) -> None:
    library = tmp_path / "slow.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SLOW_DISK.encode(), check=True
    )
    script = [sys.executable, "-c", SINGLE_RESULTS, str(network.feed), network.relays[0], TICK]
    subprocess.run(script, cwd=tmp_path, env=os.environ | {"LD_PRELOAD": str(library)}, check=True)
