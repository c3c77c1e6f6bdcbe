"""Times the feed on many machines: from an epoch's end until each node has it, and what the operator sends.

    feed.py clock PORT                        on one exchange node, whose clock the others are judged by
    tickproof ... --log "$(feed.py filter)" 2>&1 | feed.py record site-0.feed --clock HOST:PORT > site-0.log
    feed.py report feed.toml *.feed --window far=START+SECONDS ...

A record's role is its file's name up to the first dash. Those named `site` are the sites.
The rest are the operator's.
"""

import argparse
import bisect
import collections
import gzip
import itertools
import math
import re
import socket
import struct
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TextIO

FILTER = (
    "error,openraft=off,tickproof=info,tickproof_feed=trace,"
    "tickproof_feed::serve::door=info,tickproof_exchange::sealer=debug"
)
ASKS = ["moves", "hedges", "repairs"]
METRICS = ["live_bytes_total", "history_bytes_total", "missing_files", *(f"{what}_total" for what in ASKS)]
STAGES = ["committed", "built", "recorded", "offered", "body", "received", "rebuilt"]
# Of so many probes before and after a time, the one with the shortest round trip sets the clock.
PROBES = 5


def clock(args: argparse.Namespace) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind((args.listen, args.port))
        while True:
            asked, caller = server.recvfrom(16)
            if len(asked) == 16:
                server.sendto(asked[:8] + struct.pack("d", time.time()), caller)


