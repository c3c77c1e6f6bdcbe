// Times a watchlist in Chromium on a line of 1.6 Mbit/s and 150 ms: `slow-line.js [--offline SECONDS] PACKAGE...`.
// Each PACKAGE is the folder of a built release. They take turns, five times, at opening the page with an empty cache
// and again with a full one. With --offline, three pages of each kind go offline together, each on a line of its own.

import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, symlinkSync } from "node:fs";
import { createServer } from "node:http";
import { basename, extname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { gzipSync } from "node:zlib";

import { buildSync } from "esbuild";

import { launchBrowser } from "../test/support/browser.js";
import { startCluster } from "../test/support/cluster.js";
import { Line } from "./line.js";

const { values, positionals } = parseArgs({
  options: { offline: { type: "string" } },
  allowPositionals: true,
});
const cluster = await startCluster(["--relays", "1"], ["--rate", "600", "--symbols", "20"]);
const browser = await launchBrowser();

const { symbols } = await import("../dist/index.js");
await sleep(5000);
const listed = (await symbols(cluster.feed)).map((symbol) => `'${symbol}'`).join(", ");
const WATCHLIST = `SELECT symbol, last, (last - open) / open * 100 AS change, volume FROM trades
  WHERE symbol IN (${listed}) GROUP BY symbol SINCE '09:30 America/New_York' EVERY 1s`;
/** Release 0.5.0 needs the feed's text before it loads the verifier. @param {string} folder */
const app = (folder) => `import { Client } from "tickproof";
  const { query, relay } = Object.fromEntries(new URLSearchParams(location.search));
  const feed = ${existsSync(join(folder, "dist/packed")) ? "" : "await"} fetch("feed.toml").then((it) => it.text());
  for await (const event of await Client.open(feed, [query], { relays: [relay], from: "newest" }))
    if (event.event === "result") console.log(event.fresh ? "fresh" : "old", Date.now());`;
const TYPES = { ".js": "text/javascript", ".wasm": "application/wasm" };

/** Serves the page as a web host does: gzipped, with scripts that may be cached. @param {string} folder */
async function host(folder) {
  const project = join(cluster.dir, `project-${positionals.indexOf(folder)}`);
  mkdirSync(join(project, "node_modules"), { recursive: true });
  symlinkSync(resolve(folder), join(project, "node_modules/tickproof"));
  const { outputFiles } = buildSync({
    ...{ stdin: { contents: app(folder), resolveDir: project }, outdir: project, write: false },
    ...{ bundle: true, splitting: true, minify: true, format: "esm" },
  });
  const wasm = join(folder, "dist/tickproof.wasm");
  const files = new Map(
    Object.entries({
      "": '<!doctype html><link rel="icon" href="data:,"><script type="module" src="stdin.js"></script>',
      "feed.toml": cluster.feed,
      "tickproof.wasm": existsSync(wasm) ? readFileSync(wasm) : "",
      ...Object.fromEntries(outputFiles.map(({ path, text }) => [basename(path), text])),
    }).map(([name, content]) => [name, gzipSync(content)]),
  );
  const server = createServer(({ url = "" }, reply) => {
    const name = url.slice(1).replace(/\?.*/s, "");
    const type = TYPES[/** @type {keyof TYPES} */ (extname(name))];
    reply.setHeader("content-type", type ?? "text/html").setHeader("content-encoding", "gzip");
    reply.setHeader("cache-control", type ? "max-age=86400, immutable" : "no-cache").end(files.get(name));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

/** A browser profile with a line of its own. @type {(port: number, query: string) => Promise<Phone>} */
async function newPhone(port, query) {
  const [line, context] = [new Line(1.6e6, 150), await browser.newContext()];
  const relay = await line.to(Number(cluster.addresses(0).join().split(":")[1]));
  const url = `http://${await line.to(port)}/?${String(new URLSearchParams({ query, relay }))}`;
  const page = await context.newPage();
  /** @type {Phone["time"]} */
  const time = async (act) => {
    const predicate = (/** @type {{ text(): string }} */ message) => message.text().startsWith("fresh");
    const [printed, failed] = [
      page.waitForEvent("console", { predicate, timeout: 120_000 }),
      page.waitForEvent("pageerror", { timeout: 0 }).then((error) => Promise.reject(error)),
    ];
    const [beganMs, bytes] = [Date.now(), line.down.bytes];
    const [message] = await Promise.all([Promise.race([printed, failed]), act()]);
    const seconds = (Number(message.text().split(" ")[1]) - beganMs) / 1000;
    return `${seconds.toFixed(2)} s, ${((line.down.bytes - bytes) / 1000).toFixed(1)} kB`;
  };
  return { line, page, time, open: () => time(() => page.goto(url)) };
}

/**
 * @typedef {object} Phone
 * @property {Line} line
 * @property {import("playwright-core").Page} page
 * @property {(act: () => Promise<unknown>) => Promise<string>} time From `act` to a fresh result, and the bytes received.
 * @property {() => Promise<string>} open
 */

const hosts = await Promise.all(positionals.map(async (name) => ({ name, port: await host(name) })));

async function timeOpening() {
  for (let round = 0; round < 5; round++) {
    for (const { name, port } of hosts) {
      const { line, page, open } = await newPhone(port, WATCHLIST);
      const first = await open();
      await page.goto("about:blank");
      line.cut();
      line.mend();
      console.log(`${name}: opened in ${first}; cached ${await open()}`);
      await page.context().close();
    }
  }
}

/** @param {number} seconds */
async function timeComingBack(seconds) {
  const phones = [];
  for (let round = 0; round < 3; round++) {
    for (const { name, port } of hosts) {
      for (const mode of ["", " LATEST ONLY"]) {
        const phone = await newPhone(port, WATCHLIST + mode);
        // A release may not have the mode.
        if (await phone.open().catch(() => "")) phones.push({ ...phone, name: name + mode });
      }
    }
  }
  // Apart, so that they do not compete for this machine's cores as they come back.
  await Promise.all(
    phones.map(async ({ name, line, page, time }, index) => {
      await sleep(index * 5137);
      line.cut();
      await page.context().setOffline(true);
      await sleep(1000 * seconds);
      const back = await time(() => (line.mend(), page.context().setOffline(false)));
      console.log(`${name}: current again in ${back}`);
    }),
  );
}

await (values.offline ? timeComingBack(Number(values.offline)) : timeOpening()).finally(() =>
  Promise.all([browser.close(), cluster.stop()]),
);
