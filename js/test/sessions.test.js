// The demo's page through the end of a trading session.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { servePage } from "./support/browser.js";
import { PROGRAM, run, startCluster } from "./support/cluster.js";

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

async function publish(/** @type {number} */ price) {
  const csv = join(cluster.dir, "trades.csv");
  writeFileSync(csv, `symbol,price,qty\nTIN,${price},1\n`);
  await run(PROGRAM, ["publish", "--to", cluster.publisher, "--stream", String(price), csv]);
}

test("a new session starts with no volume, and the last price as its previous close", async (t) => {
  const open = await servePage(t, cluster);
  const page = await open({
    q: "SELECT symbol, last, prev_close, volume FROM trades GROUP BY symbol SINCE EACH 2s",
  });
  /** @type {(price: number) => Promise<string[]>} The rows that it shows until the session of that price is over. */
  async function rowsUntil(price) {
    const rows = new Set();
    for (const over = `TIN ${price} ${price} 0`; !rows.has(over);) {
      t.signal.throwIfAborted();
      rows.add((await page.locator("#table tbody td").allTextContents()).join(" "));
    }
    return [...rows].map(String);
  }
  await publish(1);
  await rowsUntil(1);
  // A trade in a session's last moment may never be drawn in that session.
  for (let price = 2, isSeen = false; !isSeen; price++) {
    const [rows] = await Promise.all([rowsUntil(price), publish(price)]);
    const [before, during, later] = [
      `${price - 1} ${price - 1} 0`,
      `${price} ${price - 1} 1`,
      `${price} ${price} 0`,
    ].map((it) => `TIN ${it}`);
    isSeen = rows.includes(during ?? "");
    assert.deepEqual(
      rows.filter((row) => row !== before && row !== during),
      [later],
    );
  }
});
