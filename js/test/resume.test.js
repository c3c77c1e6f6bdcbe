import assert from "node:assert/strict";
import { after, test } from "node:test";

import ts from "typescript";

import { Client, query, QueryError, RecordingError, verify } from "../dist/index.js";
import { startCluster } from "./support/cluster.js";
import { takeResults } from "./support/events.js";

/** @import { TradesResult } from "../dist/index.js" */

const TRADES = "SELECT * FROM trades WINDOW 1s";
const COUNT = "SELECT count FROM trades WINDOW 1s";

const cluster = await startCluster(["--relays", "1"], ["--rate", "500", "--symbols", "20"]);
const { feed } = cluster;
after(cluster.stop);

/** An interval that has ended. */
async function interval() {
  const end = Number((await query(feed, COUNT)).end_ns.slice(0, -6));
  const times = [end - 1000, end].map((time) => `'${new Date(time).toISOString()}'`);
  return `SELECT volume FROM trades DURING ${times.join(" TO ")}`;
}

test("ids stay right past a query that is refused, and an interval that has had its result", async () => {
  const settlement = await interval();
  const first = await Client.open(feed, [settlement]);
  await takeResults(first, 1);
  first.close();

  const client = await Client.open(feed, [], { cursor: first.cursor() });
  const lossy = "SELECT * FROM trades WINDOW 8m EVERY 8m ALIGNED TO '00:00 America/New_York'";
  try {
    assert.equal(client.subscribe(settlement).id, 0);
    assert.throws(() => client.subscribe(lossy), QueryError);
    assert.equal(client.subscribe(COUNT).id, 1);
    assert.deepEqual(
      (await takeResults(client, 2)).map((result) => result.query),
      [1, 1],
    );
  } finally {
    client.close();
  }
});

test("a pending result that is named by its query and epoch resumes with its own trades", async () => {
  const client = await Client.open(feed, [TRADES]);
  const results = /** @type {TradesResult[]} */ (await takeResults(client, 4));
  client.close();
  for (const [index, { epoch, added, expired }] of results.entries()) {
    const again = await Client.open(feed, [TRADES], { cursor: client.cursor({ query: 0, epoch }) });
    const [resumed] = /** @type {TradesResult[]} */ (await takeResults(again, 1));
    again.close();
    assert.deepEqual(
      [resumed?.added, resumed?.expired, resumed?.reset],
      [added, index === 3 ? expired : 0, index === 0 || undefined],
    );
  }
});

test("a pending result is not skipped once its query is unsubscribed", async () => {
  const client = await Client.open(feed, [COUNT], { from: 0 });
  const [pending] = await takeResults(client, 1);
  client.subscribe(TRADES, 5);
  client.unsubscribe(0);
  client.close();
  assert.deepEqual(
    client.cursor(pending).queries.map((place) => place.next_epoch),
    [0, 5],
  );
  (await Client.open(feed, [COUNT], { cursor: null })).close();
});

test("a receipt that is cut anywhere is refused", async () => {
  const { receipt = new Uint8Array() } = await query(feed, await interval(), { record: true });
  assert.equal((await verify(feed, receipt)).length, 1);
  for (let length = 0; length < receipt.length; length++) {
    await assert.rejects(verify(feed, receipt.subarray(0, length)), RecordingError);
  }
});

test("an event that comes to the loser of a race goes to the next call, and the cursor stays before it", async (t) => {
  // With enough results behind, no other event comes between the first few.
  await cluster.watch(40, "--from", "0", COUNT);
  const client = await Client.open(feed, [COUNT], { from: 0 });
  t.after(() => client.close());
  await takeResults(client, 1);
  const place = () => client.cursor().queries[0]?.next_epoch;
  const lose = async () => {
    const loser = client.next();
    await Promise.race([loser, Promise.resolve()]);
    return { step: await loser };
  };

  const { step } = await lose();
  assert.equal(place(), 1);
  assert.equal((await takeResults(client, 1))[0]?.epoch, 1);
  assert.throws(() => step.value, /taken over/);

  // An event does not come again if it has been read, has won its race, or was only awaited.
  assert.equal((await lose()).step.value?.event, "result");
  await Promise.race([client.next(), new Promise(() => {})]);
  await client.next();
  assert.equal((await takeResults(client, 1))[0]?.epoch, 5);

  await lose();
  client.unsubscribe(0);
  assert.deepEqual([await client.next(), place()], [{ done: true, value: undefined }, 6]);
});

