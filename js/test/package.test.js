// The packed package, installed outside the checkout and used as its README says.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect, createServer as createTcpServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { buildSync } from "esbuild";

import { freeze, launchBrowser } from "./support/browser.js";
import { parse, run, startCluster } from "./support/cluster.js";

const root = fileURLToPath(new URL("..", import.meta.url));
const cluster = await startCluster(["--relays", "1"], ["--rate", "2000", "--symbols", "20"]);
after(cluster.stop);

const { dir } = cluster;
const packed = await run("npm", ["pack", "--silent", "--ignore-scripts", "--pack-destination", dir], root);
writeFileSync(join(dir, "package.json"), '{ "type": "module" }');
await run("npm", ["install", "--prefer-offline", `./${packed.trim()}`], dir);

const example = /```js\n(.*?)```/s.exec(readFileSync(join(root, "README.md"), "utf8"))?.[1] ?? "";
const COPPER = /fresh.*COPPER \d{4}/;

test("the README's example runs in Node, and leaving the loop lets the process end", async () => {
  writeFileSync(join(dir, "main.js"), example.replace(/(console\.log.*COPPER.*)/, "$1 if (copper) break;"));
  assert.match(await run("node", ["main.js"], dir), COPPER);
});

test("a Node program runs when it is bundled, in either format, or with `require`", async () => {
  const use = `.query(${JSON.stringify(cluster.feed)}, "SELECT count FROM trades WINDOW 2s").then(console.log);`;
  const contents = `import * as tickproof from "tickproof"; tickproof${use}`;
  for (const format of /** @type {const} */ (["esm", "cjs"])) {
    const outfile = join(dir, "out", format === "esm" ? "program.mjs" : "program.cjs");
    buildSync({ stdin: { contents, resolveDir: dir }, bundle: true, platform: "node", format, outfile });
    assert.match(await run("node", [outfile], dir), /count/);
  }
  writeFileSync(join(dir, "old.cjs"), `require("tickproof")${use}`);
  assert.match(await run("node", ["--no-experimental-require-module", "old.cjs"], dir), /count/);
});

test("a bundle for a page has one verifier", () => {
  const stdin = { contents: 'export { Client, query, Stores } from "tickproof"', resolveDir: dir };
  const { outputFiles } = buildSync({ stdin, bundle: true, format: "esm", write: false });
  assert.equal(outputFiles[0]?.text.match(/unpacker"?: ?"/g)?.length, 1);
});

test("its types check in strict mode, and catch a mistake", async () => {
  const mistake = "// @ts-expect-error\nfor await (const event of client) console.log(event.rows);";
  writeFileSync(join(dir, "typed.ts"), example + mistake);
  writeFileSync(
    join(dir, "typed.cts"),
    'import { Client } from "tickproof"; export const { open } = Client;',
  );
  const types = ["--typeRoots", join(root, "node_modules/@types"), "--types", "node"];
  const options = ["--strict", "--noEmit", "--module", "node16", ...types, "typed.ts", "typed.cts"];
  assert.equal(await run(join(root, "node_modules/.bin/tsc"), options, dir), "");
});

