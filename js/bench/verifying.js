// Times the verifier on the same proofs in several builds: `verifying.js PACKAGE...`, where each is the folder of a built
// release. The first records 150 results of each query, and all take turns at checking those. It prints µs for a result.

import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

import { startCluster } from "../test/support/cluster.js";
import { takeResults } from "../test/support/events.js";

const [RESULTS, ROUNDS] = [150, 21];
const QUERIES = [
  "SELECT vwap FROM trades WHERE symbol = 'COPPER' WINDOW 2s",
  "SELECT symbol, last, volume FROM trades WHERE symbol IN ('COPPER', 'GOLD', 'ZINC') GROUP BY symbol SINCE EACH 1m",
  "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 2s",
  "SELECT * FROM amended_trades WHERE qty > 50 WINDOW 2s",
  "SELECT * FROM trades WINDOW 2s",
];

const folders = process.argv.slice(2);
const builds = /** @type {(typeof import("../dist/index.js"))[]} */ (
  await Promise.all(folders.map((folder) => import(pathToFileURL(resolve(folder, "dist/index.js")).href)))
);
const cluster = await startCluster(["--relays", "1"], ["--rate", "5000", "--symbols", "1000"]);
const recorded = QUERIES.map(async (query) => {
  const client = await builds[0]?.Client.open(cluster.feed, [query], { record: true });
  if (!client) throw new Error("name a package");
  await takeResults(client, RESULTS);
  client.close();
  return { query, recording: client.takeRecording() };
});

for (const { query, recording } of await Promise.all(recorded).finally(cluster.stop)) {
  const times = builds.map(() => /** @type {number[]} */ ([]));
  for (let round = 0; round < ROUNDS; round++) {
    for (const [at, { verify }] of builds.entries()) {
      const beganMs = performance.now();
      await verify(cluster.feed, recording);
      times[at]?.push(Math.round((1000 * (performance.now() - beganMs)) / RESULTS));
    }
  }
  console.log(query);
  times.forEach((each, at) => {
    each.sort((a, b) => a - b);
    console.log(`  ${folders[at]}: best ${each[0]}, median ${each[ROUNDS >> 1]}`);
  });
}
