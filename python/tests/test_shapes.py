"""Every shape of query, by every way to resume, through outages, a bust and a rewrite.

Each reader stops after every result, and what it gets is compared with counts of the acknowledged trades.
The tests of Rust and JavaScript take the same shapes through the same story.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, field
from datetime import datetime, timezone
from functools import partial
from itertools import pairwise, product
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
from network import PROGRAM, Network

import tickproof

EPOCH_NS = 100_000_000
STEP = 10
SHAPES = Path(__file__).with_name("shapes.txt").read_text().splitlines()
Json = dict[str, Any]


@dataclass
class Reader:
    query: str
    run: Callable[["Reader", Network], list[Json]]
    cursor: Path
    results: list[Json] = field(default_factory=list)
    last_id: str | None = None

    @property
    def proofs(self) -> Path | None:
        return None if "BARS" in self.query else self.cursor.with_suffix(".proofs")

    def follow(self, network: Network, until_ns: int) -> tuple[list[Json], list[Json]]:
        """Its new results up to that time, and the rewrites that it is told of."""
        events: list[Json] = []
        before = len(self.results)
        while not self.results or int(self.results[-1]["end_ns"]) <= until_ns:
            events += (taken := self.run(self, network))
            # Like any running client, `serve` hands out what it has verified until it learns of the rewrite.
            if self.last_id and any(event["event"] == "rewritten" for event in taken):
                before = len(self.results)
            skipped = [event["epoch"] for event in taken if event["event"] == "skipped"]
            result = next(event for event in reversed(events) if event["event"] == "result")
            self.results.append({**result, "due": skipped[-1] if skipped else result["epoch"]})
        return self.results[before:], [event for event in events if event["event"] == "rewritten"]


def watch(reader: Reader, network: Network, *flags: str) -> list[Json]:
    argv = [
        PROGRAM,
        "watch",
        f"--feed={network.feed}",
        "--json",
        "--from=0",
        "--count=1",
        *flags,
        reader.query,
    ]
    return [json.loads(line) for line in subprocess.check_output(argv, timeout=120).splitlines()]


def by_exec(reader: Reader, network: Network) -> list[Json]:
    record = [f"--record={reader.proofs}"] if reader.proofs else []
    return watch(reader, network, f"--cursor={reader.cursor}", *record, "--exec=cat")


def by_after(reader: Reader, network: Network) -> list[Json]:
    places = [f"{it['epoch']}@{it.get('history', it.get('timeline', 0))}" for it in reader.results[-1:]]
    return watch(reader, network, *(f"--after=0={place}" for place in places))


def by_python(reader: Reader, network: Network) -> list[Json]:
    cursor, record = reader.cursor, reader.proofs
    with tickproof.subscribe(network.feed, reader.query, start=0, cursor=cursor, record=record) as results:
        result = results.get(120)
    content: Json = {"size": result.size} if isinstance(result, tickproof.Trades) else {"rows": result.rows}
    told: list[Json] = [{"event": "rewritten", "epoch": result.rewritten.epoch}] if result.rewritten else []
    told += [{"event": "skipped", "epoch": result.skipped.epoch}] if result.skipped else []
    times = {"epoch": result.epoch, "start_ns": result.start_ns, "end_ns": result.end_ns}
    return [*told, {"event": "result", **times, **content}]


@contextmanager
def serve(network: Network, *flags: str) -> Iterator[str]:
    argv = [PROGRAM, "serve", f"--feed={network.feed}", "--listen=127.0.0.1:0", *flags]
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as process, ThreadPoolExecutor() as pool:
        try:
            assert process.stderr is not None
            address = next(line for line in process.stderr if "serving address=" in line).split("=")[-1]
            pool.submit(process.stderr.read)
            yield f"http://{address.strip()}/watch?"
        finally:
            process.kill()


def stream(url: str, reader: Reader) -> Iterator[Json]:
    """Its next events. An id with no data gives an empty one."""
    place = {"after": reader.last_id} if reader.last_id else {"from": "0"}
    with urlopen(url + urlencode({"q": reader.query, **place}), timeout=120) as lines:
        fields: dict[str, str] = {}
        for line in lines:
            name, _, value = line.decode().strip().partition(": ")
            fields[name] = value
            if line == b"\n":
                reader.last_id = fields.get("id", reader.last_id)
                yield json.loads(fields.get("data", "{}"))
                fields = {}


def by_serve(url: str, reader: Reader, _: Network) -> list[Json]:
    events: list[Json] = []
    for event in stream(url, reader):
        events += [event] if event else []
        if event.get("event") == "result":
            # This is the longer id, which the epochs from before the exchange's first start lack.
            reader.last_id = f"{event['epoch']}@{event['history']}" if "history" in event else reader.last_id
            break
    return events


def count_in(result: Json) -> int:
    return int(result.get("size", sum(row["count"] for row in result.get("rows", []))))


def counts_for(query: str, result: Json, lives: list[tuple[int, float]]) -> set[int]:
    """`lives` has when each trade was made and busted."""
    end_ns = int(result["end_ns"])
    start_ns = end_ns - STEP * EPOCH_NS if "DURING" in query else 0
    start_ns = int(result["start_ns"]) if "BARS" in query else start_ns
    count = sum(start_ns <= made < end_ns <= busted for made, busted in lives)
    if "BARS" in query and end_ns % (2 * STEP * EPOCH_NS) == 0:
        # A finished bar that was fetched after a bust reflects that.
        return {count, sum(start_ns <= made < end_ns and busted == float("inf") for made, busted in lives)}
    return {min(count, 3) if "LAST 3 TRADES" in query else count}


def follows(query: str, last: Json, result: Json) -> bool:
    """Whether it is the next result, or follows the skip that begins there, or finishes the next bar."""
    steps = (result["due" if "LATEST ONLY" in query else "epoch"] - last["epoch"]) / STEP
    return bool(steps == 1 or ("BARS" in query and steps == 2 and result["start_ns"] == last["end_ns"]))


def check_recording(reader: Reader, network: Network) -> None:
    argv = [PROGRAM, "verify", f"--feed={network.feed}", "--lowest-serial=0", "--json", str(reader.proofs)]
    verified = subprocess.run(argv, capture_output=True, check=False)
    if "DURING" in reader.query:
        assert (verified.returncode, verified.stdout) == (1, b""), "the interval lacks its last parts"
        return
    events = [json.loads(line) for line in verified.stdout.splitlines()]
    proven = {it["epoch"]: count_in(it) for it in events if it["event"] == "result"}
    assert verified.returncode == 0, verified.stderr
    assert proven.items() >= {it["epoch"]: count_in(it) for it in reader.results}.items(), reader
    assert sum(it["event"] == "rewritten" for it in events) == 1, reader


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def shapes() -> list[str]:
    now = datetime.now(timezone.utc).timestamp()
    start, end = (datetime.fromtimestamp(now + seconds, timezone.utc) for seconds in (-120, 3000))
    return [it.format(clock=f"{start:%H:%M}", start=f"{start:%FT%TZ}", end=f"{end:%FT%TZ}") for it in SHAPES]


def test_every_shape_turns_stale_in_an_outage(tmp_path: Path, stack: ExitStack) -> None:
    queries = shapes()

    def take_until(wanted: Callable[[Json], bool], client: tuple[Iterator[Json], range]) -> None:
        events, awaited = client[0], set(client[1])
        while awaited:
            if wanted(event := next(events)):
                awaited.discard(event["query"])
            elif event.get("event") == "stale":
                # It would not be told a second time.
                awaited.add(event["query"])

    def printed(network: Network) -> Iterator[Json]:
        argv = [PROGRAM, "watch", f"--feed={network.feed}", "--json", *queries]
        process = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
        stack.callback(process.kill)
        return map(json.loads, process.stdout or [])

    def taken(network: Network) -> Iterator[Json]:
        client = stack.enter_context(tickproof.Client(network.feed, *queries))
        while event := client.get(120):
            fields = {name: getattr(event, name, None) for name in ("query", "fresh", "rows")}
            yield {"event": type(event).__name__.lower(), **fields}

    with Network.up(tmp_path, "--relays", "1") as network:
        url = stack.enter_context(serve(network))
        clients = [(events(network), range(len(queries))) for events in (printed, taken)]
        clients += [(stream(url, Reader(query, by_after, tmp_path)), range(1)) for query in queries]
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(partial(take_until, lambda it: bool(it.get("fresh"))), clients))
        # The last shape is a list, which quotes prove to a client that stays connected.
        network.publish_many("TIN", 2)
        for events, numbers in (*clients[:2], clients[-1]):
            take_until(lambda it: bool(it.get("rows")) and count_in(it) == 2, (events, numbers[-1:]))
    for client in clients:
        take_until(lambda event: event.get("event") == "stale", client)


@pytest.mark.parametrize("is_noticed", [True, False])
def test_every_shape_resumes_exactly(tmp_path: Path, is_noticed: bool, stack: ExitStack) -> None:
    home, image = tmp_path / "network", tmp_path / "image"

    def check(network: Network, lives: list[tuple[int, float]], lost_ns: int | None = None) -> None:
        """`lives` has when each trade was made and busted. The last trade is the feed's last change."""

        def check_one(reader: Reader) -> None:
            results, rewrites = reader.follow(network, lives[-1][0])
            for result in results:
                end_ns = int(result["end_ns"])
                assert count_in(result) in counts_for(reader.query, result, lives), reader
            gaps = [(a, b) for a, b in pairwise(reader.results) if not follows(reader.query, a, b)]
            steps = {(b["epoch"] - a["epoch"]) / STEP for a, b in gaps}
            # A reader that resumes within what `serve` remembers gets no result that has not changed.
            may_skip = "ON CHANGE" in reader.query and reader.last_id
            assert all(may_skip and step >= 1 and step.is_integer() for step in steps), reader
            assert len(rewrites) == (lost_ns is not None), reader
            if lost_ns is not None:
                assert end_ns - (result["epoch"] + 1 - rewrites[0]["epoch"]) * EPOCH_NS <= lost_ns, reader

        with ThreadPoolExecutor(7) as pool:
            list(pool.map(check_one, readers))

    def publish(network: Network, count: int) -> list[tuple[int, float]]:
        return [(trade.time_ns, float("inf")) for trade in network.publish_many("TIN", count)]

    with Network.up(home, "--relays", "1") as network:
        ways: list[Callable[[Reader, Network], list[Json]]] = [
            by_exec,
            by_after,
            by_python,
            partial(by_serve, stack.enter_context(serve(network))),
        ]
        readers = [
            Reader(query, run, tmp_path / f"place-{number}")
            for number, (query, run) in enumerate(product(shapes(), ways))
        ]
        add = "publishers add control --may-amend --operator operator.toml --out control.toml"
        subprocess.run([PROGRAM, *add.split()], cwd=home, check=True)
        kept = publish(network, 3)
        check(network, kept)
        subprocess.run([PROGRAM, "keys", "rotate", "--operator=operator.toml"], cwd=home, check=True)
    shutil.copytree(home, image)
    with Network.up(home) as network:
        bust = {"action": "bust", "seq": 1, "symbol": "TIN", "was_price": "9000.25", "was_qty": "0.5"}
        (ack,) = tickproof.amend(home / "control.toml", [{**bust, "was_time_ns": kept[0][0]}])
        last = readers[0].results[-1]
        busted_ns = int(last["end_ns"]) + (ack.epoch - last["epoch"] - 1) * EPOCH_NS
        check(network, [(kept[0][0], busted_ns), *kept[1:], *publish(network, 2)])
    shutil.rmtree(home)
    shutil.copytree(image, home)
    if not is_noticed:
        # Unlike a copy of the folder, an image of the disk leaves no trace there.
        for birth in home.glob("*/data/raft/birth"):
            birth.write_bytes(b"")
    with Network.up(home) as network:
        check(network, kept + publish(network, 4), lost_ns=busted_ns)
    for reader in readers:
        if reader.run in (by_exec, by_python) and reader.proofs:
            check_recording(reader, network)


