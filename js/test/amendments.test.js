import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Stores, TradeWindow } from "../dist/index.js";
import { parse, PROGRAM, run, startCluster } from "./support/cluster.js";
import { takeResults } from "./support/events.js";

/** @import { Cursor, TradesResult } from "../dist/index.js" */

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

/** @type {(command: string, to: string, rows: string) => Promise<string>} */
function give(command, to, rows) {
  writeFileSync(join(cluster.dir, "rows.csv"), rows);
  return run(PROGRAM, [...command.split(" "), "--to", to, "rows.csv"], cluster.dir);
}

const add = "publishers add control --may-amend --operator operator.toml --out control.toml";
await run(PROGRAM, add.split(" "), cluster.dir);
const tape = "symbol,price,qty\nA,7,1\nA,3,1\nA,9,1\nA,6,1\nA,9,1\n";
await give("publish --stream day --acks acks", "publisher.toml", tape);
const times = readFileSync(join(cluster.dir, "acks"), "utf8").match(/\d{19}/g) ?? [];
/** @type {(seq: number) => string} */
const trade = (seq) => [seq, times[seq - 1], "A"].join();
const header = "action,seq,was_time_ns,symbol,was_price,was_qty,price,qty\n";
const rows = `correct,${trade(2)},3,1,8,1\nbust,${trade(3)},9,1,,\nbust,${trade(5)},9,1,,\n`;
const acks = await give("amend", "control.toml", header + rows);
/** @type {{ epoch: number }} */
const { epoch } = parse(acks.split("\n")[0] ?? "");

test("a window follows amendments just if it reads amended_trades, whether or not it resumes", async () => {
  for (const [table, prices] of Object.entries({ amended_trades: "786", trades: "7969" })) {
    for (const counts of [[3], [1, 1, 1]]) {
      const window = new TradeWindow();
      const told = [];
      /** @type {Cursor | undefined} */
      let cursor;
      for (const count of counts) {
        const query = `SELECT * FROM ${table} WHERE price > 5 WINDOW 1h`;
        const client = await Client.open(cluster.feed, [query], { from: epoch - 1, cursor });
        for (const result of /** @type {TradesResult[]} */ (await takeResults(client, count))) {
          window.apply(result);
          told.push(result.amended?.length);
        }
        client.close();
        cursor = client.cursor();
      }
      assert.equal([...window].map((trade) => trade.price).join(""), prices);
      assert.deepEqual(told, [undefined, 3, undefined]);
    }
  }
});

test("a pending result that tells of amendments resumes from the size that its window had", async () => {
  const query = "SELECT * FROM amended_trades WHERE price > 5 WINDOW 1h";
  for (const later of [0, 2]) {
    const client = await Client.open(cluster.feed, [query], { from: epoch - 1 });
    const [, pending] = /** @type {TradesResult[]} */ (await takeResults(client, 2 + later));
    client.close();
    assert.equal(pending?.amended?.length, 3);
    assert.equal(client.cursor(structuredClone(pending)).queries[0]?.size, 4);
  }
});

test(
  "a store's finished bar follows a bust, and the store then stops asking again",
  { timeout: 60_000 },
  async (t) => {
    const stores = new Stores(cluster.feed, { signal: t.signal });
    const text = "SELECT high FROM amended_trades WHERE symbol = 'B' SINCE EACH 1s EVERY 500ms LAST 600 BARS";
    const { get, subscribe } = stores.of(text);
    subscribe(() => {});
    const finished = () =>
      get()
        .bars.slice(0, -1)
        .flatMap(({ rows }) => rows[0]?.high ?? []);
    await give("publish --stream b --acks b", "publisher.toml", "symbol,price,qty\nB,1,1\nB,50,1\n");
    while (!finished().includes("50")) await sleep(10, undefined, { signal: t.signal });
    const time = readFileSync(join(cluster.dir, "b"), "utf8").match(/\d{19}/g)?.[1];
    await give("amend", "control.toml", `${header}bust,7,${time},B,50,1,,\n`);
    while (finished().includes("50")) await sleep(10, undefined, { signal: t.signal });
    const threeBarsLater = async () => {
      for (const later = get().bars.length + 3; get().bars.length < later;)
        await sleep(10, undefined, { signal: t.signal });
      return stores.client?.queries.map(({ id }) => id);
    };
    // The bar in which the bust took effect tells of it at every replay.
    const settled = await threeBarsLater();
    assert.deepEqual([await threeBarsLater(), finished()], [settled, ["1"]]);
  },
);
