// Every shape of query through outages, a bust and a rewrite, as python/tests/test_shapes.py has it for other clients.

import assert from "node:assert/strict";
import { cpSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, verify } from "../dist/index.js";
import { parse, PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { takeUntil } from "./support/events.js";

/** @import { ClientEvent, Cursor, Result } from "../dist/index.js" */
/** @typedef {{ query: string, cursor?: Cursor, events: ClientEvent[], proofs: Uint8Array[] }} Reader */
/** @typedef {{ made: bigint, busted?: bigint }} Life */

const [EPOCH_NS, STEP] = [100_000_000n, 10];
const [start = "", end = ""] = [-120, 3000].map(
  (s) => `${new Date(Date.now() + 1000 * s).toISOString().slice(0, 19)}Z`,
);
const SHAPES = readFileSync(new URL("../../python/tests/shapes.txt", import.meta.url), "utf8")
  .replaceAll("{clock}", start.slice(11, 16))
  .replace("{start}", start)
  .replace("{end}", end)
  .trim()
  .split("\n");

const cluster = await startCluster(["--relays", "2"]);
after(cluster.stop);

/** @type {(command: string, to: string, rows: string, ...flags: string[]) => Promise<{ epoch: number, time_ns: string }[]>} */
async function submit(command, to, rows, ...flags) {
  writeFileSync(join(cluster.dir, "rows.csv"), rows);
  const printed = await run(PROGRAM, [command, "--to", to, ...flags, "rows.csv"], cluster.dir);
  const acks = command === "amend" ? printed : readFileSync(join(cluster.dir, "acks"), "utf8");
  rmSync(join(cluster.dir, "acks"), { force: true });
  return parse(`[${acks.trim().replaceAll("\n", ",")}]`);
}

/** @type {(count: number) => Promise<Life[]>} */
const publish = async (count) =>
  (
    await submit(
      "publish",
      "publisher.toml",
      `symbol,price,qty\n${"TIN,1,1\n".repeat(count)}`,
      "--acks=acks",
      "--stream",
      String(count),
    )
  ).map((ack) => ({ made: BigInt(ack.time_ns) }));

/** @type {(result: Pick<Result, "epoch"> & ({ size: number } | { rows: Record<string, unknown>[] })) => number} */
const countIn = (result) =>
  "size" in result ? result.size : result.rows.reduce((sum, row) => sum + Number(row.count), 0);

/** @type {(query: string, result: Result, lives: Life[]) => void} */
function assertCounted(query, result, lives) {
  const endNs = BigInt(result.end_ns);
  const barNs = BigInt(query.endsWith("BARS") ? (result.start_ns ?? 0) : 0);
  const startNs = query.includes("DURING") ? endNs - BigInt(STEP) * EPOCH_NS : barNs;
  const counted = lives.filter(
    ({ made, busted }) => startNs <= made && made < endNs && endNs <= (busted ?? endNs),
  );
  const counts = [Math.min(counted.length, query.endsWith("LAST 3 TRADES") ? 3 : Infinity)];
  // A finished bar that was fetched after a bust reflects that.
  if (isBar(query, result)) counts.push(counted.filter(({ busted }) => !busted).length);
  assert.ok(counts.includes(countIn(result)), query);
}

/** @type {(query: string, result: Result) => boolean} */
const isBar = (query, result) => query.endsWith("BARS") && BigInt(result.end_ns) % 2_000_000_000n === 0n;

/**
 * Each result is the next, or follows the skip that begins there, or finishes the next bar.
 * @type {(query: string, events: ClientEvent[]) => void}
 */
function assertInOrder(query, events) {
  let due;
  for (const event of events) {
    if (event.event === "skipped") {
      assert.ok(query.endsWith("LATEST ONLY") && event.epoch === (due ?? event.epoch), query);
      due = event.next_epoch;
    } else if (event.event === "result") {
      const isDue = event.epoch === (due ?? event.epoch);
      assert.ok(isDue || (isBar(query, event) && event.epoch - STEP === due), query);
      due = event.epoch + STEP;
    }
  }
}

/** @type {(reader: Reader, lives: Life[], rewrites: number) => Promise<void>} It starts again after every result. */
async function check(reader, lives, rewrites) {
  const [{ query, events }, record] = [reader, !reader.query.endsWith("BARS")];
  for (let endNs = 0n; endNs <= (lives.at(-1)?.made ?? 0n);) {
    const client = await Client.open(cluster.feed, [query], { from: 0, cursor: reader.cursor, record });
    const taken = await takeUntil(client, ({ event }) => event === "result").finally(() => client.close());
    const [result] = resultsOf(taken);
    assert.ok(result);
    events.push(...taken);
    reader.cursor = client.cursor();
    reader.proofs.push(client.takeRecording());
    endNs = BigInt(result.end_ns);
    assertCounted(query, result, lives);
  }
  assertInOrder(query, events);
  assert.equal(events.filter(({ event }) => event === "rewritten").length, rewrites, query);
}

test("every shape turns stale in an outage", async (t) => {
  const client = await Client.open(cluster.feed, SHAPES, { signal: t.signal, relays: cluster.addresses(0) });
  /** @type {(wanted: (event: ClientEvent) => boolean) => Promise<unknown>} */
  const takeOfEach = (wanted) => {
    const had = new Set();
    return takeUntil(client, (it) => {
      // A query that is stale already would not be told a second time.
      if (it.event === "stale" && !wanted(it)) had.delete(it.query);
      return wanted(it) && "query" in it && had.add(it.query).size === SHAPES.length;
    });
  };
  await takeOfEach((event) => "fresh" in event && event.fresh);
  cluster.signal(0, "SIGSTOP");
  await takeOfEach(({ event }) => event === "stale").finally(() => cluster.signal(0, "SIGCONT"));
});

test("every shape resumes exactly, and its recording proves that", async () => {
  /** @type {Reader[]} */
  const readers = SHAPES.map((query) => ({ query, events: [], proofs: [] }));
  /** @type {(lives: Life[], rewrites?: number) => Promise<unknown>} */
  const checkAll = (lives, rewrites = 0) => Promise.all(readers.map((it) => check(it, lives, rewrites)));
  const image = `${cluster.dir}-image`;
  await run(
    PROGRAM,
    "publishers add control --may-amend --operator operator.toml --out control.toml".split(" "),
    cluster.dir,
  );
  const kept = await publish(3);
  await checkAll(kept);
  await run(PROGRAM, ["keys", "rotate", "--operator", "operator.toml"], cluster.dir);

  await cluster.restart(() => cpSync(cluster.dir, image, { recursive: true }));
  const bust = `action,seq,symbol,was_price,was_qty,was_time_ns\nbust,1,TIN,1,1,${kept[0]?.made}\n`;
  const [[ack], [first]] = [await submit("amend", "control.toml", bust), resultsOf(readers[0]?.events ?? [])];
  assert.ok(ack && first && kept[0]);
  const busted = BigInt(first.end_ns) + BigInt(ack.epoch - first.epoch - 1) * EPOCH_NS;
  await checkAll([{ ...kept[0], busted }, ...kept.slice(1), ...(await publish(2))]);

  await cluster.restart(() => {
    rmSync(cluster.dir, { recursive: true });
    renameSync(image, cluster.dir);
  });
  await checkAll([...kept, ...(await publish(4))], 1);
  for (const { query, events, proofs } of readers.filter(({ query }) => !query.endsWith("BARS"))) {
    const proving = verify(cluster.feed, Buffer.concat(proofs));
    if (query.includes("DURING")) await assert.rejects(proving, /before the result/);
    else assert.deepEqual((await proving).map(countIn), resultsOf(events).map(countIn), query);
  }
});

test("a list that stays connected counts new trades by quotes", async (t) => {
  const client = await Client.open(cluster.feed, SHAPES.slice(-1), { signal: t.signal });
  /** @type {number[]} */
  const counts = [];
  /** @type {(isDone: () => boolean) => Promise<unknown>} */
  const follow = (isDone) =>
    takeUntil(client, (it) => it.event === "result" && counts.push(countIn(it)) > 0 && isDone());
  await follow(() => counts.length === 3);
  await publish(5);
  await follow(() => counts.at(-1) !== counts[0] && counts.at(-1) === counts.at(-2));
  assert.equal(counts.at(-1), (counts[0] ?? 0) + 5);
});

test("the shapes for screens run on through a failover, a new key and a pause", async (t) => {
  const queries = SHAPES.filter((query) => /(ONLY|TRADES|BARS)$/.test(query));
  const client = await Client.open(cluster.feed, queries, {
    signal: t.signal,
    relays: cluster.addresses(0, 1),
  });
  /** @type {ClientEvent[]} */
  const events = [];
  /** @type {(count: number) => Promise<Result[]>} Publishes, and gives each query's first result since. */
  const follow = async (count) => {
    const madeNs = (await publish(count)).at(-1)?.made ?? 0n;
    /** @type {Result[]} */
    const results = [];
    const taken = await takeUntil(client, (it) => {
      if (it.event === "result" && BigInt(it.end_ns) > madeNs) results[it.query] ??= it;
      return Object.keys(results).length === queries.length;
    });
    events.push(...taken);
    return results;
  };
  const before = await follow(6);
  /** @type {{ role: string, pid: number }[]} The nodes have been started again. */
  const nodes = parse(readFileSync(join(cluster.dir, "nodes.json"), "utf8"));
  process.kill(nodes.find(({ role }) => role === "relay")?.pid ?? NaN, "SIGKILL");
  await run(PROGRAM, ["keys", "rotate", "--operator", "operator.toml"], cluster.dir);
  await follow(7);
  client.pause();
  events.push(...(await takeUntil(client, ({ event }) => event === "stale")));
  const { bytes } = client.stats();
  await sleep(3000);
  assert.equal(client.stats().bytes, bytes);
  client.resume();
  const after = await follow(8);
  assert.deepEqual(after.map(countIn).slice(0, 3), [...before.slice(0, 2).map((it) => countIn(it) + 15), 3]);
  for (const [id, query] of queries.entries()) {
    const own = events.filter((event) => "query" in event && event.query === id);
    assertInOrder(query, own);
    assert.equal(
      own.some(({ event }) => event === "skipped"),
      query.endsWith("ONLY"),
      query,
    );
  }
});
