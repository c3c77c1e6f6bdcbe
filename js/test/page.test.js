// The demo's page, as the command serves it.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { freeze, launchBrowser, topOfChart } from "./support/browser.js";
import { parse, PROGRAM, run, start } from "./support/cluster.js";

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
page.on(
  "request",
  (sent) => sent.url().startsWith(url) || sent.url().includes("/?tickproof=") || problems.push(sent.url()),
);

/** @type {() => Promise<{ name: string, conduct: string }[]>} */
const relays = async () => parse(await (await fetch(`${url}relays`)).text());

/**
 * The page also leaves a relay that is merely late. So the others are dead until it has caught the `lie`.
 * @type {(liar: string, lie: () => Promise<unknown>) => Promise<void>}
 */
async function catches(liar, lie) {
  const others = [...(await relays()).entries()].filter(([, { name }]) => name !== liar);
  /** @type {(number: number, order: string) => Promise<unknown>} */
  const give = (number, order) =>
    fetch(`${url}relays/${number}/${order}`, { method: "POST", headers: { origin: new URL(url).origin } });
  for (const [number] of others) await give(number, "dead");
  await lie();
  await shows("#log li", `Lie caught ${liar}`);
  await shows("#relays li", new RegExp(`^${liar}.*shunned for lying`));
  for (const [number, { conduct }] of others) await give(number, conduct);
}

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const shows = (selector, text) => page.locator(selector).filter({ hasText: text }).first().waitFor();
/** @type {(name: string) => Promise<void>} */
const click = (name) => page.getByRole("button", { name }).click();
/** @type {(query: string) => Promise<void>} */
const ask = (query) => page.fill("#query", query).then(() => click("Run"));
async function relayInUse() {
  const named = () => document.getElementById("relay")?.textContent.match(/^relay-.*/)?.[0];
  return String(await (await page.waitForFunction(named)).jsonValue());
}

/** @type {(relay: string) => Promise<void>} */
async function leaves(relay) {
  await shows("#log li", `Failover ${relay} →`);
  await shows("#relay", new RegExp(`^(?!${relay})relay-`));
  await shows("#freshness", "Fresh");
}

test("it catches the demo's liar, and shows a live chart and table", async () => {
  const liar = (await relays()).find(({ conduct }) => conduct === "drop")?.name ?? "nobody";
  await catches(liar, () => page.goto(url));
  await leaves(liar);
  await shows("#bytes", /\d/);
  await page.fill("#search", "gold");
  await page.getByRole("button", { name: "GOLD", exact: true }).click();
  await page.selectOption("#column", "volume");
  await shows("#chart-title", "GOLD volume");
  const picture = () => page.$eval("canvas", (canvas) => canvas.toDataURL());
  const before = await picture();
  await page.waitForFunction((old) => document.querySelector("canvas")?.toDataURL() !== old, before);
});

test("its buttons make a relay lie, die and come back", async () => {
  const liar = await relayInUse();
  await page.selectOption("#mode", "alter");
  await catches(liar, async () => {
    await shows("#relay", liar);
    await click(`Lie: ${liar}`);
  });
  await leaves(liar);
  const victim = await relayInUse();
  await page.focus("#skip");
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => document.activeElement?.id === "mode");
  await page.getByRole("button", { name: `Kill: ${victim}` }).press("Enter");
  await leaves(victim);
  assert.equal(await page.evaluate(() => document.activeElement?.ariaLabel), `Kill: ${victim}`);

  for (const { name } of await relays()) if (name !== victim) await click(`Kill: ${name}`);
  await shows("#freshness", "Stale");
  for (const note of ["#chart-age", "#table-age"]) await shows(note, /^Stale: \d+ s old$/);
  assert.deepEqual(
    [await page.innerText("#relay"), await page.locator("#relays .used").count()],
    ["None", 0],
  );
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
  assert.deepEqual([await page.innerText("#freshness"), await page.locator("td").count()], ["–", 0]);
  const columns = {
    "Copper above": "seq",
    "VWAP per": "vwap",
    "Large buys": "count",
    Today: "prev_close",
    "Forming candle": "open",
    "Top ten": "change",
    "Starting with": "turnover",
    "Live prices": "high",
  };
  for (const [example, column] of Object.entries(columns)) {
    await click(example);
    await shows("#table th", column);
    await shows("#freshness", "Fresh");
  }
  assert.equal(await page.isVisible("#query-error"), false);
});

