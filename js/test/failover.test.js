import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";

import { Client } from "../dist/index.js";
import { resultsOf, startCluster } from "./support/cluster.js";
import { assertExact, isFreshResult, takeResults, takeUntil } from "./support/events.js";

/** @import { ClientEvent } from "../dist/index.js" */

const QUERY = "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 2s";
/** These send something false. The others send too little. */
const FALSE = ["drop", "forge", "alter", "replay", "swap", "skip", "garbage"];
const MODES = [...FALSE, "lag", "stall"];
const [KILLED, FROZEN] = [MODES.length + 1, MODES.length + 2];

const liars = MODES.flatMap((mode, index) => ["--lie", `${index + 1}=${mode}`]);
const cluster = await startCluster(
  ["--relays", `${FROZEN + 1}`, ...liars],
  ["--rate", "2000", "--symbols", "20"],
);
after(cluster.stop);
afterEach(() => cluster.signal(0, "SIGCONT"));
MODES.forEach((_, index) => cluster.order(index + 1, "honest"));

/**
 * Follows a query from one relay, through its `fault`, until relay 0 has taken over. It checks every result, and returns
 * the events from the fault on.
 *
 * A subscriber leaves a relay that is merely late, as any is on a busy machine. So relay 0 is frozen until the fault
 * has had the effect that `isFelt` waits for.
 * @type {(number: number, fault: () => unknown, isFelt?: (event: ClientEvent) => boolean) => Promise<ClientEvent[]>}
 */
async function failOver(number, fault, isFelt) {
  const [from, to] = cluster.addresses(number, 0);
  cluster.signal(0, "SIGSTOP");
  const client = await Client.open(cluster.feed, [QUERY], { relays: cluster.addresses(number, 0) });
  const early = resultsOf(
    await takeUntil(client, (event, all) => isFreshResult(event) && resultsOf(all).length >= 3),
  );
  fault();
  const events = isFelt ? await takeUntil(client, isFelt) : [];
  cluster.signal(0, "SIGCONT");
  events.push(...(await takeUntil(client, (event) => isFreshResult(event) && event.relay === to)));
  const late = await takeResults(client, 3);
  client.close();
  assert.equal(early[0]?.relay, from);
  assert.ok(events.some((event) => event.event === "switched" && event.from === from && event.to === to));
  await assertExact(cluster, QUERY, [...early, ...resultsOf(events), ...late]);
  return events;
}

for (const [index, mode] of MODES.entries()) {
  test(`a relay that lies by ${mode} is left, and no result is wrong or missing`, async () => {
    const [number, isFalse] = [index + 1, FALSE.includes(mode)];
    const events = await failOver(
      number,
      () => cluster.order(number, mode),
      ({ event }) => event === (isFalse ? "rejected" : "stale"),
    );
    const accused = events.flatMap((event) => (event.event === "rejected" ? [event.relay] : []));
    assert.deepEqual(accused, isFalse ? cluster.addresses(number) : []);
  });
}

for (const mode of ["lag", "stall"]) {
  test(`a relay that begins to ${mode} is left while an honest one is in reach`, async () => {
    const number = MODES.indexOf(mode) + 1;
    cluster.order(number, "honest");
    const events = await failOver(number, () => cluster.order(number, mode));
    assert.ok(events.every(({ event }) => event !== "rejected"));
  });
}

test("a killed relay is left", async () => {
  await failOver(KILLED, () => cluster.signal(KILLED, "SIGKILL"));
});

test("a frozen relay is left, or with no other the query turns stale and later catches up", async () => {
  const alone = await Client.open(cluster.feed, [QUERY], { relays: cluster.addresses(FROZEN) });
  const events = await takeUntil(alone, isFreshResult);
  await failOver(FROZEN, () => cluster.signal(FROZEN, "SIGSTOP"));
  events.push(...(await takeUntil(alone, (event) => event.event === "stale")));
  cluster.signal(FROZEN, "SIGCONT");
  events.push(...(await takeUntil(alone, isFreshResult)), ...(await takeResults(alone, 30)));
  alone.close();
  await assertExact(cluster, QUERY, resultsOf(events));
});
