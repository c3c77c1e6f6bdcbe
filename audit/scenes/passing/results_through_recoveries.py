"""Subscribers run through two recoveries that lose nothing, and then through one that loses trades.

Only the last is reported, no relay is blamed, and every later result is what a newcomer gets.
A cursor that rests through the first two and a change of key is told nothing.
"""

from audit.scenes.rig import ANY_LOSS, PROGRAM, Rig, main, need, until

QUERIES = [
    "SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 5m",
    "SELECT count, high FROM trades WHERE price > 5 WINDOW 5m",
    "SELECT symbol, volume FROM trades GROUP BY symbol WINDOW 5m",
    "SELECT * FROM trades WINDOW 5m",
]


def values(subscriber, epoch):
    def found():
        results = {it["query"]: it for it in subscriber.results() if it["epoch"] == epoch}
        return len(results) == len(QUERIES) and {n: it.get("rows", it.get("size")) for n, it in results.items()}

    return need(until(found, 40), f"the results of epoch {epoch}")


def scene():
    with Rig(members=1, relays=2) as rig:
        rig.up().publish(["kept"])
        proofs, backup, printed = rig.dir / "proofs", rig.dir / "backup", rig.dir / "printed"
        ways = {"datagrams": ["--record", proofs], "websocket": ["--relay", f"ws://{rig.relays[0].address}"]}
        running = {name: rig.watch(*flags, *QUERIES, name=name) for name, flags in ways.items()}
        resting = [PROGRAM, "watch", "--feed", rig.feed, "--cursor", rig.dir / "cursor", "--count", 1, "--json"]

        def take_one():
            need(rig.spawn([*resting, QUERIES[0]], rig.dir / "resting.log", printed).wait(40) == 0, "a result")

        def catch_up():
            epoch = rig.now_epoch() + 20
            return epoch, {name: values(subscriber, epoch) for name, subscriber in running.items()}

        take_one()
        for _ in range(2):
            rig.must("backup", "--operator", rig.operator, "--to", backup)
            catch_up()
            rig.restore(backup)
            rig.recover()
        rig.must("keys", "rotate", "--operator", rig.operator)
        catch_up()
        take_one()
        if "rewritten" in printed.read_text() or any(it.of("rewritten") for it in running.values()):
            return "a recovery that lost nothing was reported"

        rig.must("backup", "--operator", rig.operator, "--to", backup)
        rig.publish(["lost", "also lost"])
        catch_up()
        rig.restore(backup, erased=rig.followers)
        rig.recover(ANY_LOSS)
        rig.publish(["new"])
        epoch, got = catch_up()
        right = values(rig.watch("--from", epoch, *QUERIES), epoch)
        for name, subscriber in running.items():
            told = sorted(event["query"] for event in subscriber.of("rewritten") if event["epoch"])
            if got[name] != right or told != list(range(len(QUERIES))) or subscriber.of("rejected"):
                return f"{name}: got {got[name]} for {right}; told {told}; {subscriber.of('rejected')}"
            subscriber.process.terminate()
            subscriber.process.wait()
        proven = rig.must("verify", "--feed", rig.feed, "--json", "--lowest-serial", 0, proofs).stdout
        if proven.count('"rewritten"') != len(QUERIES):
            return "the recording does not tell of each rewrite"


main(scene)
