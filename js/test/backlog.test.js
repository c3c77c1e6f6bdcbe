// An application that takes no events for a while.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { WebSocketServer } from "ws";

import { Client } from "../dist/index.js";
import { Link } from "../dist/link.js";
import { startCluster } from "./support/cluster.js";
import { assertExact, takeResults } from "./support/events.js";

test("results that outgrow the verifier's queue all arrive", async (t) => {
  const cluster = await startCluster(["--relays", "1"], ["--rate", "20000", "--symbols", "20"]);
  t.after(cluster.stop);
  const query = "SELECT * FROM trades WINDOW 100ms";
  const client = await Client.open(cluster.feed, [query]);
  await sleep(4000);
  const results = await takeResults(client, 60);
  client.close();
  await assertExact(cluster, query, results);
});

for (const { bytes, sent, kept } of [
  { bytes: 1 << 20, sent: 40, kept: 16 },
  { bytes: 1, sent: 20_000, kept: 16_384 },
]) {
  test(`a connection holds back ${kept} messages of ${bytes} B, and then closes`, async (t) => {
    const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    t.after(() => server.close());
    await once(server, "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    const link = new Link(`127.0.0.1:${port}`, () => undefined);
    link.send(new Uint8Array(1));
    await new Promise((resolve) =>
      server.on("connection", (socket) => {
        socket.on("close", resolve);
        for (let index = 0; index < sent; index++) socket.send(new Uint8Array(bytes));
      }),
    );
    let [piece, total] = [link.take(), 0];
    for (; piece instanceof Uint8Array; piece = link.take()) total += piece.length;
    assert.deepEqual([total, piece?.reason], [kept * bytes, "the application fell behind"]);
  });
}
