"""A small, sound history, which tests spoil and then write as a record.

Epochs last 100 ms from time 0. The trades, by sequence number, are:

    1  epoch 1  COPPER  9100     2  generated
    2  epoch 1  A       -1.5     1  ours
    3  epoch 2  ZINC    3        4  generated
    4  epoch 2  A       0.000000002  1  ours
    5  epoch 3  COPPER  9101     1  generated
"""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from audit.check.history import History
from audit.check.judge import judge
from audit.check.verdict import Verdict
from audit.folder import CENSUS, EXCERPT, MILLISECOND, SECOND, Json, Place, Settings
from audit.query import Query
from audit.record.excerpt import excerpt

SETTINGS = Settings(1, 1, 3, 0, 100 * MILLISECOND, ["liar"], ["COPPER"], 0)
MARKET = b"COPPER,9100,2,buy,\nZINC,3,4,sell,\nCOPPER,9101,1,sell,\n"
OURS = "symbol,price,qty,side,ref\nA,-1.5,1,,ours-1\nA,0.000000002,1,buy,\n"
QUERIES = {
    CENSUS: [Query(("count",), 1), Query((), 2, symbols=("A",))],
    "desk": [
        Query(("vwap", "high"), 2, grouped=True),
        Query((), 2, 2, aligned=True, symbols=("COPPER",)),
    ],
    "latecomer": [Query(("count",), 1)],
}
RECEIPT_QUERY = Query(("volume",), 3, symbols=("COPPER",))
HEAD = b"\x01 and the rest of a head"
PROBES = [(190, 0), (260, 1), (360, 2)]  # when each starts, in ms, and the epoch that it finds

Timed = tuple[int, Json]
"""A line, and the millisecond at which it is written."""


def result(query: int, epoch: int, **fields: object) -> Timed:
    end = SETTINGS.end_ns(epoch)
    head = {"event": "result", "query": query, "epoch": epoch, "end_ns": str(end)}
    return end // MILLISECOND + 20, head | {"fresh": True, "relay": "honest"} | fields


def _trade(seq: int, ms: int, symbol: str, price: str, qty: str, side: str | None) -> Json:
    time = str(ms * MILLISECOND)
    return dict(seq=seq, time_ns=time, symbol=symbol, price=price, qty=qty, side=side)  # noqa: C408


def _census() -> list[Timed]:
    first = _trade(2, 150, "A", "-1.5", "1", None) | {"ref": "ours-1"}
    second = _trade(4, 200, "A", "0.000000002", "1", "buy")
    return [
        *(result(0, epoch, rows=[{"count": n}]) for epoch, n in enumerate([0, 2, 2, 1, 0])),
        result(1, 0, size=0, expired=0, added=[], reset=True),
        result(1, 1, size=1, expired=0, added=[first]),
        result(1, 2, size=2, expired=0, added=[second]),
        result(1, 3, size=1, expired=1, added=[]),
        result(1, 4, size=0, expired=1, added=[]),
    ]


def _desk() -> list[Timed]:
    def rows(*groups: tuple[str, str, str]) -> list[Json]:
        return [{"symbol": symbol, "vwap": vwap, "high": high} for symbol, vwap, high in groups]

    tiny, zinc, copper = "0.000000002", ("ZINC", "3", "3"), ("COPPER", "9100", "9100")
    later = ("COPPER", "9101", "9101")
    early = _trade(1, 100, "COPPER", "9100", "2", "buy")
    return [
        result(0, 1, rows=rows(("A", "-1.5", "-1.5"), copper)),
        result(0, 2, rows=rows(("A", "-0.749999999", tiny), copper, zinc)),
        result(0, 3, rows=rows(("A", tiny, tiny), later, zinc)),
        result(0, 4, rows=rows(later)),
        result(1, 1, size=1, expired=0, added=[early], reset=True),
        result(1, 3, size=1, expired=1, added=[_trade(5, 399, "COPPER", "9101", "1", "sell")]),
        (250, {"event": "rejected", "relay": "liar", "reason": "a wrong root"}),
        (251, {"event": "switched", "from": "liar", "to": "honest", "reason": "it lied"}),
    ]


