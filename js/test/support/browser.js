import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { delimiter, extname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

const QUIET = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];

/** Headless Chromium: $CHROMIUM, or else the one on the PATH. */
export function launchBrowser() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("install chromium, or set CHROMIUM to its path");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--no-first-run", ...QUIET] });
}

/**
 * Stops this browser's renderers with SIGSTOP, as a phone does to a tab that is out of sight. Its network process goes
 * on receiving. Chromium ignores a request for its own lifecycle freeze while Playwright keeps the page visible.
 * @type {(page: import("playwright-core").Page, ms: number) => Promise<void>}
 */
export async function freeze(page, ms) {
  const session = await page.context().browser()?.newBrowserCDPSession();
  assert.ok(session);
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const renderers = processInfo.filter(({ type }) => type === "renderer");
  renderers.forEach(({ id }) => process.kill(id, "SIGSTOP"));
  const answered = page.evaluate(() => "it ran");
  const outcome = await Promise.race([answered, sleep(ms, "it stood still")]).finally(() =>
    renderers.forEach(({ id }) => process.kill(id, "SIGCONT")),
  );
  assert.equal(outcome, "it stood still");
  await answered;
}

/**
 * Serves the demo's page for a network of one relay, and gives a way to open it with any parameters.
 * @param {import("node:test").TestContext} t
 * @param {Awaited<ReturnType<typeof import("./cluster.js").startCluster>>} cluster
 */
export async function servePage(t, cluster) {
  const built = new URL("../../../crates/cli/src/commands/demo/page/built/", import.meta.url);
  const relays = JSON.stringify([{ name: "relay-0", address: cluster.addresses(0)[0], conduct: "honest" }]);
  /** @type {Record<string, string | Buffer>} */
  const files = { "/feed.toml": cluster.feed, "/relays": relays };
  for (const name of ["index.html", "page.js", "page.css"])
    files[`/${name}`] = readFileSync(new URL(name, built));
  const server = createServer(({ url = "" }, reply) => {
    const type = { ".js": "text/javascript", ".css": "text/css" }[extname(url)] ?? "text/html";
    reply.setHeader("content-type", type).end(files[url.replace(/\?.*/, "")]);
  }).listen(0, "127.0.0.1");
  const [browser] = await Promise.all([launchBrowser(), once(server, "listening")]);
  t.after(() => browser.close().then(() => server.close()));
  const { port } = /** @type {{ port: number }} */ (server.address());
  return async (/** @type {Record<string, string>} */ parameters) => {
    const page = await browser.newPage();
    await page.goto(`http://127.0.0.1:${port}/index.html?${String(new URLSearchParams(parameters))}`);
    return page;
  };
}

/** @type {(page: import("playwright-core").Page) => Promise<number>} The highest label of the broker's chart, as it is next drawn. */
export const topOfChart = (page) =>
  page.evaluate(async () => {
    const pen = /** @type {HTMLCanvasElement} */ (document.getElementById("candles")).getContext("2d");
    const labels = [0];
    if (pen) pen.fillText = (text) => labels.push(Number(text.replaceAll(",", "")) || 0);
    await new Promise((done) => setTimeout(done, 300));
    return Math.max(...labels);
  });
