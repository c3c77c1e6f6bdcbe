import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, verify } from "../dist/index.js";
import { startCluster } from "./support/cluster.js";
import { assertExact, takeResults } from "./support/events.js";

const cluster = await startCluster(["--relays", "1"], ["--rate", "5000", "--symbols", "200"]);
after(cluster.stop);

const ALERT = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 20000 WINDOW 1m";
const CANDLE = "SELECT open, high, low, close FROM trades WHERE symbol = 'COPPER' SINCE EACH 2s EVERY 500ms";

test("alerts share one signature and no path, and a recording proves them and a candle", async () => {
  // An alert has movers once its symbol has traded.
  await cluster.watch(1, "SELECT count FROM trades WHERE symbol = 'COPPER' WINDOW 2s EVERY 2s ALIGNED");
  const queries = [CANDLE, ALERT, ALERT.replace("20000", "30000")];
  const client = await Client.open(cluster.feed, queries, { record: true });
  const results = await takeResults(client, 120);
  client.close();
  for (const [number, query] of queries.entries()) {
    const own = results.filter((result) => result.query === number);
    await assertExact(cluster, query, own);
  }
  // A result that shares its update has no bytes, and the last epoch's may not all have been taken.
  /** @type {Map<number, number>} */
  const packets = new Map();
  for (const { epoch, bytes } of results) packets.set(epoch, (packets.get(epoch) ?? 0) + bytes);
  const sizes = [...packets.values()].slice(0, -1);
  assert.ok(
    sizes.some((bytes) => bytes > 0 && bytes < 110),
    sizes.join(),
  );
  /** @type {(result: { query: number, epoch: number }) => unknown} */
  const said = (result) => [result.query, result.epoch, "rows" in result && result.rows];
  assert.deepEqual((await verify(cluster.feed, client.takeRecording())).map(said), results.map(said));
});
