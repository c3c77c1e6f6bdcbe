"""Failed calls, full disks, new keys, threads and forks."""

import asyncio
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
from network import PROGRAM, Network

import tickproof
from tickproof import Aggregate, Client, Started, Subscription

TICK = "SELECT count FROM trades WINDOW 1s"
VOLUME = "SELECT volume FROM trades WINDOW 1s"


def subscribe(network: Network, query: str = TICK, **options: Any) -> Subscription:
    return tickproof.subscribe(network.feed, query, relays=network.relays[0], **options)


def take(client: Client, query: int, count: int = 1) -> Aggregate:
    results = (event for event in client if isinstance(event, Aggregate) and event.query == query)
    return list(islice(results, count))[-1]


def places(text: str) -> dict[str, int]:
    return {entry["query"]: entry["next_epoch"] for entry in json.loads(text)["queries"]}


def run(network: Network, source: str, *args: object) -> subprocess.Popen[str]:
    """Starts a program that has `subscribe` for the honest relay."""
    start = f"""import functools, os, sys, tickproof
subscribe = functools.partial(tickproof.subscribe, {str(network.feed)!r}, relays={network.relays[0]!r})"""
    argv = [sys.executable, "-c", start + source, *map(str, args)]
    return subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@contextmanager
def full_disk(size: int) -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_an_interval_that_has_had_its_result_keeps_its_number(network: Network) -> None:
    with subscribe(network, start=0) as results:
        start, end = (result.end.isoformat() for result in islice(results, 2))
    interval, place = f"SELECT count FROM trades DURING '{start}' TO '{end}'", None
    for epoch in range(2):
        with Client(network.feed, relays=network.relays[0], place=place) as client:
            assert client.subscribe(interval) == 0
            assert epoch or take(client, 0).epoch == 1
            assert client.subscribe(VOLUME, start=0) == 1
            assert take(client, 1).epoch == epoch
            place = client.place()
        assert places(place) == {interval: 2, VOLUME: epoch + 1}


def test_a_subscribe_that_cannot_be_saved_changes_nothing(network: Network, tmp_path: Path) -> None:
    with Client(network.feed, relays=network.relays[0], cursor=tmp_path / "place") as client:
        with full_disk(10):
            client.subscribe(TICK, start=0)
        assert client.subscribe(VOLUME, start=3) == 0
        assert list(take(client, 0).rows[0]) == ["volume"]
        assert list(places(client.place())) == [VOLUME]


def test_a_start_that_cannot_be_saved_is_told_later(network: Network, tmp_path: Path) -> None:
    with Client(network.feed, TICK, relays=network.relays[0], cursor=tmp_path / "place") as client:
        with full_disk(10):
            take(client, 0)
        started = next(event for event in client if isinstance(event, (Started, Aggregate)))
        assert isinstance(started, Started)
        assert places((tmp_path / "place").read_text()) == {TICK: started.epoch}


def test_a_recording_goes_on_where_a_write_failed(network: Network, tmp_path: Path) -> None:
    proofs = tmp_path / "proofs"
    with subscribe(network, start=0, record=proofs) as results:
        next(results)
        with full_disk(proofs.stat().st_size + 2):
            next(results)
        assert [result.epoch for result in islice(results, 2)] == [1, 2]
    assert [it.result.epoch for it in tickproof.verify(network.feed, proofs)] == [0, 1, 2]


def test_a_query_that_timed_out_leaves_no_receipt_and_can_be_repeated(
    network: Network, tmp_path: Path
) -> None:
    options: dict[str, Any] = {"record": tmp_path / "receipt", "relays": network.relays[0]}
    future = "SELECT count FROM trades DURING '2200-01-01T00:00:00Z' TO '2200-01-01T00:01:00Z'"
    with pytest.raises(TimeoutError):
        tickproof.query(network.feed, future, timeout=0.2, **options)
    with pytest.raises(tickproof.RecordingError, match="no result"):
        tickproof.verify(network.feed, options["record"])
    tickproof.query(network.feed, TICK, **options)
    assert len(tickproof.verify(network.feed, options["record"])) == 1


