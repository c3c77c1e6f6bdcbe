import assert from "node:assert/strict";

import { resultsOf } from "./cluster.js";

/** @import { Client, ClientEvent, Result } from "../../dist/index.js" */

/**
 * Takes events up to the first that satisfies `isLast`, and leaves the client open.
 * @type {(client: Client, isLast: (event: ClientEvent, all: ClientEvent[]) => boolean) => Promise<ClientEvent[]>}
 */
export async function takeUntil(client, isLast) {
  for (const events = []; ;) {
    const { value } = await client.next();
    assert.ok(value, `the client ended after ${JSON.stringify(events.slice(-3))}`);
    events.push(value);
    if (isLast(value, events)) return events;
  }
}

/** @type {(client: Client, count: number) => Promise<Result[]>} */
export const takeResults = async (client, count) =>
  resultsOf(await takeUntil(client, (_, all) => resultsOf(all).length === count));

/** @type {(event: ClientEvent) => event is Result} */
export const isFreshResult = (event) => event.event === "result" && event.fresh;

/** @type {(result: Result) => object} What every subscriber to a query agrees on. */
export const content = (result) => ({
  ...result,
  query: 0,
  fresh: false,
  fresh_until_ns: "",
  relay: "",
  history: "",
  bytes: 0,
});

/**
 * Checks one query's results against what the native client gets from the same first epoch.
 * @type {(cluster: Awaited<ReturnType<typeof import("./cluster.js").startCluster>>, query: string, results: Result[]) => Promise<void>}
 */
export async function assertExact(cluster, query, results) {
  const expected = await cluster.watch(results.length, "--from", String(results[0]?.epoch), query);
  assert.deepEqual(results.map(content), expected.map(content));
}
