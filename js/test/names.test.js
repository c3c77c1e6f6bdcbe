// Node's lookups of relays' names, with a system resolver that has fallen silent.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { syncBuiltinESMExports } from "node:module";
import { createServer } from "node:net";
import { test } from "node:test";

import { dial } from "../dist/platform/dial.js";

test("silent lookups cost one a name, and hold up no name that is known or that DNS answers", async (t) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const [silence, { signal }] = [new Promise(() => {}), new AbortController()];
  /** @type {(host: string) => Promise<unknown>} */
  const reach = async (host) => (await dial(host, port, signal)).destroy();
  let isSilent = false;
  const lookup = t.mock.method(dns.promises, "lookup", () =>
    isSilent ? silence : Promise.resolve([{ address: "127.0.0.1", family: 4 }]),
  );
  t.mock.method(dns.promises, "resolve6", () => Promise.reject(new Error("no such record")));
  t.mock.method(dns.promises, "resolve4", (/** @type {string} */ host) =>
    host === "new.test" ? Promise.resolve(["127.0.0.1"]) : silence,
  );
  syncBuiltinESMExports();

  await reach("known.test");
  isSilent = true;
  for (let tries = 0; tries < 5; tries++) void reach("dark.test");
  await new Promise(setImmediate);
  assert.equal(lookup.mock.callCount(), 2);
  await reach("known.test");
  await reach("new.test");
});
