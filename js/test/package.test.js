// The packed package, installed outside the checkout and used as its README says.

import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { buildSync } from "esbuild";

import { launchBrowser } from "./support/browser.js";
import { run, startCluster } from "./support/cluster.js";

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

test("its types check in strict mode, and catch a mistake", async () => {
  const mistake = "// @ts-expect-error\nfor await (const event of client) console.log(event.rows);";
  writeFileSync(join(dir, "typed.ts"), example + mistake);
  const types = ["--typeRoots", join(root, "node_modules/@types"), "--types", "node"];
  const options = ["--strict", "--noEmit", "--module", "nodenext", ...types, "typed.ts"];
  assert.equal(await run(join(root, "node_modules/.bin/tsc"), options, dir), "");
});

test("the example runs in a browser, bundled", async (t) => {
  const contents = example
    .replace(/.*node:fs.*/, "")
    .replace(/readFileSync\(.*\)/, JSON.stringify(cluster.feed));
  buildSync({
    stdin: { contents, resolveDir: dir },
    bundle: true,
    format: "esm",
    outfile: join(dir, "app.js"),
  });
  copyFileSync(join(dir, "node_modules/tickproof/dist/tickproof.wasm"), join(dir, "tickproof.wasm"));
  const server = createServer(({ url }, response) => {
    const file = ["app.js", "tickproof.wasm"].find((name) => url === `/${name}`);
    response.setHeader("content-type", file ? "text/javascript" : "text/html");
    response.end(file ? readFileSync(join(dir, file)) : '<script type="module" src="app.js"></script>');
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launchBrowser();
  t.after(() => browser.close().then(() => server.close()));
  const page = await browser.newPage();
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const printed = page.waitForEvent("console", (message) => COPPER.test(message.text()));
  await page.goto(`http://127.0.0.1:${port}/`);
  assert.match((await printed).text(), COPPER);
});
