"""Checks tickproof's promises from outside. Exit code 1: one is broken. 2: it cannot tell."""

import argparse
import gc
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from audit.check.history import History
from audit.check.judge import judge
from audit.faults import sandbox
from audit.faults.cluster import CERTIFICATE, taken_over, up
from audit.faults.schedule import Schedule
from audit.folder import MILLISECOND
from audit.processes import AuditError, Children
from audit.record.plan import Plan
from audit.record.recorder import Recorder

BUILT = Path(__file__).parent.parent / "target/release/tickproof"


def _positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m audit",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add(
        "command",
        nargs="?",
        choices=["run", "record", "check"],
        default="run",
        help="run: break a local cluster and check it; record: load a cluster that others run "
        "and break; check: judge a record",
    )
    add("--dir", type=Path, help="the record; without it, a temporary one, kept only on failure")
    add("--program", type=Path, default=BUILT, help="the tickproof command")
    add("--seed", type=int, default=random.randrange(10**6), help="picks trades, queries, faults")
    add("--seconds", type=_positive, default=60, help="how long to load it")
    add("--rate", type=_positive, default=20_000, help="background trades a second")
    add("--subscribers", type=_positive, default=24, help="how many stay for the whole run")
    add("--exchange", type=int, choices=[3, 5], default=3, help="run: the exchange's nodes")
    add("--plain", action="store_true", help="without the faults that need root")
    add("--python", type=Path, help="also subscribe with this Python, which has the package")
    add("--js", type=Path, help="also subscribe with the JavaScript package built in this folder")
    add("--tls-ca", type=Path, help="record: also subscribe over TLS, and trust this file")
    add("--cluster", type=Path, help="record: where feed.toml, publisher.toml, operator.toml are")
    add("--liar", action="append", default=[], help="record: a relay that lies; repeatable")
    add("--clock-error-ms", type=int, default=0, help="record: this clock's most error")
    return parser


def _plan(args: argparse.Namespace, folder: Path, cluster: Path, liars: list[str]) -> Plan:
    return Plan(
        args.program,
        cluster,
        folder,
        args.seed,
        args.seconds,
        args.rate,
        args.subscribers,
        liars,
        args.clock_error_ms * MILLISECOND,
        false_clocks=not args.plain,
        sandboxed=args.command == "run" and not args.plain,
        tls_ca=args.tls_ca if args.command == "record" else folder / CERTIFICATE,
        python=args.python,
        js=args.js,
    )


def _record(args: argparse.Namespace, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise AuditError(f"{folder} is not empty")
    print(f"seed {args.seed}", flush=True)
    if args.plain:
        print(
            "--plain: no faults of the network, slow or full disks, wrong clocks or restores",
            flush=True,
        )
    with Children() as children:
        if args.command == "record":
            Recorder(_plan(args, folder, args.cluster, args.liar), children).run()
            return
        home = folder / "cluster"
        with up(args.program, home, args.exchange, children) as liars:
            plan = _plan(args, folder, home, liars)
            recorder = Recorder(plan, children)
        with taken_over(plan, children) as nodes:
            schedule = Schedule(plan, nodes, recorder)
            recorder.run(schedule.lanes(), schedule.then, schedule.last)


def _audit(args: argparse.Namespace) -> int:
    if args.command != "check" and not args.program.is_file():
        raise AuditError(f"{args.program} is missing: run cargo build --release, or pass --program")
    if args.command == "run" and not args.plain:
        sandbox.enter()
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="tickproof-audit-"))).resolve()
    if args.command != "check":
        _record(args, folder)
    if args.command == "record":
        return 0
    gc.disable()  # the tape is millions of tuples with no cycle, and collecting doubles the time
    verdict = judge(History(folder))
    print(verdict.report())
    if not verdict.violations and args.dir is None:
        shutil.rmtree(folder)
    return 1 if verdict.violations else 0


def main() -> int:
    parser = _parser()
    args = parser.parse_args()
    if args.command != "run" and args.dir is None:
        parser.error(f"{args.command} needs --dir")
    if args.command == "record" and args.cluster is None:
        parser.error("record needs --cluster")
    args.program = args.program.resolve()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return _audit(args)
    except (AuditError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
