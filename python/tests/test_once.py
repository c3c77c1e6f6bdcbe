"""Single results, receipts and the newest result."""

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
