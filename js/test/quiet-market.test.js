// The demo's page in a market that has only the trades that each test publishes.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { servePage, topOfChart } from "./support/browser.js";
import { PROGRAM, run, startCluster } from "./support/cluster.js";

/** @import { Page } from "playwright-core" */

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

/** Each row is a symbol, a price, a quantity and a kind. */
async function publish(/** @type {string[]} */ ...rows) {
  const csv = join(cluster.dir, "trades.csv");
  writeFileSync(csv, `symbol,price,qty,kind\n${rows.join("\n")}\n`);
  const stream = ["--stream", crypto.randomUUID(), "--columns", "kind=kind"];
  await run(PROGRAM, ["publish", "--to", cluster.publisher, ...stream, csv]);
}

/** @type {(page: Page, selector: string, hasText: string | RegExp) => Promise<void>} */
const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
/** @type {(page: Page, table: string) => Promise<string[]>} */
const lines = async (page, table) =>
  (await page.locator(`#${table} tbody tr`).allInnerTexts()).map((line) =>
    line.trim().split(/\s+/).join(" "),
  );
/** @type {(page: Page, symbol: string) => Promise<void>} */
const watch = (page, symbol) => page.fill("#symbol", symbol).then(() => page.press("#symbol", "Enter"));

/** @type {<T>(act: () => Promise<T>) => Promise<T>} */
function inOutage(act) {
  cluster.signal(0, "SIGSTOP");
  return act().finally(() => cluster.signal(0, "SIGCONT"));
}

test("the broker's watchlist gives the change since the previous close", async (t) => {
  const page = await (await servePage(t, cluster))({ view: "broker", session: "EACH 3s" });
  /** @type {(price: number) => Promise<Set<string | undefined>>} Gold's lines until the session of that price is over. */
  async function linesUntil(price) {
    /** @type {Set<string | undefined>} */
    const seen = new Set();
    while (!seen.has(`GOLD ${price} ${price} 0.00% 0 ×`)) {
      t.signal.throwIfAborted();
      seen.add((await lines(page, "watchlist"))[1]);
    }
    return seen;
  }
  await Promise.all([linesUntil(100), publish("GOLD,100,1,")]);
  // A trade in a session's last moment may never be drawn in that session.
  for (let price = 200, isSeen = false; !isSeen; price *= 2) {
    const [seen] = await Promise.all([linesUntil(price), publish(`GOLD,${price},3,`)]);
    isSeen = seen.delete(`GOLD ${price} ${price / 2} +100.00% 3 ×`);
    assert.equal(seen.size, 2, [...seen].join());
  }
});

test("the broker's tape lists odd lots and blocks, which move no price", async (t) => {
  await publish("COPPER,100,1,", "COPPER,900,0.5,odd", "COPPER,800,50,block", "COPPER,700,1,other");
  const page = await (await servePage(t, cluster))({ view: "broker", session: "EACH 1d" });
  await shows(page, "#tape", "block");
  const trades = (await lines(page, "tape")).map((line) => line.slice("00:00:00 ".length));
  assert.deepEqual(trades, ["800 50 block", "900 0.5 odd", "100 1"]);
  await shows(page, "#watchlist tr", /^COPPER100/);
  while (Math.round(await topOfChart(page)) !== 100) t.signal.throwIfAborted();
});

test("the broker's screen keeps its prices through an edit in an outage, and its symbols through a reload", async (t) => {
  await publish("ZINC,7,1,", "LEAD,8,1,");
  const page = await (await servePage(t, cluster))({ view: "broker" });
  await shows(page, "#watchlist tr", /^ZINC7/);
  await inOutage(async () => {
    await shows(page, "#outage:visible", "It tries one every second or two");
    await watch(page, "LEAD");
    await shows(page, "#watchlist tr", /^LEAD–/);
    assert.match((await lines(page, "watchlist")).join(), /ZINC 7 /);
    assert.match(await page.innerText("#watchlist-age"), /^Stale: as of/);
  });
  await shows(page, "#watchlist tr", /^LEAD8/);
  await watch(page, "W".repeat(64));
  await page.setViewportSize({ width: 390, height: 800 });
  await page.reload();
  await shows(page, "#watchlist tr", /^LEAD8/);
  await shows(page, "#symbol-error", "Never traded");
  for (const part of ["[aria-label=Watchlist]", "html"])
    assert.ok(await page.$eval(part, (element) => element.scrollWidth <= element.clientWidth), part);
});

test("an interval in another zone is charted although its last part is empty, and ends as final", async (t) => {
  const startMs = Math.floor(Date.now() / 1000) * 1000;
  await publish("TIN,5,1,");
  const endMs = Math.ceil(Date.now() / 1000) * 1000 + 1000;
  const [start, end] = [startMs, endMs].map((ms) =>
    new Date(ms + 3_600_000).toISOString().replace("Z", "+01"),
  );
  const q = `SELECT symbol, vwap FROM trades WHERE symbol = 'TIN' GROUP BY symbol DURING '${start}' TO '${end}' EVERY 1s`;
  const page = await (await servePage(t, cluster))({ q });
  await shows(page, "#freshness", "Final");
  await page.reload();
  await shows(page, "#freshness", "Final");
  await shows(page, "#chart-title", "TIN vwap");
});

test("an interval that is waiting for its next part is not stale", async (t) => {
  const nowMs = Math.floor(Date.now() / 1000) * 1000;
  const [start, end] = [-305_000, 295_000].map((ms) => new Date(nowMs + ms).toISOString());
  const page = await (
    await servePage(t, cluster)
  )({
    q: `SELECT count FROM trades DURING '${start}' TO '${end}' EVERY 5m`,
  });
  await shows(page, "#freshness", "Unfinished");
  await shows(page, "#relay", "relay-0");
});

test("with ON CHANGE, a stale result is as old as its last proof", async (t) => {
  const q = "SELECT count FROM trades WHERE symbol = 'NONE' WINDOW 1s ON CHANGE";
  const page = await (await servePage(t, cluster))({ q });
  await shows(page, "#freshness-note", "proven unchanged");
  await page.waitForTimeout(4000);
  const [staleMs, said] = await inOutage(async () => {
    const beganMs = Date.now();
    await shows(page, "#table-age:visible", "Stale");
    const said = await page.innerText("#table-age");
    return [Date.now() - beganMs, said];
  });
  assert.ok(Number(/\d+/.exec(said)) < staleMs / 1000 + 3, `${said} after ${staleMs} ms`);
});
