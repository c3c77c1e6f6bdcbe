// The demo's page, as the command serves it.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { request } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { freeze, launchBrowser } from "./support/browser.js";
import { PROGRAM, run, start } from "./support/cluster.js";

const browser = await launchBrowser();
const demo = start(["demo", "--seconds", "600"]);
after(() => Promise.all([demo.stop(), browser.close()]));
// The demo's own faults end with a restart.
const [[, dir = ""], [url]] = await Promise.all([
  demo.line(/relays in (.*)/),
  demo.line(/http:\S+/),
  demo.line(/started again/),
]);

const page = await browser.newPage();
/** @type {string[]} */
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("request", (sent) => sent.url().startsWith(url) || problems.push(sent.url()));
await page.goto(url);

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const shows = (selector, text) => page.locator(selector).filter({ hasText: text }).first().waitFor();
/** @type {(name: string) => Promise<void>} */
const click = (name) => page.getByRole("button", { name }).click();
/** @type {(query: string) => Promise<void>} */
const ask = (query) => page.fill("#query", query).then(() => click("Run"));
const relayInUse = () => page.innerText("#relay");

/** @type {(relay: string) => Promise<void>} */
async function leaves(relay) {
  await shows("#log li", `Failover ${relay} →`);
  await shows("#relay", new RegExp(`^(?!${relay})relay-`));
  await shows("#freshness", "Fresh");
}

test("it catches the demo's liar, and shows a live chart and table", async () => {
  await shows("#log li", "Lie caught relay-0");
  await leaves("relay-0");
  await shows("#bytes", /\d/);
  await page.locator("td", { hasText: "GOLD" }).click();
  await page.selectOption("#column", "volume");
  await shows("#chart-title", "GOLD volume");
  const picture = () => page.$eval("canvas", (canvas) => canvas.toDataURL());
  const before = await picture();
  await page.waitForFunction((old) => document.querySelector("canvas")?.toDataURL() !== old, before);
});

test("its buttons make a relay lie, die and come back", async () => {
  const liar = await relayInUse();
  await page.selectOption("#mode", "alter");
  await click(`Lie: ${liar}`);
  await shows("#log li", `Lie caught ${liar}`);
  await leaves(liar);
  const victim = await relayInUse();
  await click(`Kill: ${victim}`);
  await leaves(victim);

  for (const relay of ["relay-0", liar, await relayInUse()]) await click(`Kill: ${relay}`);
  await shows("#freshness", "Stale");
  await click(`Restore: ${victim}`);
  await shows("#relay", victim);
  await shows("#freshness", "Fresh");
  await shows("#results-note", /^0 skipped or repeated/);
});

test("a frozen tab misses no result", async () => {
  const results = async () => Number((await page.innerText("#results")).replace(",", ""));
  const before = await results();
  await freeze(page, 3000);
  while ((await results()) < before + 40) await sleep(100);
  await shows("#freshness", "Fresh");
  await shows("#results-note", /^0 skipped or repeated/);
});

test("a bad query gets its error, and every example runs", async () => {
  await ask("SELECT <i>vwap</i> FROM trades WINDOW 1s");
  await shows("#query-error", "SELECT <i>vwap</i>");
  const columns = { "Copper above": "seq", "VWAP per": "vwap", "Large buys": "count", "Live prices": "high" };
  for (const [example, column] of Object.entries(columns)) {
    await click(example);
    await shows("th", column);
    await shows("#freshness", "Fresh");
  }
  assert.equal(await page.isVisible("#query-error"), false);
});

test("symbols and refs stay text, and values exact", async () => {
  const [symbol, ref, price] = [
    "<img src=x onerror=alert(1)>",
    "<script>alert(1)</script>",
    "9223372036.854775807",
  ];
  const csv = join(dir, "markup.csv");
  writeFileSync(csv, `symbol,price,qty,ref\n${symbol},${price},1,${ref}\n`);
  await run(PROGRAM, ["publish", "--to", join(dir, "publisher.toml"), csv]);
  await ask(`SELECT * FROM trades WHERE symbol = '${symbol}' WINDOW 1m`);
  await shows("#chart-title", symbol);
  assert.deepEqual((await page.locator("td").allTextContents()).slice(2), [symbol, "", "1", price, ref]);
  assert.equal(await page.locator("body img, body script").count(), 0);
});

test("only the page's own origin can give orders", async () => {
  /** @type {(method: string, path: string, headers: Record<string, string>) => Promise<number | undefined>} */
  const status = (method, path, headers) =>
    new Promise((resolve) =>
      request(url + path, { method, headers }, (reply) => resolve(reply.resume().statusCode)).end(),
    );
  const [origin, order] = [new URL(url).origin, "relays/0/honest"];
  assert.equal(await status("POST", order, { origin }), 204);
  assert.equal(await status("POST", order, {}), 403);
  assert.equal(await status("POST", order, { origin: "http://other.invalid" }), 403);
  assert.equal(await status("POST", order, { origin: "http://127.0.0.1:1" }), 403);
  assert.equal(await status("POST", order, { origin: "http://other.invalid", host: "other.invalid" }), 403);
  assert.equal(await status("GET", "feed.toml", { host: "other.invalid" }), 403);
  assert.equal(await status("GET", order, {}), 405);
  assert.equal(await status("POST", "relays/4/dead", { origin }), 400);
  assert.equal(await status("POST", "relays/0/polite", { origin }), 400);
});

test("it says when the demo has ended, and has had no error or outside request", async () => {
  await demo.stop();
  await shows("#problem", "The demo has ended");
  await shows("#freshness", "Stale");
  assert.deepEqual(problems, []);
});
