"""What a cursor or a stored place gives after each way of stopping."""

import functools
import json
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
from network import Network, window

import tickproof
from tickproof import Aggregate, Client, Started, Subscription, Trades

TICK = "SELECT count FROM trades WINDOW 1s"
DAILY = "SELECT count FROM trades WINDOW 1s EVERY 24h ALIGNED"


def subscribe(network: Network, query: str = TICK, **options: Any) -> Subscription:
    return tickproof.subscribe(network.feed, query, relays=network.relays[0], **options)


def close_in_finally(results: Subscription) -> None:
    with suppress(ArithmeticError):
        try:
            for result in results:
                _ = 1 / (result.epoch - 2)
        finally:
            results.close()


def close_on_a_signal(results: Subscription) -> None:
    previous = signal.signal(signal.SIGTERM, lambda *_: results.close())
    for result in results:
        if result.epoch == 2:
            signal.raise_signal(signal.SIGTERM)
    signal.signal(signal.SIGTERM, previous)


def catch_inside_with(results: Subscription) -> None:
    with results, suppress(ArithmeticError):
        for result in results:
            _ = 1 / (result.epoch - 2)


def break_inside_with(results: Subscription) -> None:
    with results:
        for result in results:
            if result.epoch == 1:
                break


def commit_and_close(results: Subscription) -> None:
    assert len(list(islice(results, 2))) == 2
    results.commit()
    results.close()


@pytest.mark.parametrize(
    "stop", [close_in_finally, close_on_a_signal, catch_inside_with, break_inside_with, commit_and_close]
)
def test_the_first_result_that_was_not_dealt_with_comes_again(
    network: Network, tmp_path: Path, stop: Callable[[Subscription], None]
) -> None:
    stop(subscribe(network, start=0, cursor=tmp_path / "place"))
    with subscribe(network, cursor=tmp_path / "place") as results:
        assert next(results).epoch == 2


def test_ctrl_c_just_as_next_returns_loses_nothing(network: Network) -> None:
    with subscribe(network, start=0) as results:
        # No Python code runs between these two calls, so the signal finds the result on the stack alone.
        calls = [functools.partial(next, results), functools.partial(signal.raise_signal, signal.SIGINT)]
        with pytest.raises(KeyboardInterrupt):
            list(map(functools.partial.__call__, calls))
        assert [next(results).epoch for _ in range(2)] == [0, 1]


@pytest.mark.parametrize("every", ["", " EVERY 300ms", " EVERY 1s"])
def test_each_trade_is_added_once_through_restarts(network: Network, every: str) -> None:
    symbol = f"ONCE{len(every)}"
    trades = network.publish_many(symbol, 1500, "--rate", "1000")
    query = f"SELECT * FROM trades WHERE symbol = '{symbol}' WINDOW 1s{every}"
    stored: list[tickproof.Trade] = []
    held: list[tickproof.Trade] = []
    place, end_ns = None, 0
    while end_ns <= trades[-1].time_ns:
        with subscribe(network, query, start=trades[0].time_ns, place=place) as results:
            result = next(results)
            assert isinstance(result, Trades)
            assert result.reset == (place is None)
            stored, held = stored + result.added, held[result.expired :] + result.added
            assert held == result.window == window(trades, result.end_ns, 1)
            place, end_ns = results.place(), result.end_ns
    assert stored == trades


def test_a_place_of_the_first_release_is_refused_until_it_says_whether_a_result_came_before(
    network: Network,
) -> None:
    before = network.publish_many("UPGRADED", 5)
    query = "SELECT * FROM trades WHERE symbol = 'UPGRADED' WINDOW 1h"
    with subscribe(network, query, start="newest") as results:
        next(result for result in results if isinstance(result, Trades) and result.size == 5)
        place = json.loads(results.place())
    for later in ("size", "last_epoch", "mark"):
        del place["queries"][0][later]
    with pytest.raises(ValueError, match='"size"'):
        subscribe(network, query, place=json.dumps(place))
    for size, added in [(None, before), (5, [])]:
        place["queries"][0]["size"] = size
        with subscribe(network, query, place=json.dumps(place)) as results:
            first = next(results)
        assert isinstance(first, Trades)
        assert (first.added, first.window) == (added, before)


def test_a_recording_client_takes_no_interval_without_its_first_parts(
    network: Network, tmp_path: Path
) -> None:
    with subscribe(network, start=0) as results:
        start = next(results).end
    end = start + timedelta(seconds=1)
    parts = f"SELECT count FROM trades DURING '{start.isoformat()}' TO '{end.isoformat()}' EVERY 200ms"
    with Client(network.feed, TICK, record=tmp_path / "proofs") as client:
        with pytest.raises(ValueError, match="all together"):
            client.subscribe(parts, start=6)
        assert client.subscribe(parts, start=0) == 1


def test_the_place_is_kept_before_the_first_result_is_due(network: Network, tmp_path: Path) -> None:
    with subscribe(network, DAILY) as results:
        assert json.loads(results.place())["queries"][0]["next_epoch"] is not None
    with Client(network.feed, DAILY, relays=network.relays[0], cursor=tmp_path / "place") as client:
        started = next(event for event in client if isinstance(event, Started))
        for text in [client.place(), (tmp_path / "place").read_text()]:
            assert json.loads(text)["queries"][0]["next_epoch"] == started.epoch


def test_the_place_goes_to_the_file_that_was_meant(
    network: Network, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "link").symlink_to("place")
    monkeypatch.chdir(tmp_path)
    with subscribe(network, start=0, cursor="link") as results:
        os.chdir("elsewhere")
        assert len(list(islice(results, 3))) == 3
        with pytest.raises(OSError, match="another process"):
            subscribe(network, cursor=tmp_path / "place")
    assert os.listdir() == []
    with subscribe(network, cursor=tmp_path / "place") as results:
        assert next(results).epoch == 3


def test_a_cursor_survives_adding_and_dropping_queries(network: Network, tmp_path: Path) -> None:
    other = TICK + " EVERY 200ms"

    def first_epoch(queries: list[str], added: str | None = None) -> int:
        with Client(network.feed, *queries, relays=network.relays[0], cursor=tmp_path / "place") as client:
            wanted = client.subscribe(added, start=4) if added else 0
            for unwanted in set(range(len(queries))) - {wanted}:
                client.unsubscribe(unwanted)
            return next(event.epoch for event in client if isinstance(event, Aggregate))

    assert first_epoch([], TICK) == 4
    assert first_epoch([TICK], other) == 4
    assert first_epoch([other]) == 6
    assert first_epoch([TICK, other]) == 5
