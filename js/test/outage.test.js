// A page looks for a relay after most have been lost, in a browser that delays WebSockets once many have failed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { buildSync } from "esbuild";

import { launchBrowser } from "./support/browser.js";
import { startCluster } from "./support/cluster.js";

const [cluster, browser] = await Promise.all([startCluster(["--relays", "1"]), launchBrowser()]);
after(() => Promise.all([cluster.stop(), browser.close()]));

/**
 * Has a page with this content security `policy` ask so many `lost` relays before the cluster's. Returns how many
 * WebSockets it has tried before that relay's.
 * @type {(t: import("node:test").TestContext, lost: number, policy: string) => Promise<number>}
 */
async function socketsTried(t, lost, policy) {
  // Each of these addresses resets its connections.
  const dead = createServer().on("connection", (socket) => socket.resetAndDestroy());
  await once(dead.listen(0, "127.0.0.1"), "listening");
  const portOf = (/** @type {typeof dead} */ it) => /** @type {{ port: number }} */ (it.address()).port;
  const relays = Array.from({ length: lost }, (_, path) => `ws://127.0.0.1:${portOf(dead)}/${path}`);
  const options = JSON.stringify({ relays: [...relays, ...cluster.addresses(0)] });
  const contents = `import { Client } from "./dist/index.js";
    const queries = ["SELECT count FROM trades WINDOW 2s"];
    for await (const { fresh } of await Client.open(${JSON.stringify(cluster.feed)}, queries, ${options}))
      if (fresh) document.title = "fresh";`;
  const stdin = { contents, resolveDir: fileURLToPath(new URL("..", import.meta.url)) };
  const script = buildSync({ stdin, bundle: true, format: "esm", write: false }).outputFiles[0]?.text;
  const server = createServer(({ url }, reply) => {
    reply
      .setHeader("content-security-policy", policy)
      .setHeader("cross-origin-embedder-policy", "require-corp");
    if (url === "/")
      reply.setHeader("content-type", "text/html").end('<script type="module" src="a.js"></script>');
    else reply.setHeader("content-type", "text/javascript").end(script);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const page = await browser.newPage();
  t.after(() => page.close().then(() => [server, dead].forEach((it) => it.close())));
  /** @type {string[]} */
  const tried = [];
  page.on("websocket", (socket) => tried.push(new URL(socket.url()).host));
  await page.goto(`http://127.0.0.1:${portOf(server)}/`);
  await page.waitForFunction(() => document.title === "fresh", null, { timeout: 120_000 });
  return tried.indexOf(cluster.addresses(0).join());
}

test("a page passes many lost relays with too few WebSockets for any to be delayed", async (t) => {
  const sockets = await socketsTried(t, 30, "connect-src *");
  assert.ok(sockets >= 0 && sockets < 12, `it tried ${sockets}`);
});

test("a page whose policy allows only WebSockets still tries each relay", async (t) => {
  assert.equal(await socketsTried(t, 9, "connect-src 'self' ws://127.0.0.1:*"), 9);
});
