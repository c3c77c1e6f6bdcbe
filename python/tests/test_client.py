"""Iterating, interrupting, resuming and failing over."""

import asyncio
import contextlib
import dis
import os
import random
import re
import signal
import sqlite3
import subprocess
import sys
import threading
import time
import traceback
import weakref
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import islice
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from network import Network, window

import tickproof
from tickproof import Aggregate, Client, Rejected, Switched, Trades

TICK = "SELECT count FROM trades WINDOW 1s"
FAR_FUTURE = 10**9


def ticks(network: Network, **options: Any) -> tickproof.Subscription:
    return tickproof.subscribe(network.feed, TICK, relays=network.relays[0], **options)


def assert_consecutive(epochs: list[int]) -> None:
    assert epochs == list(range(epochs[0], epochs[0] + len(epochs)))


def test_queries_come_and_go_on_one_client(network: Network) -> None:
    with Client(network.feed, TICK, relays=network.relays[:1]) as client:
        second = client.subscribe("SELECT * FROM trades WHERE symbol = 'NONE' WINDOW 1s")
        assert next(event for event in client if isinstance(event, Aggregate) and event.fresh).query == 0
        client.unsubscribe(0)
        assert next(event for event in client if isinstance(event, Aggregate | Trades)).query == second
        client.unsubscribe(second)
        assert not any(isinstance(event, Aggregate | Trades) for event in client)


def test_a_pause_while_a_result_is_built_counts_against_its_freshness(network: Network) -> None:
    def pause(frame: FrameType, kind: str, _: object) -> None:
        if kind == "return" and isinstance(frame.f_locals.get("self"), Aggregate):
            sys.setprofile(None)
            time.sleep(2.1)

    with ticks(network) as results:
        last = next(result for result in results if result.fresh)
        sys.setprofile(pause)
        held_up = next(results)
    assert sys.getprofile() is None
    assert (held_up.epoch, held_up.fresh) == (last.epoch + 1, False)


def test_freeing_a_result_does_not_age_the_next_unseen(network: Network) -> None:
    with ticks(network) as results:
        result = next(filter(lambda first: first.fresh, results))
        slow_to_free = weakref.finalize(result, time.sleep, 2.1)
        for result in islice(results, 3):
            assert not result.fresh or time.time_ns() - result.end_ns < 2.1e9
        assert not slow_to_free.alive


def test_freeing_a_stale_result_does_not_age_the_first_fresh_one_unseen(network: Network) -> None:
    def free_slowly() -> None:
        time.sleep(2.1 if result.fresh else 0)

    with ticks(network) as results:
        next(filter(lambda first: first.fresh, results))
        time.sleep(2.5)
        for result in results:
            if result.fresh:
                break
            slow_to_free = weakref.finalize(result, free_slowly)
        assert time.time_ns() - result.end_ns < 2.1e9
        assert slow_to_free.detach()


def test_async_iteration_loses_nothing_to_cancellation(network: Network) -> None:
    async def take() -> list[int]:
        epochs: list[int] = []
        async with ticks(network) as results:
            while len(epochs) < 10:
                waiting = asyncio.ensure_future(anext(results))
                await asyncio.sleep(0.002)
                if waiting.cancel():
                    await asyncio.wait([waiting])
                else:
                    epochs.append(waiting.result().epoch)
            async for result in results:
                epochs.append(result.epoch)
                results.close()
        return epochs

    epochs = asyncio.run(take())
    assert len(epochs) == 11
    assert_consecutive(epochs)


def test_ctrl_c_interrupts_a_wait(network: Network) -> None:
    with ticks(network, start=FAR_FUTURE) as results:
        with pytest.raises(TimeoutError):
            results.get(timeout=0.1)
        threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
        with pytest.raises(KeyboardInterrupt):
            next(results)


