import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Client, TradeWindow } from "../dist/index.js";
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