test("the broker's screen has a watchlist, candles and movers, and takes a symbol as text", async () => {
  await page.getByRole("link", { name: "A broker's screen" }).click();
  await shows("#watchlist tr", /^COPPER[\d.]+–[+-]?\d+\.\d\d%/);
  await shows("#movers tr", "%");
  const moves = (await page.locator("#movers td:last-child").allInnerTexts()).map((it) =>
    Math.abs(parseFloat(it)),
  );
  assert.deepEqual([moves.length, moves], [8, [...moves].sort((a, b) => b - a)]);
  await page.locator("#watchlist").getByRole("button", { name: "GOLD", exact: true }).click();
  await shows("#candles-title", "GOLD");
  await shows("#forming", /^open [\d.]+ · high/);

  const sly = "<b>x</b>', 'CORN";
  await page.fill("#symbol", sly).then(() => click("Add"));
  await shows("#log li", `Never traded ${sly}:`);
  await shows("#watchlist tr", `${sly}–`);
  await shows("#symbol-error", "Never traded");
  await page.fill("#symbol", "x".repeat(65)).then(() => click("Add"));
  await shows("#symbol-error", "1 to 64 bytes");
  await click(`Remove ${sly}`);
  await page.waitForFunction(() => document.querySelectorAll("#watchlist tbody tr").length === 6);
  await page.getByRole("button", { name: "Remove COPPER" }).dblclick({ delay: 150 });
  await shows("#watchlist tbody tr:first-child", /^GOLD\d/);
  await page.getByRole("link", { name: "Any query" }).click();
  await shows("#freshness", "Fresh");
});

test("a bust leaves the watchlist and a finished candle", async () => {
  /** @type {(command: string, rows?: string) => Promise<string>} */
  const give = (command, rows = "") => {
    writeFileSync(join(dir, "rows.csv"), rows);
    return run(PROGRAM, command.split(" "), dir);
  };
  await give("publishers add control --may-amend --operator operator.toml --out control.toml");
  const tape = "symbol,price,qty\nTYPO,100,1\nTYPO,10000,1\n";
  await give("publish --to publisher.toml --stream typo --acks typo.acks rows.csv", tape);
  const [, seq, time] =
    /"seq": ?(\d+).*?(\d{19}).*\n$/.exec(readFileSync(join(dir, "typo.acks"), "utf8")) ?? [];
  await page.getByRole("link", { name: "A broker's screen" }).click();
  await page.fill("#symbol", "TYPO").then(() => click("Add"));
  await shows("#watchlist tr", /^TYPO10000–\+9900/);
  await page.locator("#watchlist").getByRole("button", { name: "TYPO", exact: true }).click();
  while ((await topOfChart(page)) < 10_000);
  await shows("#forming", "open –");
  const bust = `action,seq,was_time_ns,symbol,was_price,was_qty\nbust,${seq},${time},TYPO,10000,1\n`;
  await give("amend --to control.toml rows.csv", bust);
  await shows("#watchlist tr", /^TYPO100–0\.00%1×/);
  while (Math.round(await topOfChart(page)) !== 100);
  await page.getByRole("link", { name: "Any query" }).click();
  await shows("#freshness", "Fresh");
});

test("a table that takes long to sort is judged by its own age", async () => {
  await ask("SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 1s");
  await shows("#freshness", "Fresh");
  // As for a million trades. The page then rests for ten times as long.
  const restore = await page.evaluateHandle(() => {
    /** @type {{ sort: (...args: never[]) => unknown }} */
    const arrays = Array.prototype;
    const { sort } = arrays;
    arrays.sort = function (...args) {
      for (const untilMs = performance.now() + 500; performance.now() < untilMs;);
      return sort.apply(this, args);
    };
    return () => (arrays.sort = sort);
  });
  await page.locator("th button", { hasText: "price" }).click();
  await page.waitForFunction(() => {
    const text = (/** @type {string} */ id) => document.getElementById(id)?.textContent;
    return /^Stale: [3-9] s old$/.test(text("table-age") ?? "") && text("freshness") === "Over 2 s old";
  });
  await restore.evaluate((undo) => void undo());
});