# The test needs SIGALRM, which the default method of timing out takes.
@pytest.mark.timeout(method="thread")
@pytest.mark.parametrize("builtin", [False, True])
def test_interrupts_at_any_moment_lose_no_result(network: Network, builtin: bool) -> None:
    armed, interrupts = False, 0

    def interrupt(_: int, frame: FrameType | None) -> None:
        nonlocal armed, interrupts
        if armed:
            # Only those count that strike while a result is being verified or built, and not in a wait.
            working = "_poll" in {caller.f_code.co_name for caller, _line in traceback.walk_stack(frame)}
            armed, interrupts = False, interrupts + working
            raise KeyboardInterrupt

    epochs: list[int] = []
    delays = random.Random(1)
    previous = signal.signal(signal.SIGALRM, interrupt)
    try:
        while interrupts < 500:
            with ticks(network, start=0) as results:
                epochs = []
                while len(epochs) < 20:
                    try:
                        armed = True
                        signal.setitimer(signal.ITIMER_REAL, 10 ** delays.uniform(-5, -2.5))
                        result = next(results) if builtin else results.get()
                        armed = False
                        epochs.append(result.epoch)
                    except KeyboardInterrupt:
                        pass
            assert epochs == list(range(20))
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)


def test_an_interrupt_at_any_jump_loses_no_result(network: Network) -> None:
    """Python 3.10 looks for signals there."""
    jumps_left = 0

    def trace(frame: FrameType, event: str, _: object) -> Any:
        nonlocal jumps_left
        frame.f_trace_opcodes = frame.f_code.co_name in ("_wait", "_poll", "__anext__")
        if event == "opcode" and "JUMP" in dis.opname[frame.f_code.co_code[frame.f_lasti]]:
            jumps_left -= 1
            if jumps_left == 0:
                raise KeyboardInterrupt
        return trace

    async def take(is_async: bool) -> list[int]:
        nonlocal jumps_left
        epochs: list[int] = []
        with ticks(network, start=0) as results:
            for jumps in range(1, 16):
                jumps_left = jumps
                with contextlib.suppress(KeyboardInterrupt):
                    sys.settrace(trace)
                    epochs.append((await anext(results) if is_async else results.get()).epoch)
                sys.settrace(None)
                epochs.append(results.get().epoch)
        return epochs

    for is_async in False, True:
        epochs = asyncio.run(take(is_async))
        assert epochs == list(range(len(epochs)))


def test_closing_from_another_thread_ends_the_loop(network: Network) -> None:
    results = ticks(network, start=FAR_FUTURE)
    threading.Timer(0.3, results.close).start()
    assert list(results) == []


def test_a_cursor_resumes_after_the_last_result_that_was_dealt_with(network: Network, tmp_path: Path) -> None:
    cursor, epochs = tmp_path / "place", []
    for _ in range(2):
        with ticks(network, cursor=cursor) as results:
            epochs += [result.epoch for result in islice(results, 3)]

    def fail_on_the_second() -> None:
        with ticks(network, cursor=cursor) as results:
            epochs.append(next(results).epoch)
            raise ArithmeticError(next(results).epoch)

    with pytest.raises(ArithmeticError):
        fail_on_the_second()
    with ticks(network, cursor=cursor) as results:
        epochs.append(next(results).epoch)
    assert_consecutive(epochs)
    with pytest.raises(ValueError, match="other queries"):
        Client(network.feed, TICK + " EVERY 1s", cursor=cursor)


def test_a_cursor_keeps_a_first_result_that_was_never_dealt_with(network: Network, tmp_path: Path) -> None:
    # Dropped without being closed, as in a crash.
    first = next(ticks(network, cursor=tmp_path / "place"))
    with ticks(network, cursor=tmp_path / "place") as results:
        assert next(results).epoch == first.epoch


def test_a_kill_repeats_only_the_result_in_hand(network: Network, tmp_path: Path) -> None:
    with ticks(network, start=20) as results:
        next(results)
    program = f"""
import os, sys, tickproof
for result in tickproof.subscribe(sys.argv[1], {TICK!r}, relays=sys.argv[2], start=0, cursor="place"):
    if result.epoch == 15:
        os.kill(os.getpid(), 9)
"""
    command = [sys.executable, "-c", program, str(network.feed), network.relays[0]]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == -signal.SIGKILL
    with ticks(network, cursor=tmp_path / "place") as results:
        assert next(results).epoch == 15