def test_the_shapes_for_screens_run_on_through_every_trouble(tmp_path: Path, stack: ExitStack) -> None:
    """A failover, a new key, a bust during a pause and a rewrite, in clients that never stop."""
    home, image = tmp_path / "network", tmp_path / "image"
    queries = [query for query in shapes() if query.endswith(("ONLY", "TRADES", "BARS"))]
    lasts: dict[tuple[int, int], Json] = {}

    def taken() -> Iterator[Json]:
        while event := client.get(120):
            if isinstance(event, (tickproof.Aggregate, tickproof.Trades)):
                names = ("query", "epoch", "start_ns", "end_ns", "rows", "size")
                yield {"event": "result"} | {it: getattr(event, it) for it in names if hasattr(event, it)}
            else:
                yield {"event": type(event).__name__.lower(), **asdict(event)}

    def served(number: int) -> Iterator[Json]:
        return (event | {"query": number} for event in stream(url, readers[number]) if event)

    def check(lives: list[tuple[int, float]], is_rewritten: bool = False) -> list[set[str]]:
        """Follows each client past the last trade, and gives the kinds of event that it has had."""

        def check_one(way: int) -> set[str]:
            events, numbers = ways[way]
            awaited, kinds, skips, lost = set(numbers), set(), {}, set(numbers if is_rewritten else ())
            while awaited:
                kinds.add((event := next(events))["event"])
                number = event.get("query", -1)
                if event["event"] == "skipped":
                    skips[number] = event["epoch"]
                elif event["event"] == "rewritten":
                    lost.remove(number)
                elif event["event"] == "result":
                    query, last = queries[number], lasts.get((way, number))
                    lasts[way, number] = event = event | {"due": skips.pop(number, event["epoch"])}
                    assert last is None or follows(query, last, event), (query, last, event)
                    assert number in lost or count_in(event) in counts_for(query, event, lives), (
                        query,
                        event,
                    )
                    if int(event["end_ns"]) > lives[-1][0] and number not in lost:
                        awaited.discard(number)
            return kinds

        return [check_one(way) for way in range(len(ways))]

    def publish(count: int) -> list[tuple[int, float]]:
        return [(trade.time_ns, float("inf")) for trade in network.publish_many("TIN", count)]

    def operate(command: str) -> None:
        subprocess.run([PROGRAM, *command.split(), "--operator=operator.toml"], cwd=home, check=True)

    with Network.up(home, "--relays", "2") as network:
        operate("publishers add control --may-amend --out control.toml")
        kept = publish(3)
    shutil.copytree(home, image)
    with Network.up(home) as network:
        flags = [f"--relay={relay}" for relay in network.relays]
        url = stack.enter_context(serve(network, *flags))
        argv = [PROGRAM, "watch", f"--feed={network.feed}", "--json", *flags, *queries]
        command = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
        stack.callback(command.kill)
        client = stack.enter_context(tickproof.Client(network.feed, *queries, relays=network.relays))
        readers = [Reader(query, by_after, tmp_path) for query in queries]
        ways = [(map(json.loads, command.stdout or []), range(len(queries))), (taken(), range(len(queries)))]
        ways += [(served(number), range(number, number + 1)) for number in range(len(queries))]
        check(lives := kept + publish(1))

        os.kill(network.relay_nodes[0]["pid"], signal.SIGKILL)
        operate("keys rotate")
        check(lives := lives + publish(2))

        client.pause()
        command.send_signal(signal.SIGUSR1)
        # Its readers leave, and come back with their last ids.
        ways[2:] = [(served(number), range(number, number + 1)) for number in range(len(queries))]
        bust = {"action": "bust", "seq": 1, "symbol": "TIN", "was_price": "9000.25", "was_qty": "0.5"}
        (ack,) = tickproof.amend(home / "control.toml", [{**bust, "was_time_ns": kept[0][0]}])
        last = lasts[0, 0]
        busted_ns = int(last["end_ns"]) + (ack.epoch - last["epoch"] - 1) * EPOCH_NS
        time.sleep(5)
        lives = [(kept[0][0], busted_ns), *lives[1:], *publish(5)]
        client.resume()
        command.send_signal(signal.SIGUSR2)
        assert all("skipped" in kinds for kinds in check(lives)[:4])
    shutil.rmtree(home)
    shutil.copytree(image, home)
    with Network.up(home) as network:
        check(kept + publish(4), is_rewritten=True)
