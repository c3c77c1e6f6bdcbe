"""`tickproof watch`, `query`, `verify`, `publish` and `amend`, made of the Python package.

Run it where that is installed. With `--own-place`, each line of `watch` carries the place, as an
application's transaction would.
"""

import argparse
import asyncio
import csv
import importlib
import json
import os
import re
import signal
import sys
import threading
import time
from contextlib import suppress
from dataclasses import asdict
from decimal import Decimal
from pathlib import Path
from typing import Any

tickproof = importlib.import_module("tickproof")  # the audit is type-checked without it
CANCEL_S = 0.03
"""So short that most waits under asyncio are cancelled, some just as their event comes."""
BATCH_S = 0.1


def _decimal(value: Decimal) -> str:
    text = f"{value:f}"
    return text.rstrip("0").rstrip(".") if "." in text else text


def _trade(trade: Any) -> dict[str, object]:
    fields: dict[str, object] = trade._asdict() | {"time_ns": str(trade.time_ns)}
    if trade.ref is None:
        del fields["ref"]
    if trade.kind == "regular":
        fields.pop("kind", None)
    return fields


def _fields(event: Any, seen: set[int]) -> dict[str, object]:
    if isinstance(event, tickproof.Aggregate):
        content = {"rows": event.rows}
        if restated := [{k: str(v) for k, v in one._asdict().items()} for one in event.restated]:
            content["restated"] = restated
    elif isinstance(event, tickproof.Trades):
        content = {key: getattr(event, key) for key in ("reset", "expired", "size")}
        if is_first := event.query not in seen:
            # After a resume the package gives what has changed, and `watch` the whole window.
            content |= {"reset": True, "expired": 0, "repeated": event.size - len(event.added)}
        seen.add(event.query)
        content["added"] = list(map(_trade, event.window if is_first else event.added))
        if event.amended:
            content["amended"] = [
                {"was": was and _trade(was), "now": now and _trade(now), "in_window": in_window}
                for was, now, in_window in event.amended
            ]
    else:
        return {"event": re.sub(r"\B([A-Z])", r"_\1", type(event).__name__).lower()} | asdict(event)
    head = {key: getattr(event, key) for key in ("query", "epoch", "fresh", "relay")}
    times = {key: str(getattr(event, key)) for key in ("start_ns", "end_ns")}
    return {"event": "result"} | times | head | content


def _write(data: bytes) -> None:
    """A signal cuts a write to a pipe short, and an unbuffered `sys.stdout` drops the rest."""
    while data:
        data = data[os.write(1, data) :]


def _print(event: Any, seen: set[int], **more: object) -> None:
    # The first byte dates a line, so the time spent on its text does not count.
    _write(b"{")
    _write(json.dumps(_fields(event, seen) | more, default=_decimal)[1:].encode() + b"\n")


def watch(args: argparse.Namespace) -> None:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    seen: set[int] = set()
    options = {key: getattr(args, key) for key in ("relays", "cursor", "place", "tls_ca")}
    client = tickproof.Client(args.feed, *args.words, **options)

    def show(event: Any) -> None:
        _print(event, seen, **({"place": client.place()} if args.own_place else {}))

    async def follow() -> None:
        async with client:
            while not stop.is_set():
                with suppress(TimeoutError):
                    async with asyncio.timeout(CANCEL_S):
                        event = await anext(client)
                    show(event)

    if args.asyncio:
        asyncio.run(follow())
        return
    with client:
        while not stop.is_set():
            with suppress(TimeoutError):
                show(client.get(timeout=0.5))


def query(args: argparse.Namespace) -> None:
    options = {key: getattr(args, key) for key in ("start", "end", "record", "relays", "tls_ca")}
    if " EVERY " not in args.words[0]:
        _print(tickproof.query(args.feed, *args.words, **options), set())
        return
    seen: set[int] = set()
    for part in tickproof.query_parts(args.feed, *args.words, **options):
        _print(part, seen)


def verify(args: argparse.Namespace) -> None:
    seen: set[int] = set()
    for proven in tickproof.verify(args.feed, *args.words):
        _print(proven.result, seen, text=proven.query)


def publish(args: argparse.Namespace) -> None:
    """Resumes by sending every row again, or on every other run by asking where to go on."""
    source = Path(args.words[0])
    with source.open(newline="", encoding="utf-8") as file:
        rows = list(csv.DictReader(file))
    with (
        Path(args.acks).open("ab+", buffering=0) as out,
        tickproof.Publisher(args.to, source.stem, resume=args.resume, kind="kind") as publisher,
    ):
        out.seek(0)
        *lines, torn = out.read().split(b"\n")
        out.truncate(out.tell() - len(torn))
        noted = json.loads(lines[-1])["row"] if lines else 0

        def note(acks: list[Any]) -> None:
            for first_row, count, first_seq, time_ns, epoch in acks:
                for n in range(max(0, noted + 1 - first_row), count):
                    ack = {"row": first_row + n, "seq": first_seq + n, "time_ns": str(time_ns)}
                    out.write(json.dumps(ack | {"epoch": epoch}).encode() + b"\n")

        if args.resume and noted % 2:
            sent = publisher.skip_published()
        else:
            note(publisher.send(rows[: (sent := noted)]))
        batch = max(1, round(args.rate * BATCH_S)) if args.rate else len(rows)
        for start in range(sent, len(rows), batch):
            note(publisher.send(rows[start : start + batch]))
            time.sleep(BATCH_S)
        note(publisher.flush())


def amend(args: argparse.Namespace) -> None:
    with Path(args.words[0]).open(newline="", encoding="utf-8") as file:
        try:
            acks = tickproof.amend(args.to, csv.DictReader(file))
        except ValueError as refusal:
            print(refusal, file=sys.stderr)
            sys.exit(2)
    print("\n".join(json.dumps(ack._asdict()) for ack in acks))


def main() -> None:
    commands = {command.__name__: command for command in (watch, query, verify, publish, amend)}
    parser = argparse.ArgumentParser()
    parser.add_argument("command", choices=commands)
    for flag in ("--feed", "--cursor", "--place", "--tls-ca", "--record", "--to", "--acks"):
        parser.add_argument(flag)
    for flag in ("--start", "--end", "--rate"):
        parser.add_argument(flag, type=int)
    for flag in ("--json", "--asyncio", "--own-place", "--resume"):
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--relay", action="append", dest="relays")
    parser.add_argument("words", nargs="+")
    args = parser.parse_intermixed_args()
    commands[args.command](args)


if __name__ == "__main__":
    main()
