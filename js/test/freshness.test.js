import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "../dist/index.js";
import { resultsOf, startCluster } from "./support/cluster.js";
import { assertExact, isFreshResult, takeUntil } from "./support/events.js";

const QUERY = "SELECT count FROM trades WINDOW 1s";
const HOUR_MS = 3_600_000;

const cluster = await startCluster(["--relays", "1"], ["--rate", "5000", "--symbols", "20"]);
after(cluster.stop);

/** Takes results until one is fresh, and checks that those before it were the ones from during a pause. */
async function assertCatchesUp(/** @type {Client} */ client, /** @type {number} */ lastEpoch) {
  const results = resultsOf(await takeUntil(client, isFreshResult));
  const lagMs = Date.now() - Number(BigInt(results.at(-1)?.end_ns ?? 0) / 1_000_000n);
  client.close();
  assert.equal(results[0]?.epoch, lastEpoch + 1);
  assert.equal(results[0].fresh, false);
  assert.ok(lagMs < 2100, `a result ${lagMs} ms old was called fresh`);
  await assertExact(cluster, QUERY, results);
}

async function openFresh() {
  const client = await Client.open(cluster.feed, [QUERY]);
  const last = resultsOf(await takeUntil(client, isFreshResult)).at(-1);
  assert.ok(last);
  return { client, last };
}

test("freshness is judged when a result is taken", async () => {
  const { client, last } = await openFresh();
  await sleep(3000);
  assert.equal(client.isFresh(last), false);
  await assertCatchesUp(client, last.epoch);
});

test("work that comes between a result's delivery and its taking counts", async () => {
  const { client, last } = await openFresh();
  await sleep(500);
  const taking = client.next();
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2100);
  const [{ value: notice }, { value }] = [await taking, await client.next()];
  client.close();
  assert.ok(notice?.event === "stale" && value?.event === "result");
  assert.deepEqual([value.epoch, value.fresh], [last.epoch + 1, false]);
});

for (const raced of [false, true]) {
  test(`a promise that is kept ${raced ? "and raced " : ""}is judged when its result is read`, async () => {
    const { client, last } = await openFresh();
    const kept = client.next();
    if (raced) await Promise.race([kept, Promise.resolve()]);
    await sleep(2500);
    const { value } = await (raced ? Promise.race([kept]) : kept);
    client.close();
    assert.ok(value?.event === "result");
    assert.deepEqual([value.epoch, value.fresh], [last.epoch + 1, false]);
  });
}

test("a suspend that `performance.now()` misses makes nothing fresh", async (t) => {
  const { client, last } = await openFresh();
  const now = performance.now.bind(performance);
  const before = now();
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3000);
  const missedMs = now() - before;
  t.mock.method(performance, "now", () => now() - missedMs);
  assert.equal(client.isFresh(last), false);
  await assertCatchesUp(client, last.epoch);
});

test("a `performance.now()` that runs slow makes nothing fresh", async (t) => {
  const { client, last } = await openFresh();
  const now = performance.now.bind(performance);
  const start = now();
  t.mock.method(performance, "now", () => start + (now() - start) * 0.5);
  // Read often, so that the clocks never part by enough for a jump.
  for (const endMs = Number(BigInt(last.end_ns) / 1_000_000n); Date.now() < endMs + 2100;)
    client.isFresh(last);
  assert.equal(client.isFresh(last), false);
  client.close();
});

for (const stepMs of [HOUR_MS, 10_000, -HOUR_MS]) {
  // Without a new nonce, results would be stale until the next is due, 35 s or more after the first.
  test(
    `results are fresh again after the wall clock moves by ${stepMs} ms`,
    { timeout: 20_000 },
    async (t) => {
      const { client } = await openFresh();
      t.after(() => client.close());
      const now = Date.now;
      t.mock.method(Date, "now", () => now() + stepMs);
      const last = resultsOf(await takeUntil(client, isFreshResult)).at(-1);
      assert.ok(last);
      await sleep(2500);
      assert.equal(client.isFresh(last), false);
    },
  );
}
