"""A watchlist's prices follow busts that its relays have forgotten, through a failover and a resume."""

import time

from audit.scenes.rig import PROGRAM, Rig, main, need, until

QUERY = "SELECT last, prev_close FROM amended_trades WHERE symbol = 'TIN' WINDOW 1s EVERY 500ms"
PRICES = ["100", "101", "102", "10000"]


def scene():
    with Rig(members=1, relays=2, archive=True, settings="epoch_ms = 20") as rig:
        for relay in rig.relays:
            relay.argv += ["--keep-trades", "4s", "--keep-summaries", "4s"]
        control, rows = rig.dir / "control.toml", rig.dir / "rows.csv"
        rig.up().must("publishers", "add", "control", "--may-amend", "--operator", rig.operator, "--out", control)
        rows.write_text("symbol,price,qty\n" + "".join(f"TIN,{price},1\n" for price in PRICES))
        rig.must("publish", "--to", rig.publisher, "--stream", "day", "--acks", rig.dir / "acks", rows)
        trades = need(until(rig.trades, 10), "the trades")

        def bust():
            trade = trades.pop()
            header = "action,seq,was_time_ns,symbol,was_price,was_qty"
            rows.write_text(f"{header}\nbust,{trade['seq']},{trade['time_ns']},TIN,{trade['price']},1\n")
            rig.must("amend", "--to", control, rows)

        def follows(watch):
            price = trades[-1]["price"] if trades else None
            now, row = rig.now_epoch(), {"last": price, "prev_close": price}
            result = until(lambda: next((it for it in watch.results() if it["epoch"] > now and it["fresh"]), None), 30)
            return result and result["rows"] == [row]

        bust()
        rig.spawn([PROGRAM, "generate", "--to", rig.publisher, "--symbols", 2, "--rate", 100], rig.dir / "market.log")
        time.sleep(15)
        first = rig.watch(QUERY)
        if not follows(first):
            return f"a joiner has {first.results()[-1:]}"
        need(first.results()[0]["relay"] == rig.witnesses[0].address, "relays that lack the page")
        listed = {relay.address: relay for relay in rig.relays}
        home = need(until(lambda: listed.get(first.results()[-1]["relay"]), 120), "a return to a listed relay")
        bust()
        home.kill()
        if not follows(first):
            return f"after a failover it has {first.results()[-1:]}"
        first.process.terminate(), first.thread.join()
        bust(), bust()
        second = rig.watch("--after", f"0={first.results()[-1]['epoch']}", QUERY, name="second")
        if not follows(second):
            return f"after a resume it has {second.results()[-1:]}"
        epochs = [result["epoch"] for result in first.results() + second.results()]
        if epochs != list(range(epochs[0], epochs[-1] + 1, 25)):
            return "a result was skipped or repeated"


main(scene)
