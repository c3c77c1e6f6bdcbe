// Handlers and stores, and the package's objects in the hands of a framework. toolchains/ has the real frameworks.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setImmediate as nextTask, setTimeout as sleep } from "node:timers/promises";
import { runInNewContext } from "node:vm";

import { Client, query, QueryError, queryParts, Stores, TradeWindow, verify } from "../dist/index.js";
import { resultsOf, startCluster } from "./support/cluster.js";
import { assertExact, takeResults, takeUntil } from "./support/events.js";

/** @import { ClientEvent, State, Store, TradesResult } from "../dist/index.js" */

const cluster = await startCluster(["--relays", "1"], ["--rate", "200", "--symbols", "5"]);
after(cluster.stop);
const { feed } = cluster;

const COUNT = "SELECT count FROM trades WINDOW 1s";
const TRADES = "SELECT * FROM trades WINDOW 1s";

/** @type {(isSo: () => unknown) => Promise<void>} */
async function until(isSo) {
  while (!isSo()) await sleep(10);
}

/** @type {(store: Store, status: State["status"]) => Promise<State>} */
const reaches = (store, status) =>
  new Promise((resolve) => store.subscribe((state) => state.status === status && resolve(state)));

/** @type {(client: Client, text: string) => ClientEvent[]} What its handler gets. */
function handle(client, text) {
  /** @type {ClientEvent[]} */
  const events = [];
  client.subscribe(text, { onEvent: (event) => events.push(event) });
  return events;
}

test("each handler gets just its query's results, with no loop, and other events wait for one", async (t) => {
  const relays = ["127.0.0.1:1", ...cluster.addresses(0)];
  const client = await Client.open(Promise.resolve(feed), [], { relays, signal: t.signal });
  const [counts, trades] = [handle(client, COUNT), handle(client, TRADES)];
  await until(() => resultsOf(counts).length >= 5 && resultsOf(trades).length >= 5);
  client.unsubscribe(0);
  const taken = counts.length;
  assert.equal(client.cursor().queries.at(-1)?.last_epoch, resultsOf(trades).at(-1)?.epoch);
  assert.equal((await client.next()).value?.event, "unreachable");
  await assertExact(cluster, COUNT, resultsOf(counts));
  await assertExact(cluster, TRADES, resultsOf(trades));
  assert.equal(counts.length, taken);
});

test("beside a query without a handler, handlers go at the loop's pace, and nothing is lost", async (t) => {
  const client = await Client.open(feed, [COUNT], { signal: t.signal });
  const trades = handle(client, TRADES);
  await sleep(500);
  assert.equal(trades.length, 0);
  await assertExact(cluster, COUNT, await takeResults(client, 10));
  await takeUntil(client, () => resultsOf(trades).length > 5);
  await assertExact(cluster, TRADES, resultsOf(trades));
});

test("a handler that throws is reported, and gets its next event", async (t) => {
  /** @type {unknown[]} */
  const reported = [];
  process.setUncaughtExceptionCaptureCallback((error) => reported.push(error.message));
  const client = await Client.open(feed);
  t.after(() => (client.close(), process.setUncaughtExceptionCaptureCallback(null)));
  client.subscribe(COUNT, { onEvent: ({ event }) => assert.fail(event) });
  await until(() => reported.length >= 3);
  assert.deepEqual(reported.slice(0, 3), ["started", "result", "result"]);
});

test("a store runs only while it has a listener", async (t) => {
  let fetched = 0;
  const stores = new Stores(() => (fetched++, feed), { signal: t.signal });
  const { get, subscribe } = stores.of(TRADES);
  assert.equal(stores.of(TRADES).get, get);
  // As a server does that renders a page.
  subscribe(() => {})();
  await nextTask();
  assert.deepEqual([fetched, get().status], [0, "waiting"]);

  let leave = subscribe(() => {});
  await until(() => get().trades.length);
  const [state, copy] = [get(), structuredClone(get())];
  assert.equal(state.trades.length, /** @type {TradesResult} */ (state.result).size);
  // As React's strict mode does.
  leave();
  leave = subscribe(() => {});
  await until(() => get().result !== state.result);
  assert.deepEqual([state, stores.client?.queries.map(({ id }) => id)], [copy, [0]]);
  leave();
  await nextTask();
  assert.deepEqual([stores.client?.queries, get().status, get().trades], [[], "waiting", []]);
});

test("a store turns stale in silence or when paused, and a long step is fresh between its results", async (t) => {
  const stores = new Stores(feed, { signal: t.signal });
  const [quick, slow] = [stores.of(COUNT), stores.of(`${COUNT} EVERY 10m`)];
  await Promise.all([reaches(quick, "fresh"), reaches(slow, "fresh")]);
  cluster.signal(0, "SIGSTOP");
  const stale = await reaches(quick, "stale").finally(() => cluster.signal(0, "SIGCONT"));
  assert.deepEqual([stale.rows.length, slow.get().status], [1, "fresh"]);
  await reaches(quick, "fresh");
  stores.pause();
  const later = stores.of(TRADES);
  await Promise.all([reaches(quick, "stale"), reaches(later, "stale")]);
  assert.equal(later.get().result, undefined);
  stores.resume();
  await Promise.all([reaches(quick, "fresh"), reaches(later, "fresh")]);
});