def test_subscribing_again_leaves_no_old_place(network: Network) -> None:
    with Client(network.feed, TICK, relays=network.relays[0], start=0) as client:
        take(client, 0)
        client.unsubscribe(0)
        take(client, client.subscribe(TICK, start=5))
        assert [entry["next_epoch"] for entry in json.loads(client.place())["queries"]] == [6]


def test_commit_counts_after_an_exception_has_left_the_loop(network: Network, tmp_path: Path) -> None:
    with subscribe(network, start=0, cursor=tmp_path / "place") as results:
        with suppress(ArithmeticError):
            for result in results:
                _ = 1 / result.epoch
        results.commit()
    assert places((tmp_path / "place").read_text()) == {TICK: 1}


def test_asking_for_the_next_counts_although_a_cancellation_waits(network: Network, tmp_path: Path) -> None:
    async def work() -> None:
        async with subscribe(network, start=0, cursor=tmp_path / "place") as results:
            async for _ in results:
                [task] = asyncio.all_tasks()
                task.cancel()

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(work())
    assert places((tmp_path / "place").read_text()) == {TICK: 1}


def test_a_key_that_was_seen_retired_stays_so_in_every_call_and_in_the_cursor(tmp_path: Path) -> None:
    def serial(text: str) -> int:
        return int(json.loads(text)["lowest_serial"])

    with Network.up(tmp_path / "network", "--relays", "1") as network:
        cursor, daily = tmp_path / "place", TICK + " EVERY 24h"
        feed = shutil.copy(network.feed, tmp_path / "feed.toml")
        with tickproof.subscribe(feed, daily, start=0, cursor=cursor) as results:
            next(results)
            place = json.loads(results.place())

        # Key 1 still signs, as a thief's would.
        retired = json.dumps(place | {"lowest_serial": 2})
        with tickproof.subscribe(feed, daily, place=retired) as results, pytest.raises(TimeoutError):
            results.latest(timeout=1.5)

        subprocess.run(
            [PROGRAM, "keys", "rotate", "--operator", network.folder / "operator.toml"], check=True
        )
        with tickproof.subscribe(feed, daily, cursor=cursor) as results:
            while serial(results.place()) == 1:
                with suppress(TimeoutError):
                    results.get(0.1)
            assert serial(cursor.read_text()) == 2
        with tickproof.subscribe(feed, TICK, start=0) as results:
            results.latest()
            assert serial(results.place()) == 2


def test_latest_follows_the_operators_list_of_relays(tmp_path: Path) -> None:
    with Network.up(tmp_path / "network", "--relays", "2") as network:
        (old, new), feed = network.relays, tmp_path / "feed.toml"
        feed.write_text(re.sub(f'"{re.escape(new)}",?', "", network.feed.read_text()))
        with tickproof.subscribe(feed, TICK) as results:
            assert next(results).relay == results.latest().relay == old
            operator = network.folder / "operator.toml"
            subprocess.run([PROGRAM, "relays", "remove", "--operator", operator, old], check=True)
            next(result for result in results if result.relay == new)
            os.kill(network.relay_nodes[0]["pid"], signal.SIGSTOP)
            try:
                assert results.latest(timeout=30).relay == new
            finally:
                os.kill(network.relay_nodes[0]["pid"], signal.SIGCONT)


