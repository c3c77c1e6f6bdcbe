"""`tickproof watch --json`, made of the Python package. Run it where that is installed."""

import argparse
import importlib
import json
import os
import signal
import threading
from contextlib import suppress
from dataclasses import asdict
from decimal import Decimal
from typing import Any

tickproof = importlib.import_module("tickproof")  # the audit is type-checked without it


def _decimal(value: Decimal) -> str:
    text = f"{value:f}"
    return text.rstrip("0").rstrip(".") if "." in text else text


def _trade(trade: Any) -> dict[str, object]:
    fields: dict[str, object] = trade._asdict() | {"time_ns": str(trade.time_ns)}
    if trade.ref is None:
        del fields["ref"]
    return fields


def _fields(event: Any, seen: set[int]) -> dict[str, object]:
    if isinstance(event, tickproof.Aggregate):
        content = {"rows": event.rows}
    elif isinstance(event, tickproof.Trades):
        content = {key: getattr(event, key) for key in ("reset", "expired", "size")}
        if is_first := event.query not in seen:
            # After a resume the package gives what has changed, and `watch` the whole window.
            content |= {"reset": True, "expired": 0}
        seen.add(event.query)
        content["added"] = list(map(_trade, event.window if is_first else event.added))
    else:
        return {"event": type(event).__name__.lower()} | asdict(event)
    head = {key: getattr(event, key) for key in ("query", "epoch", "fresh", "relay")}
    return {"event": "result", "end_ns": str(event.end_ns)} | head | content


def _write(data: bytes) -> None:
    """A signal cuts a write to a pipe short, and an unbuffered `sys.stdout` drops the rest."""
    while data:
        data = data[os.write(1, data) :]


def main() -> None:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    parser = argparse.ArgumentParser()
    for flag in ("--feed", "--cursor", "--tls-ca"):
        parser.add_argument(flag)
    parser.add_argument("--relay", action="append")
    parser.add_argument("queries", nargs="+")
    args = parser.parse_args()
    seen: set[int] = set()
    with tickproof.Client(
        args.feed, *args.queries, relays=args.relay, cursor=args.cursor, tls_ca=args.tls_ca
    ) as client:
        while not stop.is_set():
            with suppress(TimeoutError):
                event = client.get(timeout=0.5)
                # The first byte dates a line, so the time spent on its text does not count.
                _write(b"{")
                _write(json.dumps(_fields(event, seen), default=_decimal)[1:].encode() + b"\n")


if __name__ == "__main__":
    main()
