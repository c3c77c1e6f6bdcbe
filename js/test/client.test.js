import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import {
  Client,
  CursorError,
  FeedError,
  query,
  QueryError,
  queryParts,
  RecordingError,
  symbols,
  TradeWindow,
  verify,
} from "../dist/index.js";
import { parse, PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { assertExact, content, takeResults, takeUntil } from "./support/events.js";

/** @import { ClientEvent, Cursor, TradesResult } from "../dist/index.js" */
/** @typedef {IteratorResult<ClientEvent, undefined>} Step */

const TRADES = "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 1s";
const TABLE = "SELECT symbol, count, vwap, open, high FROM trades GROUP BY symbol WINDOW 2s EVERY 300ms";

const cluster = await startCluster(["--relays", "1"], ["--rate", "5000", "--symbols", "20"]);
const { feed } = cluster;
after(cluster.stop);

test("several queries give what the native client gives", async () => {
  const queries = [TRADES, TABLE, "SELECT volume, low FROM trades WHERE qty > 5 AND side = 'buy' WINDOW 1s"];
  const client = await Client.open(feed, queries);
  const results = await takeResults(client, 70);
  client.close();
  assert.ok(results.some((result) => result.fresh && result.bytes > 0));
  assert.deepEqual(client.queries[1], {
    id: 1,
    text: TABLE,
    step: 3,
    epochMs: 100,
    lastEpoch: null,
    bars: 0,
    onChange: false,
    columns: ["symbol", "count", "vwap", "open", "high"],
  });
  for (const [id, query] of queries.entries()) {
    await assertExact(
      cluster,
      query,
      results.filter((result) => result.query === id),
    );
  }
});

test("kinds, growing windows and last prices are what the native client gives", async () => {
  const csv = join(cluster.dir, "kinds.csv");
  writeFileSync(csv, "symbol,price,qty,kind\nJSK,5,1,odd\nJSK,6,1,block\n");
  await run(PROGRAM, [
    "publish",
    "--to",
    cluster.publisher,
    "--stream",
    "kinds",
    "--columns",
    "kind=kind",
    csv,
  ]);
  const among = "FROM trades WHERE kind IN ('odd', 'block')";
  const queries = [
    `SELECT * ${among} WINDOW 10m`,
    `SELECT kind, last, count ${among} GROUP BY kind SINCE EACH 300ms`,
  ];
  const client = await Client.open(feed, queries);
  const results = await takeResults(client, 30);
  client.close();
  const [listed = [], grown = []] = queries.map((_, id) => results.filter((result) => result.query === id));
  const [trades, last] = [listed.flatMap((result) => ("added" in result ? result.added : [])), grown.at(-1)];
  assert.deepEqual(
    trades.map((trade) => `${trade.symbol} ${trade.kind}`),
    ["JSK odd", "JSK block"],
  );
  assert.ok(last && "rows" in last && BigInt(last.start_ns ?? 1) % 300_000_000n === 0n);
  assert.deepEqual(last.rows, [
    { kind: "block", last: "6", count: 0 },
    { kind: "odd", last: "5", count: 0 },
  ]);
  await assertExact(cluster, queries[0] ?? "", listed);
  await assertExact(cluster, queries[1] ?? "", grown);
});

test("ON CHANGE gives only changes, and moves the cursor between them", async () => {
  const csv = join(cluster.dir, "change.csv");
  writeFileSync(csv, "symbol,price,qty\nJSC,5,1\n");
  const client = await Client.open(feed, [
    "SELECT * FROM trades WHERE symbol = 'JSC' WINDOW 300ms ON CHANGE",
  ]);
  const sizes = [];
  for await (const event of client) {
    if ("added" in event) {
      sizes.push(event.size);
      if (event.reset) await run(PROGRAM, ["publish", "--to", cluster.publisher, "--stream", "reset", csv]);
    } else if (event.event === "unchanged" && sizes.length > 2) {
      assert.equal(client.cursor().queries[0]?.next_epoch, event.epoch + 1);
      break;
    }
  }
  assert.deepEqual(sizes, [0, 1, 0]);
});

test("values that no float holds, and any text, arrive unchanged", async () => {
  const [symbol, price, qty] = ["<b>é😀", "9223372036.854775807", "18446744073.709551615"];
  const [csv, acks] = [join(cluster.dir, "odd.csv"), join(cluster.dir, "acks")];
  writeFileSync(
    csv,
    `symbol,price,qty,ref\n${symbol},${price},${qty},a\\b\u202e\n${symbol},-0.000000001,0,\n`,
  );
  await run(PROGRAM, ["publish", "--to", cluster.publisher, "--stream", "acked", "--acks", acks, csv]);
  /** @type {{ seq: number, time_ns: string }[]} */
  const [first, second] = parse(`[${readFileSync(acks, "utf8").trim().replace("\n", ",")}]`);

  const rest = `FROM trades WHERE symbol = '${symbol}' WINDOW 1m EVERY 10s`;
  const client = await Client.open(feed, [`SELECT * ${rest}`, `SELECT turnover, vwap, count ${rest}`]);
  const [trades, totals] = (await takeResults(client, 2)).sort((a, b) => a.query - b.query);
  client.close();
  assert.ok(trades && "added" in trades && totals && "rows" in totals);
  assert.deepEqual(trades.added, [
    { seq: first?.seq, time_ns: first?.time_ns, symbol, price, qty, side: null, ref: "a\\b\u202e" },
    { seq: second?.seq, time_ns: second?.time_ns, symbol, price: "-0.000000001", qty: "0", side: null },
  ]);
  const turnover = String((2n ** 63n - 1n) * (2n ** 64n - 1n)).replace(/\d{18}$/, ".$&");
  assert.deepEqual(totals.rows, [{ turnover, vwap: price, count: 2 }]);
});

test("a trade window that has slid holds what a new subscriber is sent", async () => {
  const [client, window] = [await Client.open(feed, [TRADES]), new TradeWindow()];
  const results = (await takeResults(client, 30)).filter((result) => "added" in result);
  client.close();
  results.forEach((result) => window.apply(result));
  const [whole] = await cluster.watch(1, "--from", String(results.at(-1)?.epoch), TRADES);
  assert.ok(whole && "added" in whole && whole.size > 2);
  assert.throws(() => window.apply({ ...whole, reset: undefined }), /does not follow/);
  assert.deepEqual([...window], whole.added);
  assert.deepEqual([window.slice(-2), window.slice(-1e9)], [whole.added.slice(-2), whole.added]);
});

test("a cursor resumes with no gap or repeat, here and in `watch`", async () => {
  const path = join(cluster.dir, "cursor.json");
  const first = await Client.open(feed, [TABLE]);
  const results = await takeResults(first, 2);
  first.close();
  writeFileSync(path, JSON.stringify(first.cursor()));
  results.push(...(await cluster.watch(2, "--cursor", path, "--exec", "cat", TABLE)));
  const last = await Client.open(feed, [TABLE], { cursor: parse(readFileSync(path, "utf8")), from: 0 });
  results.push(...(await takeResults(last, 2)));
  last.close();
  await assertExact(cluster, TABLE, results);
});

test("a crash while the very first result is handled skips nothing", async () => {
  const first = await Client.open(feed, [TABLE]);
  const results = await takeResults(first, 1);
  first.close();
  const again = await Client.open(feed, [TABLE], { cursor: first.cursor(results[0]) });
  assert.deepEqual((await takeResults(again, 1)).map(content), results.map(content));
  again.close();
});

test("`from` names the first result by epoch or by time", async () => {
  const [result] = await cluster.watch(1, TABLE);
  assert.ok(result);
  for (const from of [result.epoch, new Date(Number(BigInt(result.end_ns) / 1_000_000n))]) {
    const client = await Client.open(feed, [TABLE], { from });
    assert.deepEqual((await takeResults(client, 1)).map(content), [content(result)]);
    client.close();
  }
});

test("queries come and go, and the iteration ends with the last", async () => {
  const client = await Client.open(feed, [TRADES]);
  await takeResults(client, 1);
  const { id } = client.subscribe(TABLE);
  client.unsubscribe(0);
  assert.deepEqual(
    (await takeResults(client, 2)).map((result) => result.query),
    [id, id],
  );
  const waiting = client.next();
  client.unsubscribe(id);
  assert.equal((await waiting).done, true);
});

test("results go on when the last query is replaced in one turn", async () => {
  const client = await Client.open(feed, [TRADES]);
  await takeResults(client, 1);
  const taking = takeUntil(client, (event) => event.event === "result" && event.query === 1);
  client.unsubscribe(0);
  await Promise.resolve();
  client.subscribe(TABLE);
  await taking;
  client.close();
});

test("with `keepOpen` the iteration waits for a query", async () => {
  const client = await Client.open(feed, [], { keepOpen: true });
  const taking = takeResults(client, 1);
  await sleep(50);
  client.subscribe(TABLE);
  await taking;
  client.close();
});

test("no event follows `unsubscribe`, however many awaits deep it is", async () => {
  for (let depth = 0; depth < 8; depth++) {
    const client = await Client.open(feed, [TRADES], { from: 0 });
    await sleep(100);
    let isSubscribed = true;
    const leave = async () => {
      for (let turn = 0; turn < depth; turn++) await Promise.resolve();
      client.unsubscribe(0);
      isSubscribed = false;
    };
    for await (const event of client) {
      assert.ok(isSubscribed || !("query" in event));
      if (event.event === "result") void leave();
    }
    client.close();
  }
});

for (const [name, wait] of /** @type {[string, (client: Client) => Promise<Step | void>][]} */ ([
  ["a signal", (client) => client.next({ signal: AbortSignal.timeout(15) }).catch(() => undefined)],
  ["a race with a timer", (client) => Promise.race([client.next(), sleep(15)])],
])) {
  test(`a wait that is cut short by ${name} loses nothing`, async () => {
    const client = await Client.open(feed, [TRADES]);
    const results = [];
    while (results.length < 10) {
      const step = await wait(client);
      if (step?.value?.event === "result") results.push(step.value);
    }
    client.close();
    await assertExact(cluster, TRADES, results);
  });
}

test("each trade is added once through restarts, and a window is whole after each", async () => {
  const first = await Client.open(feed, [TRADES]);
  const results = await takeResults(first, 1);
  first.close();
  let cursor = first.cursor();
  for (let run = 0; run < 6; run++) {
    const client = await Client.open(feed, run % 2 ? [TRADES] : [TRADES, `${TRADES} EVERY 24h ALIGNED`], {
      cursor,
    });
    const taken = await takeResults(client, 3);
    client.close();
    const window = new TradeWindow();
    taken.forEach((result) => window.apply(/** @type {TradesResult} */ (result)));
    // The last one is treated as lost in a crash.
    cursor = client.cursor(taken.pop());
    results.push(...taken.map((result) => ({ ...result })));
  }
  results.forEach((result) => "kept" in result && delete result.kept);
  await assertExact(cluster, TRADES, results);
});

test("a query has a place before its first result is due", async () => {
  const client = await Client.open(feed, [`${TRADES} EVERY 24h ALIGNED`]);
  const started = (await takeUntil(client, (event) => event.event === "started")).at(-1);
  client.close();
  assert.ok(started?.event === "started");
  assert.equal(client.cursor().queries[0]?.next_epoch, started.epoch);
});

test("a preferred relay is used, and `stats` says so", async () => {
  const prefer = `ws://${cluster.addresses(0)[0]}/`;
  const client = await Client.open(feed, [TABLE], { prefer });
  await takeUntil(client, (event) => event.event === "result" && event.fresh && event.relay === prefer);
  const { relay, shunned, queries, bytes, results } = client.stats();
  client.close();
  assert.deepEqual([relay, shunned, queries.map(({ query }) => query)], [prefer, [], [0]]);
  assert.ok(bytes > results && results > 0 && typeof queries[0]?.age_s === "number");
});

test("a signal ends a wait", async () => {
  const stop = new AbortController();
  const client = await Client.open(feed, [TABLE], { signal: stop.signal });
  const waiting = client.next();
  stop.abort();
  assert.equal((await waiting).done, true);
  assert.throws(() => client.subscribe(TABLE), /closed/);
});

test("nothing is accepted under another root key", async () => {
  // The curve's base point: a valid key, and not this exchange's.
  const client = await Client.open(feed.replace(/root_key = .*/, `root_key = "58${"66".repeat(31)}"`), [
    TABLE,
  ]);
  const events = await takeUntil(client, (event) => event.event === "stale");
  client.close();
  assert.deepEqual(resultsOf(events), []);
  assert.ok(events.some((event) => event.event === "rejected" && /signature/.test(event.reason)));
});

test("bad input is refused with its cause", async () => {
  await assert.rejects(Client.open(feed, ["SELECT vwp FROM trades WINDOW 1s"]), {
    name: "QueryError",
    message: /\n {9}\^{3}$/,
  });
  await assert.rejects(Client.open(feed, ["SELECT vwap FROM trades WINDOW 150ms"]), QueryError);
  await assert.rejects(Client.open("feed.toml", [TABLE]), FeedError);
  await assert.rejects(Client.open(feed.replace(/^relays = \[[^\]]*\]/m, "relays = []")), /no relay/);
  await assert.rejects(Client.open(feed, [TABLE], { relays: ["http://127.0.0.1:1"] }), /HOST:PORT/);
  for (const from of [
    -1,
    0.5,
    new Date(NaN),
    Date.now(),
    Math.floor(Date.now() / 1000),
    new Date(Date.now() / 1000),
  ])
    await assert.rejects(Client.open(feed, [TABLE], { from }), RangeError);

  // @ts-expect-error This is Python's name for it.
  await assert.rejects(Client.open(feed, [TABLE], { start: 5 }), { name: "TypeError", message: /from/ });

  const client = await Client.open(feed, [TABLE]);
  // @ts-expect-error It takes the first result itself.
  assert.throws(() => client.subscribe(TABLE, { start: 5 }), TypeError);
  client.close();
  const changes = [
    { feed: "00" },
    { version: 2 },
    { queries: [{ query: TRADES, next_epoch: 7 }] },
    { queries: [{ query: TABLE, next_epoch: "7" }] },
  ];
  for (const change of changes) {
    const cursor = /** @type {Cursor} */ ({ ...client.cursor(), ...change });
    await assert.rejects(Client.open(feed, [TABLE], { cursor }), CursorError);
  }
});