test("so does one that has only passed through `catch` or `finally`", async (t) => {
  await cluster.watch(40, "--from", "0", COUNT);
  const client = await Client.open(feed, [COUNT], { from: 0 });
  t.after(() => client.close());
  await takeResults(client, 1);
  let ends = 0;
  const end = () => void ends++;
  const chains = [
    () => client.next().catch(assert.ifError),
    () => client.next().finally(end),
    () => client.next().catch(assert.ifError).finally(end),
  ];
  for (const [turn, chain] of chains.entries()) {
    const loser = chain();
    await Promise.race([loser, Promise.resolve()]);
    await loser;
    assert.equal((await takeResults(client, 1))[0]?.epoch, 3 * turn + 1);
    // These two are taken.
    await Promise.race([chain(), new Promise(() => {})]);
    await chain();
  }
  assert.equal(ends, 6);

  const signal = AbortSignal.abort("why");
  assert.equal(await client.next({ signal }).catch(String), "why");
  await assert.rejects(client.next({ signal }).catch().finally(end), /why/);
});

test(
  "an event comes again if the function that awaited it has lost a race",
  { todo: "that function has read it" },
  async () => {
    const client = await Client.open(feed, [COUNT], { from: 0 });
    await takeResults(client, 1);
    const loser = takeResults(client, 1);
    await Promise.race([loser, Promise.resolve()]);
    await loser;
    const [next] = await takeResults(client, 1);
    client.close();
    assert.equal(next?.epoch, 1);
  },
);

test("code that is compiled for ES2016 takes an event just as `await` does", async (t) => {
  await cluster.watch(40, "--from", "0", COUNT);
  const client = await Client.open(feed, [COUNT], { from: 0 });
  t.after(() => client.close());
  await takeResults(client, 1);
  const source = `export const take = async (client) => {
    await client.next();
    const steps = [await client.next(), await client.next().catch(String), await client.next()];
    return steps.map((step) => step.value.epoch);
  }`;
  const compilerOptions = { target: ts.ScriptTarget.ES2016, module: ts.ModuleKind.ES2015 };
  const compiled = encodeURIComponent(ts.transpileModule(source, { compilerOptions }).outputText);
  /** @type {unknown} */
  const module = await import(`data:text/javascript,${compiled}`);
  const { take } = /** @type {{ take: (client: Client) => Promise<number[]> }} */ (module);
  assert.deepEqual(await take(client), [2, 3, 4]);
});

test("a recording client takes no interval without its first parts", async (t) => {
  const client = await Client.open(feed, [COUNT], { from: 0, record: true });
  t.after(() => client.close());
  const startMs = Number((await takeResults(client, 1))[0]?.end_ns.slice(0, -6));
  const [start, end] = [startMs, startMs + 1000].map((ms) => new Date(ms).toISOString());
  const parts = `SELECT count FROM trades DURING '${start}' TO '${end}' EVERY 200ms`;
  assert.throws(() => client.subscribe(parts, 6), RangeError);
  assert.equal(client.subscribe(parts, 0).id, 1);
});

test(
  "steps that a program's own callbacks have kept can be read later",
  { todo: "such a callback looks like that of a time limit which has passed" },
  async (t) => {
    const client = await Client.open(feed, [COUNT], { from: 0 });
    t.after(() => client.close());
    await takeResults(client, 1);
    /** @type {IteratorResult<unknown, undefined>[]} */
    const steps = [];
    const keepOne = () => client.next().then((step) => steps.push(step), assert.ifError);
    await keepOne();
    await keepOne();
    assert.doesNotThrow(() => steps.map((step) => step.value));
  },
);

test(
  "a resumed result has the fields that `watch --json` prints",
  { todo: "released programs rely on either shape" },
  async () => {
    const first = await Client.open(feed, [TRADES]);
    const [last] = await takeResults(first, 1);
    first.close();
    const client = await Client.open(feed, [TRADES], { cursor: first.cursor() });
    const [own] = await takeResults(client, 1);
    client.close();
    const [printed] = await cluster.watch(1, "--after", `0=${last?.epoch}`, TRADES);
    assert.deepEqual(Object.keys(own ?? {}).sort(), Object.keys(printed ?? {}).sort());
  },
);

test("an error about an option shows no token", async () => {
  const relays = /** @type {never} */ ("wss://relay.example/feed?token=S3CRET");
  await assert.rejects(
    Client.open(feed, [COUNT], { relays }),
    (error) => error instanceof TypeError && !error.message.includes("S3CRET"),
  );
});

test("a recording is checked in an instance that no client shares", async (t) => {
  const client = await Client.open(feed, [COUNT]);
  t.after(() => client.close());
  const instantiate = t.mock.method(WebAssembly, "instantiate");
  await assert.rejects(verify(feed, new Uint8Array(100)), RecordingError);
  assert.equal(instantiate.mock.callCount(), 1);
  assert.equal((await takeResults(client, 1)).length, 1);
});
