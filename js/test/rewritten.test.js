// Every disk of a network is put back to an earlier state, under a client that has seen later trades.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { after, test } from "node:test";

import { Client, TradeWindow, verify } from "../dist/index.js";
import { launchBrowser } from "./support/browser.js";
import { PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { takeUntil } from "./support/events.js";

const QUERY = "SELECT * FROM trades WINDOW 5m";
const EPOCH_NS = 100_000_000n;

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

async function publish(/** @type {string[]} */ ...refs) {
  const csv = join(cluster.dir, "trades.csv");
  writeFileSync(csv, `symbol,price,qty,ref\n${refs.map((ref) => `TIN,1,1,${ref}\n`).join("")}`);
  await run(PROGRAM, ["publish", "--to", cluster.publisher, "--stream", crypto.randomUUID(), csv]);
}

const takeUntilRef = (/** @type {Client} */ client, /** @type {string} */ ref) =>
  takeUntil(client, (event) => "added" in event && event.added.some((trade) => trade.ref === ref));

/** The demo's page, on this network. */
async function openPage(/** @type {import("node:test").TestContext} */ t) {
  const built = new URL("../../crates/cli/src/commands/demo/page/built/", import.meta.url);
  const relays = JSON.stringify([{ name: "relay-0", address: cluster.addresses(0)[0], conduct: "honest" }]);
  /** @type {Record<string, string | Buffer>} */
  const files = { "/feed.toml": cluster.feed, "/relays": relays };
  for (const name of ["index.html", "page.js", "tickproof.wasm"])
    files[`/${name}`] = readFileSync(new URL(name, built));
  const server = createServer(({ url = "" }, reply) => {
    const type = { ".js": "text/javascript", ".wasm": "application/wasm" }[extname(url)] ?? "text/html";
    reply.setHeader("content-type", type).end(files[url.replace(/\?.*/, "")]);
  }).listen(0, "127.0.0.1");
  const [browser] = await Promise.all([launchBrowser(), once(server, "listening")]);
  t.after(() => browser.close().then(() => server.close()));
  const [page, { port }] = [await browser.newPage(), /** @type {{ port: number }} */ (server.address())];
  await page.goto(`http://127.0.0.1:${port}/index.html?q=${encodeURIComponent(QUERY)}`);
  return page;
}

test("a client, a cursor from before, a recording and the page are told", async (t) => {
  const image = `${cluster.dir}-image`;
  await publish("kept");
  await cluster.restart(() => cpSync(cluster.dir, image, { recursive: true }));
  await publish("lost", "also lost");
  const page = await openPage(t);
  await page.getByText("also lost").waitFor();
  const running = await Client.open(cluster.feed, [QUERY], { record: true, signal: t.signal });
  const before = resultsOf(await takeUntilRef(running, "also lost"));
  const [kept, lost] = before.flatMap((result) => ("added" in result ? result.added : []));
  const [pending] = resultsOf(await takeUntil(running, ({ event }) => event === "result"));
  const cursors = [running.cursor(pending)];
  await cluster.restart(() => {
    rmSync(cluster.dir, { recursive: true });
    renameSync(image, cluster.dir);
  });
  await publish("new");

  const runs = [await takeUntilRef(running, "new")];
  cursors.push(running.cursor(resultsOf(runs.flat()).find((result) => "reset" in result)));
  for (const cursor of cursors) {
    runs.push(
      await takeUntilRef(await Client.open(cluster.feed, [QUERY], { cursor, signal: t.signal }), "new"),
    );
  }
  // `up` recovers a copied network, so the branch is known.
  const notice = runs.flat().find((event) => event.event === "rewritten");
  assert.ok(notice?.epoch && pending && kept && lost);
  const branchNs = BigInt(pending.end_ns) - BigInt(pending.epoch + 1 - notice.epoch) * EPOCH_NS;
  assert.ok(BigInt(kept.time_ns) < branchNs && branchNs <= BigInt(lost.time_ns));
  for (const events of runs) {
    const [told, window] = [events.filter(({ event }) => event === "rewritten"), new TradeWindow()];
    assert.deepEqual(told, [{ event: "rewritten", query: 0, epoch: notice.epoch }]);
    // The client that kept running may have had more results of the old history waiting.
    const earlier = events === runs[0] ? [...before, pending] : [];
    for (const event of [...earlier, ...events]) if ("added" in event) window.apply(event);
    assert.deepEqual(
      Array.from(window, ({ ref }) => ref),
      ["kept", "new"],
    );
  }
  await page.getByText("new", { exact: true }).waitFor();
  assert.deepEqual(await page.locator("td:last-child").allTextContents(), ["new", "kept"]);
  assert.match(await page.innerText("#log"), /Rewritten/);
  const quiet = await Client.open(cluster.feed, [`${QUERY} ON CHANGE`], { signal: t.signal });
  const unchanged = (await takeUntil(quiet, ({ event }) => event === "unchanged")).at(-1);
  assert.equal(unchanged?.event === "unchanged" && unchanged.timeline, 1);
  const recorded = await verify(cluster.feed, running.takeRecording());
  assert.deepEqual(
    recorded.flatMap(({ rewritten }) => rewritten ?? []),
    [{ event: "rewritten", query: 0, epoch: notice.epoch }],
  );
});
