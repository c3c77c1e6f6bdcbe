import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, IncompleteError, query, RecordingError, verify } from "../dist/index.js";
import { PROGRAM, run, startCluster } from "./support/cluster.js";

const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);

/** @type {(action: string) => Promise<string>} */
const progress = (action) =>
  run(PROGRAM, `progress ${action} --operator operator.toml`.split(" "), cluster.dir);

test("a silent publisher is told of, and fails a receipt unless that is accepted", async () => {
  await progress("enable");
  await progress("require first");
  const [what, told] = ["SELECT count FROM trades", /** @type {string[]} */ ([])];
  let end = 0n;
  for await (const event of await Client.open(cluster.feed, [`${what} WINDOW 1s`])) {
    if (event.event.startsWith("sources_")) told.push(event.event);
    if (event.event === "sources_caught_up") break;
    if (event.event === "result" && event.sources === "behind" && event.incomplete && !end) {
      end = BigInt(event.end_ns);
      await progress("retire first");
    }
  }
  assert.deepEqual(told, ["sources_behind", "sources_caught_up"]);

  const interval = { start: end - 1_000_000_000n, end };
  await assert.rejects(query(cluster.feed, what, interval), IncompleteError);
  const { receipt } = await query(cluster.feed, what, { ...interval, acceptIncomplete: true, record: true });
  assert.ok(receipt);
  await assert.rejects(verify(cluster.feed, receipt), RecordingError);
  const [proven] = await verify(cluster.feed, receipt, { acceptIncomplete: true });
  assert.equal(proven?.sources, "behind");
});