def test_a_thread_may_be_in_the_middle_of_reading_a_result_while_the_window_slides(network: Network) -> None:
    source = """
import threading
results = subscribe("SELECT * FROM trades WHERE symbol = 'THREADS' WINDOW 1h", start="newest")
first = next(result for result in results if result.size)
reading, slid = threading.Event(), threading.Event()
import decimal
class Pausing(decimal.Decimal):
    def __init__(self, _):
        reading.set(), slid.wait()
decimal.Decimal = Pausing
worker = threading.Thread(target=lambda: first.window)
worker.start(), reading.wait(), print(flush=True)
next(result for result in results if result.size > first.size)
slid.set()
"""
    network.publish_many("THREADS", 3)
    with run(network, source) as program:
        try:
            assert program.stdout
            assert program.stdout.readline() == "\n"
            network.publish_many("THREADS", 3)
            assert program.wait(60) == 0
        finally:
            program.kill()


def test_a_forked_child_keeps_no_file_locked_for_a_parent_that_died(network: Network, tmp_path: Path) -> None:
    source = f"""
results = subscribe({TICK!r}, start=0, cursor=sys.argv[1], record=sys.argv[2])
next(results)
if os.fork():
    os._exit(0)
print(flush=True), sys.stdin.read()
"""
    with run(network, source, tmp_path / "place", tmp_path / "proofs") as program:
        assert program.stdout
        assert (program.stdout.readline(), program.wait()) == ("\n", 0)
        with subscribe(network, cursor=tmp_path / "place", record=tmp_path / "proofs") as results:
            assert next(results).epoch == 0


def test_a_fork_goes_through_after_the_package_was_imported_again(network: Network) -> None:
    source = f"""
import signal
results = subscribe({TICK!r}, start=0)
next(results)
for name in [name for name in sys.modules if name.startswith("tickproof")]:
    del sys.modules[name]
import tickproof
signal.alarm(30)
if not os.fork():
    os._exit(0)
print(os.wait()[1], next(results).epoch)
"""
    assert run(network, source).communicate()[0] == "0 1\n"


@pytest.mark.xfail(strict=True, reason="an effect and the write of a cursor's file cannot be one step")
def test_a_kill_between_a_results_effect_and_the_cursor_repeats_nothing(
    network: Network, tmp_path: Path
) -> None:
    source = f"""
for result in subscribe({TICK!r}, start=0, cursor=sys.argv[1]):
    print(result.epoch, flush=True), os.kill(os.getpid(), {signal.SIGKILL:d})
"""
    assert [run(network, source, tmp_path / "place").communicate()[0] for _ in range(2)] == ["0\n", "1\n"]


def test_an_unchanged_event_that_a_full_disk_held_up_is_not_fresh(network: Network, tmp_path: Path) -> None:
    quiet = "SELECT count FROM trades WHERE symbol = 'NEVER' WINDOW 1s ON CHANGE"
    with Client(network.feed, quiet, relays=network.relays[0], record=tmp_path / "proofs") as client:
        take(client, 0)
        with full_disk((tmp_path / "proofs").stat().st_size):
            list(client)
        time.sleep(2.1)
        event = client.get()
        assert isinstance(event, tickproof.Unchanged)
        assert not event.fresh


def test_an_outage_does_not_pass_for_no_change(tmp_path: Path) -> None:
    with Network.up(tmp_path, "--relays", "1") as network:
        results = subscribe(network, "SELECT count FROM trades WINDOW 1h ON CHANGE")
        results.get(60)
    with pytest.raises(tickproof.SubscriptionStale):
        results.get(60)
    with Network.up(tmp_path) as network, results:
        network.publish_many("TIN", 1)
        assert results.get(60).to_pandas()["count"][0] == 1


def test_a_late_result_of_a_long_step_is_no_outage(network: Network) -> None:
    with subscribe(
        network, "SELECT count FROM trades WHERE symbol = 'LATE' WINDOW 1h EVERY 16s ON CHANGE"
    ) as results:
        first = results.get(60)
        network.publish_many("LATE", 1)
        time.sleep(max(0, first.end.timestamp() + 18.5 - time.time()))
        assert not results.get(60).fresh
        with pytest.raises(TimeoutError, match="nothing came"):
            results.get(11.5)
