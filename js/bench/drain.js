// Takes results and does nothing with them, for python/benchmarks/clients.py to time:
// `drain.js FEED FIRST_EPOCH RESULTS QUERY...`. It prints how many rows and trades they had.

import { readFileSync } from "node:fs";

import { Client } from "../dist/index.js";

const [feed = "", first, count, ...queries] = process.argv.slice(2);
const client = await Client.open(readFileSync(feed, "utf8"), queries, { from: Number(first) });
const taken = queries.map(() => 0);
let rows = 0;
for await (const event of client) {
  if (event.event !== "result") continue;
  rows += ("rows" in event ? event.rows : event.added).length;
  taken[event.query] = (taken[event.query] ?? 0) + 1;
  if (taken[event.query] === Number(count)) client.unsubscribe(event.query);
}
client.close();
console.log(rows);