def _acks() -> list[Timed]:
    return [
        (210, {"row": 1, "seq": 2, "time_ns": "150000000", "epoch": 1}),
        (310, {"row": 2, "seq": 4, "time_ns": "200000000", "epoch": 2}),
    ]


def _events() -> list[Json]:
    def probe(ms: int, epoch: int | None, problem: str | None) -> Json:
        nodes = [{"role": "exchange", "epoch": epoch, "problem": problem}]
        at = ms * MILLISECOND
        members = [{"leading": True, "problem": problem}]
        times = {"started": at, "at": at + MILLISECOND}
        return {"kind": "probe", **times, "nodes": nodes, "members": members}

    return [
        {"kind": "begin", "at": 0},
        *(probe(ms, epoch, None) for ms, epoch in PROBES),
        probe(400, None, "no answer"),
        {"kind": "head", "node": "one", "head": HEAD.hex(), "at": 205 * MILLISECOND},
        {"kind": "head", "node": "two", "head": HEAD.hex(), "at": 205 * MILLISECOND},
        {"kind": "last epoch", "epoch": 3},
        {"kind": "end", "at": 20 * SECOND},
        {"kind": "verify", "name": CENSUS, "exit_code": 0},
        {"kind": "barred", "name": "desk", "relay": "cut off"},
        {"kind": "replaced", "member": "two", "at": 150 * MILLISECOND},
        {"kind": "backup", "started": 0, "at": 401 * MILLISECOND, "done": False},
        {"kind": "revoked", "name": "gone", "exit_code": 1},
        {
            "kind": "departure",
            "at": 0,
            "movers": ["desk"],
            "control": CENSUS,
            "refuge": "honest",
            "backoff_s": 0,
        },
        {
            "kind": "drained",
            "started": 0,
            "at": 10 * SECOND,
            "exit_code": 0,
            "latecomer": "latecomer",
        },
        {
            "kind": "owed",
            "trouble": "a cut",
            "names": ["desk"],
            "first": 3,
            "last": 5,
            "admitted_at": 300 * MILLISECOND,
        },
        {"kind": "publisher", "name": "ours", "at": 100 * MILLISECOND},
        {
            "kind": "published",
            "name": "ours",
            "exit_code": 0,
            "said": "",
            "library": False,
            "in_disaster": False,
        },
        {
            "kind": "receipt",
            "name": "deal",
            "query": asdict(RECEIPT_QUERY),
            "epoch": 3,
            "exit_codes": [0, 0, 1],
            "client": "watch",
            "checker": "watch",
        },
    ]


def _proven() -> list[Json]:
    lines = [fields | {"fresh": False} for _, fields in sorted(_census(), key=lambda line: line[0])]
    return [{key: fields[key] for key in fields.keys() - {"relay"}} for fields in lines]


def _receipt() -> dict[str, list[Json]]:
    """What `query` printed, and `verify` for the receipt and for an altered one."""
    text = "SELECT volume FROM trades WHERE symbol = 'COPPER' DURING 'then' TO 'now'"
    answer, proven = (
        result(0, 3, rows=[{"volume": "3"}], text=text, start_ns="100000000")[1] for _ in range(2)
    )
    return {"answer": [answer], "proven": [proven], "forged": []}


def _stored() -> Json:
    digests = {"0.page": {"one": "aa", "two": "aa"}, "1.trades": {"one": "bb", "two": "bb"}}
    damaged = [["one", "0.page"], ["one", "0.trades"]]
    return {"kind": "stored", "digests": digests, "damaged": damaged, "seconds": 3}


@dataclass
class Restart:
    """The desk's first run ends at 350 ms, and a second appends to its file."""

    place: Place = Place.SAME_FILE
    killed: bool = True
    torn: str = ""
    """What the first run leaves after its last whole line."""
    lost_bytes: int = 0
    at_ms: int = 350
    asked: tuple[int, ...] = (0, 1)
    """The order in which the second run has the queries."""