test("a store says why it fails, and outlasts a failure to fetch the feed", async (t) => {
  const answers = [() => Promise.reject(new Error("no network")), () => feed];
  const stores = new Stores(() => answers.shift()?.() ?? "", { signal: t.signal });
  assert.equal((await reaches(stores.of(COUNT), "failed")).error?.message, "no network");
  assert.equal((await reaches(stores.of(COUNT), "fresh")).error, undefined);
  assert.ok((await reaches(stores.of("SELECT nothing"), "failed")).error instanceof QueryError);
});

test("an interval's parts have their starts, and a store keeps them all", async (t) => {
  const endMs = Math.floor(Date.now() / 1000) * 1000;
  const [start, end] = [new Date(endMs - 3000), new Date(endMs)];
  const { results, text } = await queryParts(feed, "SELECT count FROM trades EVERY 1s", { start, end });
  assert.deepEqual(
    results.map((result) => result.start_ns),
    [3000, 2000, 1000].map((ago) => `${endMs - ago}000000`),
  );
  assert.equal(
    (await query(feed, "SELECT count FROM trades", { start, end })).start_ns,
    results[0]?.start_ns,
  );
  const { bars } = await reaches(new Stores(feed, { signal: t.signal }).of(text), "final");
  assert.deepEqual(
    bars.map(({ rows }) => rows),
    results.map((result) => "rows" in result && result.rows),
  );
});

test("a store keeps its last bars, of which the newest is forming", async (t) => {
  const store = new Stores(feed, { signal: t.signal }).of(
    "SELECT count FROM trades SINCE EACH 1s LAST 3 BARS",
  );
  const first = await reaches(store, "fresh");
  await until(() => (store.get().result?.epoch ?? 0) > (first.result?.epoch ?? 0) + 35);
  const { bars, result } = store.get();
  const [start, end] = [bars[0]?.start_ns, bars[2]?.start_ns];
  const { results } = await queryParts(feed, "SELECT count FROM trades EVERY 1s", { start, end });
  const shown = (/** @type {object} */ bar) => "rows" in bar && "start_ns" in bar && [bar.start_ns, bar.rows];
  assert.deepEqual(bars.map(shown), [...results, result ?? {}].map(shown));
});

/** @type {Record<string, <T extends object>(value: T) => T>} */
const WRAPPERS = {
  "in a deep proxy": function wrap(value) {
    return new Proxy(value, {
      get(target, key, receiver) {
        /** @type {unknown} */
        const member = Reflect.get(target, key, receiver);
        return member && typeof member === "object" ? wrap(member) : member;
      },
    });
  },
  frozen: Object.freeze,
  copied: (value) => {
    const copy = { ...value };
    Object.setPrototypeOf(copy, Reflect.getPrototypeOf(value));
    return copy;
  },
};

for (const [how, wrap] of Object.entries(WRAPPERS)) {
  test(`a client, a window and stores work when ${how}`, async (t) => {
    const [client, window] = [wrap(await Client.open(feed, [TRADES])), wrap(new TradeWindow())];
    for await (const event of client) {
      if (!("added" in event)) continue;
      window.apply(wrap(event));
      assert.deepEqual([[...window].length, client.queries.length], [event.size, 1]);
      if (event.expired && client.isFresh(event)) break;
    }
    assert.equal(client.cursor().queries[0]?.size, window.size);
    await reaches(wrap(wrap(new Stores(feed, { signal: t.signal })).of(COUNT)), "fresh");
  });
}

test("an event that the application has frozen still ages", async (t) => {
  const client = await Client.open(feed, [COUNT], { signal: t.signal });
  const isFresh = (/** @type {ClientEvent | undefined} */ event) => event?.event === "result" && event.fresh;
  let step = await client.next();
  while (!isFresh(Object.freeze(step.value))) step = await client.next();
  await until(() => !isFresh(step.value));
});

test("times, options and receipts may come from another realm", async () => {
  const endMs = Math.floor(Date.now() / 1000) * 1000;
  /** @type {<T>(code: string, context?: object) => T} */
  const foreign = runInNewContext;
  const options = `({ start: new Date(${endMs - 1000}), end: new Date(${endMs}), record: true })`;
  const { receipt, end_ns } = await query(feed, "SELECT count FROM trades", foreign(options));
  assert.equal((await verify(feed, foreign("Uint8Array.from(receipt)", { receipt })))[0]?.end_ns, end_ns);
});