test("sorting a large window never freezes the page", async () => {
  await ask("SELECT * FROM trades WINDOW 20s EVERY 1s");
  await shows("#table-note", /of \d{2,3},\d{3} trades/);
  await shows("#freshness", "Fresh");
  const size = Number(/of ([\d,]+)/.exec(await page.innerText("#table-note"))?.[1]?.replace(",", ""));
  // As on a slow machine, where sorting all of it takes 5 s.
  const longestFreezeMs = await page.evaluateHandle((size) => {
    /** @type {{ length: number, sort: (...args: never[]) => unknown }} */
    const arrays = Array.prototype;
    const { sort } = arrays;
    arrays.sort = function (...args) {
      for (const untilMs = performance.now() + (5000 * this.length) / size; performance.now() < untilMs;);
      return sort.apply(this, args);
    };
    let [lastMs, longestMs] = [performance.now(), 0];
    const timer = setInterval(() => {
      [longestMs, lastMs] = [Math.max(longestMs, performance.now() - lastMs), performance.now()];
    }, 10);
    return () => {
      arrays.sort = sort;
      clearInterval(timer);
      return Math.max(longestMs, performance.now() - lastMs);
    };
  }, size);
  await page.locator("th button", { hasText: "price" }).click();
  await page.waitForFunction(() => {
    const prices = Array.from(document.querySelectorAll("td:nth-child(2)"), (cell) =>
      Number(cell.textContent),
    );
    return prices.length === 100 && prices.every((price, at) => price >= (prices[at - 1] ?? price));
  });
  assert.ok((await longestFreezeMs.evaluate((end) => end())) < 2000);
});

test("a page that is behind its verifier gives the age of what it shows, and names its relay", async () => {
  await ask("SELECT count FROM trades WINDOW 1s");
  await shows("#freshness", "Fresh");
  // The client gives one event a task, and reads all that has come in each.
  const restore = await page.evaluateHandle(() => {
    /** @type {{ postMessage: (message: null) => void }} */
    const ports = MessagePort.prototype;
    const { postMessage } = ports;
    ports.postMessage = function (message) {
      setTimeout(() => postMessage.call(this, message), 400);
    };
    return () => (ports.postMessage = postMessage);
  });
  const relay = await shows("#table-age", /^Stale: [3-9] s old$/)
    .then(() => page.innerText("#relay"))
    .finally(() => restore.evaluate((undo) => void undo()));
  assert.match(relay, /^relay-/);
});

test("an answered interval is final, and a symbol that never traded is named", async () => {
  const [start, end] = [4000, 3000].map((ago) => new Date(Date.now() - ago).toISOString().slice(0, 19));
  await ask(`SELECT count FROM trades DURING '${start}Z' TO '${end}Z'`);
  await shows("#freshness", "Final");
  assert.deepEqual(
    [await page.innerText("#relay-note"), await page.isVisible("#table-age")],
    ["none is needed", false],
  );
  await ask("SELECT count FROM trades WHERE symbol = 'copper' WINDOW 1s");
  await shows("#log li", "Never traded copper");
});

test("an interval shows every part, and is final only with its last", async () => {
  const nowMs = Math.floor(Date.now() / 1000) * 1000;
  /** @type {(endS: number) => string} */
  const during = (endS) =>
    `FROM trades WHERE symbol = 'COPPER' DURING '${[-6, endS].map((s) => new Date(nowMs + 1000 * s).toISOString()).join("' TO '")}'`;
  await ask(`SELECT count ${during(-1)}`);
  await shows("#freshness", "Final");
  const total = Number(await page.innerText("td"));
  await ask(`SELECT count ${during(-1)} EVERY 1s`);
  await shows("#freshness", "Final");
  const parts = (await page.locator("td:last-child").allTextContents()).map(Number);
  assert.deepEqual([parts.length, parts.reduce((sum, part) => sum + part)], [5, total]);
  await ask(`SELECT * ${during(-1)} EVERY 1s`);
  await shows("#freshness", "Final");
  assert.ok((await page.innerText("#table-note")).includes(`${total.toLocaleString("en")} trade`));
  await ask(`SELECT count ${during(600)} EVERY 1s`);
  await shows("#freshness", "Unfinished");
  const amended = during(-3).replace("trades", "amended_trades");
  await ask(`SELECT count ${amended} EVERY 1s AS OF '${new Date(nowMs).toISOString()}'`);
  await shows("#freshness", "Final");
});

test("an unchanged result is fresh only while its newest proof is", async () => {
  await ask("SELECT count FROM trades WINDOW 1m EVERY 1h ON CHANGE");
  await shows("#freshness", /Over 2 s old|Stale/);
});

test("a renamed symbol is still one column of names", async () => {
  await ask("SELECT symbol AS name, vwap FROM trades GROUP BY symbol WINDOW 2s");
  await shows("#chart-title", "COPPER vwap");
  assert.deepEqual(await page.locator("#table th").allTextContents(), ["symbol", "vwap"]);
  await ask("SELECT symbol AS name, count FROM trades GROUP BY symbol ORDER BY name WINDOW 2s");
  await shows("#chart-title", "COPPER count");
});