@dataclass
class Story:
    census: list[Timed] = field(default_factory=_census)
    desk: list[Timed] = field(default_factory=_desk)
    acks: list[Timed] = field(default_factory=_acks)
    events: list[Json] = field(default_factory=_events)
    market: bytes = MARKET
    stop_ms: int = 600
    proven: list[Json] = field(default_factory=_proven)
    stored: Json = field(default_factory=_stored)
    receipt: dict[str, list[Json]] = field(default_factory=_receipt)
    restart: Restart | None = None
    files: dict[str, str] = field(default_factory=lambda: {"ours.csv": OURS})
    clients: dict[str, str] = field(default_factory=lambda: dict.fromkeys(QUERIES, "watch"))

    def event(self, kind: str) -> Json:
        return next(event for event in self.events if event["kind"] == kind)

    def judge(self, folder: Path) -> Verdict:
        SETTINGS.save(folder)
        for name, text in self.files.items():
            (folder / name).write_text(text)
        (folder / f"{CENSUS}.proven").write_text("\n".join(map(json.dumps, self.proven)))
        for suffix, printed in self.receipt.items():
            (folder / f"deal.{suffix}").write_text("\n".join(map(json.dumps, printed)))
        growth: list[list[object]] = []
        events = [*self.events, self.stored]

        def write(name: str, label: str, lines: list[Timed]) -> int:
            with (folder / name).open("a") as file:
                start = file.tell()
                for ms, fields in sorted(lines, key=lambda line: line[0]):
                    file.write(json.dumps(fields) + "\n")
                    growth.append(
                        [label, file.tell(), (ms - 1) * MILLISECOND, (ms + 1) * MILLISECOND]
                    )
            return start

        def run(name: str, label: str, lines: list[Timed], at_ms: int, **how: object) -> None:
            stop: Json = {
                "kind": "stop",
                "name": name,
                "file": name,
                "label": label,
                "exited": None,
                "asked": [0, 1],
            }
            stop |= {"start": write(name, label, lines), "at": at_ms * MILLISECOND}
            events.append(stop | {"killed": False, "final": True, "lost_bytes": 0} | how)

        write("ours.acks", "ours.acks", self.acks)
        run(CENSUS, CENSUS, self.census, self.stop_ms)
        run("latecomer", "latecomer", [], self.stop_ms, final=False)
        places, desk = dict.fromkeys(QUERIES, Place.NONE), self.desk
        if restart := self.restart:
            places["desk"] = restart.place
            early = [line for line in desk if line[0] < 350]
            desk = [line for line in desk if line[0] >= 350]
            how: Json = {"killed": restart.killed, "final": False, "lost_bytes": restart.lost_bytes}
            run("desk", "first", early, restart.at_ms, **how)
            with (folder / "desk").open("a") as file:
                file.write(restart.torn)
                growth.append(["first", file.tell() + restart.lost_bytes, 349 * MILLISECOND, 0])
        run("desk", "desk", desk, self.stop_ms, asked=restart.asked if restart else (0, 1))
        for name, queries in QUERIES.items():
            asked = {"queries": [asdict(query) for query in queries], "first_epoch": None}
            how = {"place": places[name], "client": self.clients[name]}
            events.append({"kind": "subscriber", "name": name} | how | asked)
        (folder / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
        (folder / "growth.jsonl").write_text("\n".join(map(json.dumps, growth)))
        (folder / EXCERPT).write_bytes(b"".join(excerpt([self.market], SETTINGS)))
        return judge(History(folder))


def amended(story: Story) -> None:
    """With epoch 3, trade 2 is busted and trade 4 gets the price 7."""
    story.files["breaks.csv"] = "action,seq,price,qty\nbust,2,,\ncorrect,4,7,1\n"
    story.files["breaks.acks"] = '{"epoch": 3, "repeat": false}\n' * 2
    run = {"name": "breaks", "exit_code": 0, "spoilt": False, "acks": "breaks.acks"}
    story.events.append({"kind": "amended", "at": 410 * MILLISECOND} | run)
    story.events.remove(story.event("verify"))
    (first,), (second,) = (story.census[index][1]["added"] for index in (6, 7))
    story.census[8][1]["amended"] = [
        {"was": first, "now": None, "in_window": False},
        {"was": second, "now": second | {"price": "7"}, "in_window": False},
    ]
    for _, fields in story.census[3], story.desk[2]:
        fields["restated"] = [{"symbol": "A", "from_ns": "100000000", "to_ns": "300000000"}]