/** @type {(t: import("node:test").TestContext, contents: string) => Promise<{ page: import("playwright-core").Page, url: string }>} */
async function bundleAndServe(t, contents) {
  buildSync({
    stdin: { contents, resolveDir: dir },
    bundle: true,
    format: "esm",
    outfile: join(dir, "app.js"),
  });
  const server = createServer(({ url }, response) => {
    const file = url === "/app.js" && "app.js";
    response.setHeader("content-type", file ? "text/javascript" : "text/html");
    response.end(file ? readFileSync(join(dir, file)) : '<script type="module" src="app.js"></script>');
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launchBrowser();
  t.after(() => browser.close().then(() => server.close()));
  const page = await browser.newPage();
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { page, url: `http://127.0.0.1:${port}/` };
}

test("the example runs in a browser, bundled", async (t) => {
  const contents = example
    .replace(/.*node:fs.*/, "")
    .replace(/readFileSync\(.*\)/, JSON.stringify(cluster.feed));
  const { page, url } = await bundleAndServe(t, contents);
  const printed = page.waitForEvent("console", (message) => COPPER.test(message.text()));
  await page.goto(url);
  assert.match((await printed).text(), COPPER);
});

test("a tab that was frozen gets every result, and none that has aged as fresh", async (t) => {
  const { page, url } = await bundleAndServe(
    t,
    `import { Client } from "tickproof";
    const client = await Client.open(${JSON.stringify(cluster.feed)}, ["SELECT count FROM trades WINDOW 1s"]);
    for await (const { event, epoch, fresh, end_ns } of client) {
      if (event === "result") console.log(JSON.stringify({ epoch, fresh, ageMs: Date.now() - end_ns / 1e6 }));
    }`,
  );
  /** @type {{ epoch: number, fresh: boolean, ageMs: number }[]} */
  const results = [];
  page.on("console", (message) => message.type() === "log" && results.push(parse(message.text())));
  await page.goto(url);
  while (!results.some(({ fresh }) => fresh)) await sleep(50);
  await freeze(page, 4000);
  while (!results.some(({ ageMs }) => ageMs > 3000) || !results.at(-1)?.fresh) await sleep(50);
  assert.ok(results.every(({ epoch }, index) => epoch === (results[0]?.epoch ?? NaN) + index));
  assert.deepEqual(
    results.filter(({ fresh, ageMs }) => fresh && ageMs > 2050),
    [],
  );
});

test("a tab holds hundreds of clients", async (t) => {
  const { page, url } = await bundleAndServe(
    t,
    `import { Client } from "tickproof";
    const clients = [];
    while (clients.length < 500) clients.push(await Client.open(${JSON.stringify(cluster.feed)}));
    clients[499].subscribe("SELECT count FROM trades WINDOW 1s");
    for await (const { event } of clients[499]) console.log(event);`,
  );
  const printed = page.waitForEvent("console", (message) => message.text() === "result");
  await page.goto(url);
  await printed;
});

/**
 * Another address for the relay, which drops every connection once it is closed.
 * @type {(t: import("node:test").TestContext) => Promise<{ address: string, close: () => void }>}
 */
async function openFront(t) {
  const [{ hostname, port }, closed] = [
    new URL(`ws://${cluster.addresses(0).join()}`),
    new AbortController(),
  ];
  const { signal } = closed;
  const server = createTcpServer((near) => {
    const far = connect({ host: hostname, port: Number(port), signal });
    pipeline(near, far, near, () => near.destroy());
  });
  await once(server.listen({ port: 0, host: "127.0.0.1", signal }), "listening");
  t.after(() => closed.abort());
  const address = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { address: `127.0.0.1:${address.port}`, close: () => closed.abort() };
}

test("a tab fails over, also after its other clients have met an outage", async (t) => {
  const [first, second, third] = [await openFront(t), await openFront(t), await openFront(t)];
  const { page, url } = await bundleAndServe(
    t,
    `import { Client } from "tickproof";
    const open = (relays) => Client.open(${JSON.stringify(cluster.feed)}, ["SELECT count FROM trades WINDOW 1s"], { relays });
    globalThis.fail = (relay) => Promise.all(Array.from({ length: 100 }, async () => {
      for await (const { event } of await open([relay])) if (event === "unreachable") break;
    }));
    for await (const { event, relay } of await open(${JSON.stringify([first, second, third].map(({ address }) => address))})) {
      if (event === "result") console.log(relay);
    }`,
  );
  /** @type {(front: { address: string }) => Promise<unknown>} */
  const servedBy = ({ address }) => page.waitForEvent("console", (message) => message.text() === address);
  /** @type {(from: { close: () => void }, to: { address: string }) => Promise<number>} */
  const failOver = async (from, to) => {
    const began = performance.now();
    from.close();
    await servedBy(to);
    return Math.round(performance.now() - began);
  };
  await Promise.all([servedBy(first), page.goto(url)]);
  const usualMs = await failOver(first, second);
  await page.evaluate(`fail("${first.address}")`);
  const afterMs = await failOver(second, third);
  await t.test("as quickly", { todo: "Chromium delays WebSockets by 1 to 5 s once many have failed" }, () => {
    assert.ok(afterMs < usualMs + 500, `${afterMs} ms against ${usualMs}`);
  });
});