def test_a_place_stored_with_the_results_makes_them_exactly_once(network: Network, tmp_path: Path) -> None:
    queries = [TICK, TICK + " EVERY 300ms"]
    program = f"""
import sqlite3, sys, tickproof
db = sqlite3.connect("kept")
(place,) = db.execute("SELECT text FROM place").fetchone()
with tickproof.Client(sys.argv[1], *{queries!r}, relays=sys.argv[2], start=0, place=place) as client:
    for event in client:
        if isinstance(event, tickproof.Aggregate):
            with db:
                db.execute("INSERT INTO results VALUES (?, ?)", (event.query, event.epoch))
                db.execute("UPDATE place SET text = ?", (client.place(),))
            print(event.query, flush=True)
"""
    db, delays = sqlite3.connect(tmp_path / "kept"), random.Random(1)
    db.executescript(
        "CREATE TABLE results (query, epoch); CREATE TABLE place (text); INSERT INTO place VALUES (NULL)"
    )
    command = [sys.executable, "-c", program, str(network.feed), network.relays[0]]
    for _ in range(20):
        with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            stored: set[int] = set()
            while len(stored) < len(queries):
                stored.add(int(process.stdout.readline()))
            time.sleep(delays.uniform(0, 0.005))
            process.kill()
    for query, step in enumerate([1, 3]):
        epochs = [epoch for (epoch,) in db.execute("SELECT epoch FROM results WHERE query = ?", (query,))]
        assert epochs == list(range(0, step * max(len(epochs), 20), step))
    (place,) = db.execute("SELECT text FROM place").fetchone()
    db.close()
    with pytest.raises(ValueError, match="other queries"):
        tickproof.subscribe(network.feed, TICK + " EVERY 1s", place=place)


def test_a_lie_is_caught_and_changes_no_result(network: Network, request: pytest.FixtureRequest) -> None:
    honest, liar = network.relays
    results: list[Trades] = []
    notices: list[tickproof.Event] = []
    query = "SELECT * FROM trades WHERE symbol = 'LIE' WINDOW 1s"
    trades: list[tickproof.Trade] = []
    # A subscriber also leaves a relay that is merely late, so keep the honest one away until then.
    honest_pid = network.relay_nodes[0]["pid"]
    request.addfinalizer(lambda: os.kill(honest_pid, signal.SIGCONT))
    os.kill(honest_pid, signal.SIGSTOP)
    with Client(network.feed, query, relays=[liar, honest]) as client, ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(network.publish_many, "LIE", 100, "--rate", "100")
        for event in client:
            results.append(event) if isinstance(event, Trades) else notices.append(event)
            if isinstance(event, Rejected):
                os.kill(honest_pid, signal.SIGCONT)
            stats = client.stats()
            if publishing.done():
                trades += publishing.result()
                if results and results[-1].relay == honest:
                    break
                publishing = pool.submit(network.publish_many, "LIE", 100, "--rate", "100")

    assert (stats.relay, [relay.relay for relay in stats.shunned]) == (honest, [liar])
    assert stats.bytes > stats.results >= len(results)
    assert stats.moves >= 1
    assert stats.ages_s.keys() == {0}
    assert {event.relay for event in notices if isinstance(event, Rejected)} == {liar}
    assert any(isinstance(event, Switched) and event.to_relay == honest for event in notices)
    assert_consecutive([result.epoch for result in results])
    assert all(result.window == window(trades, result.end_ns, 1) for result in results)


def test_a_relay_that_dies_costs_no_result(tmp_path: Path) -> None:
    with Network.up(tmp_path, "--relays", "2") as own, tickproof.subscribe(own.feed, TICK) as results:
        seen = [next(results)]
        os.kill(own.relay_nodes[own.relays.index(str(seen[0].relay))]["pid"], signal.SIGKILL)
        while seen[-1].relay == seen[0].relay or not seen[-1].fresh:
            seen.append(next(results))
    assert_consecutive([result.epoch for result in seen])