test("the verifier can reach nothing outside itself", () => {
  const module = new WebAssembly.Module(readFileSync(new URL("../dist/tickproof.wasm", import.meta.url)));
  assert.deepEqual(WebAssembly.Module.imports(module), []);
});

test("a receipt proves one result over a fixed interval, here and to the command", async () => {
  const text = "SELECT count, vwap FROM trades WHERE symbol = 'COPPER'";
  const newest = await query(feed, `${text} WINDOW 2s EVERY 1s ALIGNED`);
  const [start, end] = [BigInt(newest.end_ns) - 2_000_000_000n, new Date(Number(newest.end_ns.slice(0, -6)))];
  const { receipt, ...reply } = await query(feed, text, { start, end, record: true });
  assert.ok(receipt && "rows" in reply && "rows" in newest);
  assert.deepEqual([reply.epoch, reply.rows], [newest.epoch, newest.rows]);

  const path = join(cluster.dir, "receipt");
  writeFileSync(path, receipt);
  const [proven] = await verify(feed, receipt);
  assert.deepEqual(proven, parse(await run(PROGRAM, ["verify", "--feed", cluster.feedPath, "--json", path])));
  assert.deepEqual([proven?.text, proven?.start_ns], [reply.text, String(start)]);
  await assert.rejects(verify(feed, receipt.subarray(0, -1)), RecordingError);
  await assert.rejects(query(feed, text, { start }), TypeError);
  await assert.rejects(query(feed, `${text} WINDOW 1s`, { signal: AbortSignal.abort() }), {
    name: "AbortError",
  });
  assert.ok((await symbols(feed)).includes("COPPER"));
});

