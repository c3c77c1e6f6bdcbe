// What stands between Node and a relay.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";

import { Client } from "../dist/index.js";
import { run, startCluster } from "./support/cluster.js";
import { isFreshResult, takeUntil } from "./support/events.js";

const QUERY = "SELECT count FROM trades WINDOW 2s";
const cluster = await startCluster(["--relays", "1"]);
after(cluster.stop);
const relay = cluster.addresses(0).join();

test("401 and 403 are refusals, and other statuses are outages", async (t) => {
  const server = createServer(({ url }, response) => response.writeHead(parseInt(url?.slice(1) ?? "")).end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const front = `ws://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  for (const status of [401, 403, 503]) {
    const client = await Client.open(cluster.feed, [QUERY], { relays: [`${front}/${status}`] });
    const events = await takeUntil(client, ({ event }) => event === "ended" || event === "unreachable");
    client.close();
    const kinds = events.map((event) => (event.event === "refused" ? event.refusal : event.event));
    assert.deepEqual(
      kinds.filter((kind) => kind !== "stale"),
      status < 500 ? ["unauthorized", "ended"] : ["unreachable"],
    );
    assert.match(JSON.stringify(events.at(-1)), new RegExp(`status ${status}`));
  }
  const client = await Client.open(cluster.feed, [QUERY], { relays: [`${front}/403`, relay] });
  await takeUntil(client, isFreshResult);
  client.close();
});

/**
 * The first result or failure of a program for which `far.test` has two addresses. IPv4 takes 600 ms to connect, and
 * nothing listens on IPv6. `prelude` runs first.
 * @type {(url: string, prelude?: string) => Promise<string>}
 */
function fromAfar(url, prelude = "") {
  const program = `import dns from "node:dns"; import { syncBuiltinESMExports } from "node:module";
    const found = [{ address: "127.0.0.1", family: 4 }, { address: "::1", family: 6 }];
    dns.lookup = (name, options, done) => setImmediate(done, null, found);
    dns.promises.lookup = async () => found;
    syncBuiltinESMExports();
    const { prototype } = process.binding("tcp_wrap").TCP, { connect } = prototype;
    prototype.connect = function (...args) {
      setTimeout(() => connect.apply(this, args), 600);
      return 0;
    };
    ${prelude}
    const { Client } = await import("${new URL("../dist/index.js", import.meta.url).href}");
    for await (const event of await Client.open(${JSON.stringify(cluster.feed)}, ["${QUERY}"], { relays: [\`${url}\`] })) {
      if (event.event === "result" || event.event === "unreachable") console.log(event), process.exit();
    }`;
  return run(
    "env",
    ["NODE_EXTRA_CA_CERTS=far.pem", "node", "--input-type=module", "--eval", program],
    cluster.dir,
  );
}

test("a far address is waited for while another of the same name fails", async () => {
  assert.match(await fromAfar(`ws://${relay.replace("127.0.0.1", "far.test")}`), /'result'/);
});

test("if every address fails, each is named", async () => {
  const closed = `const server = (await import("node:net")).createServer().listen(0), { port } = server.address(); server.close();`;
  assert.match(await fromAfar("ws://far.test:${port}", closed), /ECONNREFUSED 127.0.0.1.*::1/);
});

test("a certificate is checked against the relay's name", async () => {
  const request = "req -x509 -newkey rsa:2048 -nodes -keyout far.key -out far.pem -subj /CN=far.test";
  await run("openssl", request.split(" "), cluster.dir);
  const front = `import fs from "node:fs"; import net from "node:net"; import tls from "node:tls";
    const pass = (near) => near.servername === "far.test" && near.pipe(net.connect(${relay.split(":")[1]}, "127.0.0.1")).pipe(near);
    const server = tls.createServer({ key: fs.readFileSync("far.key"), cert: fs.readFileSync("far.pem") }, pass).listen(0);
    const { port } = server.address();`;
  assert.match(await fromAfar("tls://far.test:${port}", front), /'result'/);
  assert.match(await fromAfar("tls://other.test:${port}", front), /does not match certificate/);
});

test(
  "Node goes through the proxy that its environment names",
  { todo: "it connects directly" },
  async (t) => {
    let calls = 0;
    const proxy = createServer().on("connection", (socket) => {
      calls += 1;
      socket.destroy();
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    t.after(() => proxy.close());
    const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
    await fromAfar(
      `ws://${relay.replace("127.0.0.1", "far.test")}`,
      `process.env.all_proxy = "http://127.0.0.1:${port}";`,
    );
    assert.notEqual(calls, 0);
  },
);
