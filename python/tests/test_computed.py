"""Expressions, prefixes and the parts of an interval, here and in the command."""

import json
import pickle
import subprocess
from decimal import Decimal
from itertools import islice
from pathlib import Path

import pytest
from network import PROGRAM, Network, window

import tickproof
from tickproof import Aggregate

MOVERS = """SELECT symbol AS name, count AS n, (close - open) / open * 100 AS pctChange FROM trades
            WHERE symbol LIKE 'PY\\_%' GROUP BY symbol ORDER BY pctChange DESC LIMIT 3 WINDOW 10m ON CHANGE"""


def test_the_movers_of_a_prefix_take_in_a_new_listing(network: Network) -> None:
    prices = [("PY_A", "3"), ("PY_B", "0"), ("PYXA", "1"), ("PY_A", "4"), ("PYXA", "9")]
    network.publish([(symbol, price, "1", None, None) for symbol, price in prices])
    with tickproof.subscribe(network.feed, MOVERS) as results:
        results.get(20)
        network.publish([("PY_C", "2", "1", None, None), ("PY_C", "3", "1", None, None)])
        result = next(it for it in results if it.to_pandas()["n"].sum() == 5)
    assert isinstance(result, Aggregate)
    assert dict(result.rows[1]) == {"name": "PY_A", "n": 2, "pctChange": Decimal("33.333333333")}
    for copy in result, pickle.loads(pickle.dumps(result)):
        frame = copy.to_pandas(floats=True).fillna(-1)
        assert frame.to_dict("list") == {
            "name": ["PY_C", "PY_A", "PY_B"],
            "n": [2, 2, 1],
            "pctChange": [50, 33.333333333, -1],
        }
        assert frame["n"].dtype == "int64"


def test_one_receipt_proves_every_part_and_none_may_be_missing(network: Network, tmp_path: Path) -> None:
    trades = network.publish_many("PYP", 400, "--rate", "400")
    start, text = (
        trades[0].time_ns // 10**8 * 10**8,
        "SELECT count FROM trades WHERE symbol = 'PYP' EVERY 200ms",
    )
    ends, receipt = [start + part * 2 * 10**8 for part in range(1, 6)], tmp_path / "receipt"
    parts = tickproof.query_parts(network.feed, text, start=start, end=ends[-1], record=receipt)
    proven = tickproof.verify(network.feed, receipt)
    for results in parts, [it.result for it in proven]:
        counts = [(it.end_ns, it.to_pandas()["count"][0]) for it in results]
        assert counts == [(end, len(window(trades, end, 0.2))) for end in ends]
    frame = parts.to_pandas()
    timed = list(zip(frame.index.astype("int64"), frame["count"], strict=True))
    assert timed == [(end - 2 * 10**8, count) for end, count in counts]
    during = proven[0].query
    printed = subprocess.check_output([PROGRAM, "query", "--json", "--feed", network.feed, during])
    assert [
        (int(it["end_ns"]), it["rows"][0]["count"]) for it in map(json.loads, printed.splitlines())
    ] == counts
    with pytest.raises(tickproof.QueryError, match="use query_parts"):
        tickproof.query(network.feed, during)

    cursor, recording = tmp_path / "cursor", tmp_path / "recording"
    with tickproof.subscribe(network.feed, during, cursor=cursor, record=recording) as first_run:
        taken = [it.end_ns for it in islice(first_run, 2)]
    with pytest.raises(tickproof.RecordingError, match="cut short or was stopped"):
        tickproof.verify(network.feed, recording)
    checked = subprocess.run(
        [PROGRAM, "verify", "--feed", network.feed, recording], capture_output=True, check=False
    )
    assert (checked.returncode, checked.stdout) == (1, b"")
    with tickproof.subscribe(network.feed, during, cursor=cursor, record=recording) as second_run:
        assert taken + [it.end_ns for it in second_run] == ends
    assert [it.result.end_ns for it in tickproof.verify(network.feed, recording)] == ends
