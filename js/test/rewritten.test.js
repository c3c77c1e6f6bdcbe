// Every disk of a network is put back to an earlier state, under a client that has seen later trades.

import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Client, TradeWindow, verify } from "../dist/index.js";
import { servePage, topOfChart } from "./support/browser.js";
import { PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { takeUntil } from "./support/events.js";

const QUERY = "SELECT * FROM trades WINDOW 5m";
const EPOCH_NS = 100_000_000n;

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

async function publish(/** @type {string[]} */ ...refs) {
  const csv = join(cluster.dir, "trades.csv");
  writeFileSync(
    csv,
    `symbol,price,qty,ref\n${refs.map((ref) => `COPPER,${ref.length},1,${ref}\n`).join("")}`,
  );
  await run(PROGRAM, ["publish", "--to", cluster.publisher, "--stream", crypto.randomUUID(), csv]);
}

const takeUntilRef = (/** @type {Client} */ client, /** @type {string} */ ref) =>
  takeUntil(client, (event) => "added" in event && event.added.some((trade) => trade.ref === ref));

test("a client, a cursor from before, a recording and the page are told", async (t) => {
  const image = `${cluster.dir}-image`;
  await publish("kept");
  await cluster.restart(() => cpSync(cluster.dir, image, { recursive: true }));
  await publish("lost", "also lost");
  const open = await servePage(t, cluster);
  const [start, end] = [-600, 1].map((s) =>
    new Date((Math.floor(Date.now() / 1000) + s) * 1000).toISOString(),
  );
  const [page, interval, broker] = await Promise.all([
    open({ q: QUERY }),
    open({ q: `SELECT count FROM trades DURING '${start}' TO '${end}'` }),
    open({ view: "broker" }),
  ]);
  /** @type {(count: number, last: number) => Promise<unknown>} */
  const show = (count, last) =>
    Promise.all([
      interval.locator("td", { hasText: new RegExp(`^${count}$`) }).waitFor(),
      interval.locator("#freshness", { hasText: "Final" }).waitFor(),
      broker
        .locator("#watchlist tbody tr:first-child td", { hasText: new RegExp(`^${last}(\\.0+)?$`) })
        .first()
        .waitFor(),
    ]);
  await show(3, "also lost".length);
  await page.getByText("also lost").waitFor();
  while ((await topOfChart(broker)) < "also lost".length) t.signal.throwIfAborted();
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
  await show(1, "new".length);
  const tape = broker.locator("#tape tbody", { hasText: /^[\d:]{8}31[\d:]{8}41$/ });
  await Promise.all([tape.waitFor(), broker.locator("#log", { hasText: "Rewritten" }).waitFor()]);
  while (Math.floor(await topOfChart(broker)) !== "kept".length) t.signal.throwIfAborted();
  const quiet = await Client.open(cluster.feed, [`${QUERY} ON CHANGE`], { signal: t.signal });
  const unchanged = (await takeUntil(quiet, ({ event }) => event === "unchanged")).at(-1);
  assert.equal(unchanged?.event === "unchanged" && unchanged.timeline, 1);
  const recorded = await verify(cluster.feed, running.takeRecording());
  assert.deepEqual(
    recorded.flatMap(({ rewritten }) => rewritten ?? []),
    [{ event: "rewritten", query: 0, epoch: notice.epoch }],
  );
});