test("a number that is named as a trade's text is sorted as a number", async () => {
  await ask("SELECT symbol, count AS ref FROM trades GROUP BY symbol WINDOW 2s");
  await shows("#table th", "ref");
  await click("ref").then(() => click("ref"));
  await page.waitForFunction(() => {
    const cells = [...document.querySelectorAll("#table td:last-child")].map((it) => Number(it.textContent));
    return cells.length > 50 && cells.every((count, at) => count >= (cells[at + 1] ?? 0));
  });
});

test("symbols and refs stay text, and values exact", async () => {
  const [symbol, ref, price] = [
    "<img src=x onerror=alert(1)>",
    "<script>alert(1)</script>",
    "9223372036.854775807",
  ];
  const csv = join(dir, "markup.csv");
  writeFileSync(csv, `symbol,price,qty,ref\n${symbol},${price},1,${ref}\n`);
  await run(PROGRAM, ["publish", "--to", join(dir, "publisher.toml"), "--stream", "day", csv]);
  await ask(`SELECT * FROM trades WHERE symbol = '${symbol}' WINDOW 1m`);
  await shows("#chart-title", symbol);
  const cells = await page.locator("td").allTextContents();
  assert.deepEqual([...cells.slice(0, 4), ...cells.slice(6)], [symbol, price, "1", "", ref]);
  assert.equal(await page.locator("body img, body script").count(), 0);
});

test("the keyboard reaches every row, sorts and picks one, and groups have their symbols", async () => {
  await ask("SELECT count FROM trades GROUP BY symbol WINDOW 10m EVERY 1h");
  await shows("#table-note", /^1–100 of /);
  const size = Number(/of ([\d,]+)/.exec(await page.innerText("#table-note"))?.[1]?.replace(",", ""));
  const seen = new Set();
  for (let first = 1; first <= size; first += 100) {
    await shows("#table-note", new RegExp(`^${first.toLocaleString("en")}–`));
    (await page.locator("td:first-child").allTextContents()).forEach((symbol) => seen.add(symbol));
    await page.press("#next", "Enter");
  }
  assert.ok(size >= 1000 && seen.size === size, `${seen.size} of ${size}`);
  for (let presses = 0; presses < 2; presses++)
    await page.locator("th button", { hasText: "count" }).press("Enter");
  await shows("tbody tr:first-child", /^CRUDE/);
  await page.press("tbody tr:nth-child(2) button", "Enter");
  await shows("#chart-title", "GOLD count");
});

test("the query lives in the address, through a reload and Back", async () => {
  const [first, second] = ["high", "low"].map(
    (column) => `SELECT ${column} FROM trades WHERE symbol = 'A&B #1' WINDOW 1s`,
  );
  for (const query of [first, second, "SELECT nothing"]) await ask(String(query));
  await page.reload();
  await shows("th", "low");
  assert.equal(await page.inputValue("#query"), second);
  await page.goBack();
  await shows("th", "high");
  assert.equal(await page.inputValue("#query"), first);
});

test("on a narrow screen errors wrap and prices are in view", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await click("Copper above");
  await shows("td", "COPPER");
  const price = await page.locator("tbody td").nth(1).boundingBox();
  assert.ok(
    price && price.x + price.width <= 390 && Number(await page.locator("tbody td").nth(1).innerText()) > 9100,
  );
  await ask("SELECT vwap FROM trades WHERE symbol = 'COPPER' AND price > 9,100 AND qty > 5 WINDOW 60s");
  await shows("#query-error mark", /^9,100$/);
  for (const part of ["#query-error", "html"]) {
    assert.ok(await page.$eval(part, (element) => element.scrollWidth <= element.clientWidth), part);
  }
});

test("one failed poll does not end the demo", async () => {
  await page.route("**/relays", (route) => route.abort(), { times: 1 });
  await page.waitForEvent("requestfailed");
  await page.waitForResponse("**/relays");
  assert.equal(await page.isVisible("#problem"), false);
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
  await click("Live prices");
  await shows("#freshness", "Fresh");
  await demo.stop();
  await shows("#problem", "The demo has ended");
  await shows("#freshness", "Stale");
  const next = start(["demo", "--seconds", "600", "--port", new URL(url).port]);
  await shows("#problem", "Reload this page").finally(() => next.stop());
  assert.deepEqual(problems, []);
});
