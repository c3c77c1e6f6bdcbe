// Every disk of a network is put back to an earlier state, under a client that has seen later trades.

import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Client, TradeWindow, verify } from "../dist/index.js";
import { PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { takeUntil } from "./support/events.js";

const QUERY = "SELECT * FROM trades WINDOW 5m";

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

async function publish(/** @type {string[]} */ ...refs) {
  const csv = join(cluster.dir, "trades.csv");
  writeFileSync(csv, `symbol,price,qty,ref\n${refs.map((ref) => `TIN,1,1,${ref}\n`).join("")}`);
  await run(PROGRAM, ["publish", "--to", cluster.publisher, csv]);
}

const takeUntilRef = (/** @type {Client} */ client, /** @type {string} */ ref) =>
  takeUntil(client, (event) => "added" in event && event.added.some((trade) => trade.ref === ref));

test("a client, a cursor from before and a recording are told", async (t) => {
  const image = `${cluster.dir}-image`;
  await publish("kept");
  await cluster.restart(() => cpSync(cluster.dir, image, { recursive: true }));
  await publish("lost", "also lost");
  const running = await Client.open(cluster.feed, [QUERY], { record: true, signal: t.signal });
  await takeUntilRef(running, "also lost");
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
  for (const events of runs) {
    const [told, window] = [events.filter(({ event }) => event === "rewritten"), new TradeWindow()];
    assert.deepEqual(told, [{ event: "rewritten", query: 0, epoch: null }]);
    for (const event of events) if ("added" in event) window.apply(event);
    assert.deepEqual(
      Array.from(window, ({ ref }) => ref),
      ["kept", "new"],
    );
  }
  const recorded = await verify(cluster.feed, running.takeRecording());
  assert.deepEqual(
    recorded.flatMap(({ rewritten }) => rewritten ?? []),
    [{ event: "rewritten", query: 0, epoch: null }],
  );
});