test("one receipt proves the computed rows of each part of an interval", async () => {
  const text =
    "SELECT symbol, high - low AS range FROM trades WHERE symbol LIKE 'CO%' GROUP BY symbol ORDER BY range DESC LIMIT 2";
  const client = await Client.open(feed, [`${text} WINDOW 300ms EVERY 300ms`]);
  const live = await takeResults(client, 3);
  assert.deepEqual(client.queries[0]?.columns, ["symbol", "range"]);
  client.close();
  const end = BigInt(live[2]?.end_ns ?? 0);
  const interval = { start: end - 900_000_000n, end };
  const { results, receipt } = await queryParts(feed, `${text} EVERY 300ms`, { ...interval, record: true });
  const started = live.map((result) => ({
    ...result,
    start_ns: String(BigInt(result.end_ns) - 300_000_000n),
  }));
  assert.deepEqual(results.map(content), started.map(content));
  assert.ok(receipt && results.every((result) => "rows" in result && result.rows.length <= 2));
  const rows = (/** @type {object} */ result) => "rows" in result && result.rows;
  assert.deepEqual((await verify(feed, receipt)).map(rows), live.map(rows));
  await assert.rejects(query(feed, `${text} EVERY 300ms`, interval), /use queryParts/);
});

test("a replay says when it has caught up, and its recording proves it", async () => {
  const client = await Client.open(feed, [TRADES], { from: 0, record: true });
  const results = resultsOf(await takeUntil(client, (event) => event.event === "caught_up"));
  client.close();
  assert.ok(results.length > 20 && !results[0]?.fresh);
  const proven = await verify(feed, client.takeRecording());
  const trades = (/** @type {object} */ result) => "added" in result && result.added;
  assert.deepEqual(proven.map(trades), results.map(trades));
});

test("no event, statistic or error shows the secret in a relay's URL", async () => {
  const [relay] = cluster.addresses(0);
  // The second is refused by the WebSocket, and the third by the verifier.
  for (const url of [`ws://${relay}/?key=hush`, `ws://${relay}/#hush`, `ws://me:hush@${relay}`]) {
    const shown = await Client.open(feed, [TRADES], { relays: [url] }).then(async (client) => {
      const all = [await takeUntil(client, (event) => "relay" in event), client.stats(), client];
      client.close();
      return inspect(all, { depth: null });
    }, inspect);
    assert.ok(shown.includes(String(relay)) && !shown.includes("hush"), shown);
  }
});
