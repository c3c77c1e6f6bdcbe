// Times this client against `tickproof watch --json` on one real cluster. Set TICKPROOF to a release build.
// Further arguments are other builds of the WebAssembly module, to time beside the packaged one.

import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client } from "../dist/index.js";
import { parse, PROGRAM, run, startCluster } from "../test/support/cluster.js";

/** @typedef {{ cpuMs: number, wallMs: number, coldCpuMs?: number, rows?: number, bytes?: number, peakMb?: number }} Cost */

const REPEATS = 3;
const HISTORY_S = 30;
/** Each shape's query, and how many results are timed. A single one is a first window, from history. */
const SHAPES = /** @type {const} */ ([
  ["SELECT vwap FROM trades WHERE symbol = 'COPPER' WINDOW 1s", 50],
  ["SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 1s", 50],
  ["SELECT * FROM trades WHERE qty >= 10 WINDOW 100ms", 50],
  ["SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 25s", 1],
  ["SELECT * FROM trades WHERE symbol = 'GOLD' WINDOW 25s", 1],
]);

/** @type {(feedPath: string, query: string, count: number, wasm: WebAssembly.Module) => Promise<Cost>} */
async function measure(feedPath, query, count, wasm) {
  const client = await Client.open(readFileSync(feedPath, "utf8"), [], { wasm });
  const [cpuBefore, wallBefore] = [process.cpuUsage(), performance.now()];
  client.subscribe(query);
  let [results, rows, bytes] = [0, 0, 0];
  for await (const event of client) {
    if (event.event !== "result") continue;
    rows += ("rows" in event ? event.rows : event.added).length;
    bytes += event.bytes;
    if (++results === count) break;
  }
  const { user, system } = process.cpuUsage(cpuBefore);
  const peakMb = process.resourceUsage().maxRSS / 1024;
  return { cpuMs: (user + system) / 1000, wallMs: performance.now() - wallBefore, rows, bytes, peakMb };
}

/** @type {(feedPath: string, query: string, count: number) => Promise<Cost>} */
async function measureNative(feedPath, query, count) {
  const watch = [PROGRAM, "watch", "--json", "--feed", feedPath, "--count", String(count), query];
  const timed = await run("bash", [
    "-c",
    'TIMEFORMAT="%R %U %S"; { time "$@" >/dev/null; } 2>&1',
    "-",
    ...watch,
  ]);
  const [wall = NaN, user = NaN, system = NaN] = timed.split(" ").map(Number);
  return { cpuMs: (user + system) * 1000, wallMs: wall * 1000 };
}

/** @type {(costs: Cost[], count: number) => object} */
function summarise(costs, count) {
  /** @type {(key: keyof Cost, per?: number) => number} */
  const median = (key, per = 1) =>
    Number(
      ((costs.map((cost) => cost[key] ?? NaN).sort((a, b) => a - b)[REPEATS >> 1] ?? NaN) / per).toFixed(2),
    );
  const each = {
    rows: median("rows", count),
    bytes: median("bytes", count),
    cpuMs: median("cpuMs", count),
    coldCpuMs: median("coldCpuMs", count),
  };
  return { ...each, ...(count === 1 && { wallMs: median("wallMs") }), peakMb: median("peakMb") };
}

async function compare(/** @type {string[]} */ modules) {
  const cluster = await startCluster(["--relays", "1"], ["--rate", "100000"]);
  try {
    await sleep(HISTORY_S * 1000);
    for (const [query, count] of SHAPES) {
      // Each run has a process of its own, so it starts with nothing compiled.
      const self = [fileURLToPath(import.meta.url), "--one", cluster.feedPath, query, String(count)];
      /** @type {Record<string, Cost[]>} */
      const costs = {};
      for (let repeat = 0; repeat < REPEATS; repeat++) {
        // Live results are timed side by side, so that all get the same epochs.
        const runs = [];
        for (const path of ["native", ...modules]) {
          const cost =
            path === "native"
              ? measureNative(cluster.feedPath, query, count)
              : run("node", [...self, path]).then(parse);
          runs.push(cost.then((each) => (costs[basename(path)] ??= []).push(/** @type {Cost} */ (each))));
          if (count === 1) await cost;
        }
        await Promise.all(runs);
      }
      console.log(`${query}: medians, for each of ${count} results`);
      console.table(
        Object.fromEntries(Object.entries(costs).map(([name, all]) => [name, summarise(all, count)])),
      );
    }
  } finally {
    await cluster.stop();
  }
}

const args = process.argv.slice(2);
if (args[0] === "--one") {
  const [, feedPath = "", query = "", count, wasmPath = ""] = args;
  const wasm = await WebAssembly.compile(readFileSync(wasmPath));
  // The first run also pays for the engine's optimising compiler, on other threads.
  const cold = await measure(feedPath, query, Number(count), wasm);
  await sleep(500);
  const warm = await measure(feedPath, query, Number(count), wasm);
  console.log(JSON.stringify({ ...warm, coldCpuMs: cold.cpuMs, peakMb: cold.peakMb }));
} else {
  await compare([fileURLToPath(new URL("../dist/tickproof.wasm", import.meta.url)), ...args]);
}