def probe(address: str) -> dict[str, int]:
    """How far this machine's clock is ahead, and the round trip, in microseconds."""
    host, port = address.rsplit(":", 1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as caller:
        caller.settimeout(0.5)
        caller.sendto(struct.pack("dd", time.time(), 0), (host, int(port)))
        (sent, theirs), now = struct.unpack("dd", caller.recv(16)), time.time()
    return {"ahead": round(((sent + now) / 2 - theirs) * 1e6), "trip": round((now - sent) * 1e6)}


def scrape(address: str) -> dict[str, int]:
    text = urllib.request.urlopen(f"http://{address}/metrics", timeout=0.5).read().decode()
    found = re.findall(r"^tickproof_feed_(\w+) (\S+)$", text, re.MULTILINE)
    return {name: int(float(value)) for name, value in found if name in METRICS}


def count_sent(interface: str) -> dict[str, int]:
    counts = re.findall(rf"^ *{interface}:(.*)$", Path("/proc/net/dev").read_text(), re.MULTILINE)[0]
    return {"sent": int(counts.split()[8])}


def record(args: argparse.Namespace) -> None:
    """Writes a line for each timed stage of an epoch, and samples once a second. Other lines pass through."""
    out: TextIO = args.file.open("a", buffering=1)

    def sample() -> None:
        while True:
            for read, source in (probe, args.clock), (scrape, args.metrics), (count_sent, args.interface):
                try:
                    values = read(source) if source else {}
                except OSError:
                    continue
                out.write("".join(f"{name} {time.time():.2f} {value}\n" for name, value in values.items()))
            time.sleep(1)

    threading.Thread(target=sample, daemon=True).start()
    for line in sys.stdin:
        fields = dict(re.findall(r"(\w+)=(-?\d+)", line.replace("delay_us", "rebuilt_us")))
        kept = [name for name in fields if name.removesuffix("_us") in STAGES or name == "bytes"]
        if "epoch" in fields and kept:
            out.write(
                "".join(f"{name.removesuffix('_us')} {fields['epoch']} {fields[name]}\n" for name in kept)
            )
        else:
            print(line, end="", flush=True)


class Record:
    def __init__(self, path: Path) -> None:
        self.name, self.role = path.name.split(".")[0], re.split("[-.]", path.name)[0]
        text = gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()
        self.series: dict[str, dict[float, int]] = collections.defaultdict(dict)
        for name, key, value in (line.split() for line in text.split("\n")[:-1]):
            self.series[name].setdefault(float(key), int(value))
        self.probes = sorted(
            zip(
                self.series["ahead"],
                self.series["trip"].values(),
                self.series["ahead"].values(),
                strict=False,
            )
        )

    def delay_ms(self, stage: str, epoch: int, end: float) -> float:
        """An epoch that never reached the stage is late for ever."""
        at = bisect.bisect(self.probes, (end,))
        ahead = min((near[1:] for near in self.probes[max(0, at - PROBES) : at + PROBES]), default=(0, 0))[1]
        return (self.series[stage].get(epoch, math.inf) - ahead) / 1000

    def rate(self, name: str, start: float, end: float) -> float:
        """What a counter gains in a second. A restart counts as nothing."""
        samples = [item for item in self.series[name].items() if start <= item[0] <= end] or [(0, 0)]
        gained = sum(max(0, later - earlier) for (_, earlier), (_, later) in itertools.pairwise(samples))
        return gained / (samples[-1][0] - samples[0][0] or 1)


def spread(delays: Iterable[float]) -> str:
    delays = sorted(delays)
    return " ".join(f"{delays[math.ceil(share * len(delays)) - 1]:7.1f}" for share in (0.5, 0.99, 1))


def report(args: argparse.Namespace) -> None:
    feed = dict(re.findall(r'^(\w+_ns) *= *"?(\d+)', args.feed.read_text(), re.MULTILINE))
    genesis, length = int(feed["genesis_ns"]) / 1e9, int(feed["epoch_ns"]) / 1e9
    records = [Record(path) for path in args.records]
    for window in args.window:
        name, start, seconds, only = re.findall(r"^(.+)=([\d.]+)\+([\d.]+)(?:@(.+))?$", window)[0]
        start, end = float(start), float(start) + float(seconds)
        epochs = range(int((start - genesis) / length), int((end - genesis) / length))
        sites = [it for it in records if it.role == "site" and re.fullmatch(only or ".*", it.name)]
        operator = [it for it in records if it.role != "site"]

        def delays(record: Record, stage: str, epochs: range = epochs) -> list[float]:
            return [record.delay_ms(stage, epoch, genesis + (epoch + 1) * length) for epoch in epochs]

        print(f"{name}: {len(epochs)} epochs, {len(sites)} sites; ms at p50, p99 and most")
        for role in dict.fromkeys(it.role for it in operator + sites):
            for stage in STAGES:
                own = [it for it in operator + sites if it.role == role and it.series[stage]]
                if own:
                    print(f"  {role:10} {stage:10}", spread(ms for it in own for ms in delays(it, stage)))
        worst = sorted(sites, key=lambda site: -max(delays(site, "rebuilt")))[:3]
        print(
            "  latest:",
            "; ".join(f"{it.name} {' '.join(spread(delays(it, 'rebuilt')).split())}" for it in worst),
        )
        rates = {what: sum(it.rate(f"{what}_total", start, end) for it in sites) for what in ASKS}
        print("  a second:", ", ".join(f"{rate:.1f} {what}" for what, rate in rates.items()))
        copies = sum(it.series["bytes"].get(epoch, 0) for it in sites for epoch in epochs) / (end - start)
        feeders = [it for it in operator if it.series["rebuilt"]] or operator
        for what, label in ("live_bytes_total", "without headers"), ("sent", "on the interfaces"):
            if copies and not only and (sent := sum(it.rate(what, start, end) for it in feeders)):
                print(f"  copies a site, {label}: {sent / copies:.3f}")
        for site in sites:
            lacking = [
                at for at, files in site.series["missing_files"].items() if files and start <= at <= end
            ]
            if lacking:
                print(f"  {site.name} last lacked history {max(lacking) - start:.0f} s in")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def command(name: str, run: Callable[[argparse.Namespace], None]) -> Callable[..., argparse.Action]:
        added = commands.add_parser(name)
        added.set_defaults(run=run)
        return added.add_argument

    command("filter", lambda _: print(FILTER))
    add = command("clock", clock)
    add("port", type=int)
    add("--listen", default="0.0.0.0")
    add = command("record", record)
    add("file", type=Path)
    add("--clock", metavar="HOST:PORT")
    add("--metrics", metavar="HOST:PORT", help="the node's")
    add("--interface", help="whose sent bytes to count")
    add = command("report", report)
    add("feed", type=Path)
    add("records", type=Path, nargs="+")
    add("--window", action="append", required=True, metavar="NAME=UNIX_SECONDS+SECONDS[@SITES_REGEX]")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