def test_a_query_that_no_relay_serves_raises(network: Network, tmp_path: Path) -> None:
    other = tmp_path / "other.toml"
    other.write_text(re.sub(r'(?m)^id = ".*"', f'id = "{"01" * 32}"', network.feed.read_text()))
    with pytest.raises(tickproof.SubscriptionEnded, match="feed"):
        next(tickproof.subscribe(other, TICK, relays=network.relays[0]))
    events = Client(other, TICK, relays=network.relays[0])
    assert {event.refusal for event in events if isinstance(event, tickproof.Refused)} == {"invalid"}


def test_a_query_past_every_relays_budget_raises(tmp_path: Path) -> None:
    board = "SELECT symbol, count FROM trades WHERE qty > 0 GROUP BY symbol WINDOW 1s EVERY 1s"
    with Network.up(tmp_path, "--relays", "1", "--", "--max-query-bytes", "1KiB") as own:
        last = own.publish([(f"S{number}", "1", "1", None, None) for number in range(5000)])[-1]
        with tickproof.subscribe(own.feed, TICK) as counts:
            next(result for result in counts if result.end_ns > last.time_ns)
        with pytest.raises(tickproof.SubscriptionEnded, match="budget"):
            next(tickproof.subscribe(own.feed, board))
        events = Client(own.feed, board)
        assert {event.refusal for event in events if isinstance(event, tickproof.Refused)} == {"over_limit"}


def test_mistakes_are_named(network: Network) -> None:
    with pytest.raises(tickproof.QueryError, match=r"\^{7}"):
        tickproof.subscribe(network.feed, "SELECT average FROM trades WINDOW 1s")
    with pytest.raises(FileNotFoundError, match="absent"):
        tickproof.subscribe("absent.toml", TICK)
    with pytest.raises(ValueError, match="time zone"):
        ticks(network, start=datetime(2027, 1, 5))
    for start, unit in [
        (int(time.time()), "Unix seconds"),
        (time.time(), "not seconds"),
        (time.time_ns() // 1000, "micro"),
    ]:
        with pytest.raises(ValueError, match=unit):
            ticks(network, start=start)
    with pytest.raises(ValueError, match="no relay"):
        Client(network.feed, TICK, relays=[])
    with pytest.raises(ValueError, match="HOST:PORT"):
        Client(network.feed, TICK, relays=["127.0.0.1"])


def test_get_in_a_thread_ends_when_the_client_is_closed(network: Network) -> None:
    async def wait() -> None:
        results = ticks(network, start=FAR_FUTURE)
        asyncio.get_running_loop().call_later(0.2, results.close)
        await asyncio.to_thread(results.get)

    with pytest.raises(tickproof.Closed):
        asyncio.run(wait())


def test_forked_workers_have_secrets_of_their_own_and_cannot_use_the_parents_client(network: Network) -> None:
    program = f"""
import os, socket, sys, tickproof
parent = tickproof.subscribe(sys.argv[1], {TICK!r}, relays=sys.argv[2])
first = next(parent)
for _ in range(2):
    if os.fork() == 0:
        try:
            next(parent)
        except RuntimeError as error:
            assert "fork" in str(error)
            parent.close()
            with socket.create_server(("127.0.0.1", 0)) as relay:
                address = "127.0.0.1:%d" % relay.getsockname()[1]
                own = tickproof.subscribe(sys.argv[1], {TICK!r}, relays=address, datagrams=False)
                try:
                    own.get(timeout=2)
                except TimeoutError:
                    print(relay.accept()[0].recv(9999).hex())
        sys.exit()
    os.wait()
assert [next(parent).epoch - first.epoch for _ in range(60)] == list(range(1, 61))
"""
    command = [sys.executable, "-c", program, str(network.feed), network.relays[0]]
    greetings = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.split()
    assert len(set(greetings)) == 2


def test_no_repr_or_error_shows_the_secret_in_a_relays_url(network: Network) -> None:
    query, relay = "SELECT count FROM trades WINDOW 1s", network.relays[0]
    with tickproof.subscribe(network.feed, query, relays=[f"ws://{relay}/?key=hush"]) as results:
        shown = repr([results.get(30).relay, results.stats(), vars(results)])
    with pytest.raises(ValueError, match=relay) as refusal:
        tickproof.subscribe(network.feed, query, relays=[f"ws://me:hush@{relay}"])
    assert relay in shown
    assert "hush" not in shown + repr(refusal.value)
