// The packed package in common toolchains, with no setting for its sake, and with the manual's recipes as they are printed.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { delimiter, join } from "node:path";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { launchBrowser } from "../test/support/browser.js";
import { run, startCluster } from "../test/support/cluster.js";

const here = import.meta.dirname;
const [cluster, browser] = await Promise.all([
  startCluster(["--relays", "1"], ["--rate", "100", "--symbols", "5"]),
  launchBrowser(),
]);
after(() => Promise.all([cluster.stop(), browser.close()]));

// The package has no dependencies, so unpacking it is all that installing does.
const [installed, built] = [join(here, "node_modules/tickproof"), join(here, "built")];
for (const folder of [installed, built, join(here, "node_modules/.vite"), join(here, "node_modules/.cache")])
  rmSync(folder, { recursive: true, force: true });
mkdirSync(installed);
const pack = ["pack", "--silent", "--ignore-scripts", "--pack-destination", cluster.dir];
const tarball = join(cluster.dir, (await run("npm", pack, join(here, ".."))).trim());
await run("tar", ["xzf", tarball, "--strip-components=1"], installed);

const manual = readFileSync(join(here, "../../docs/browser.md"), "utf8");
const recipes = [...manual.matchAll(/^```\w+\n((?:\/\/|<!--) (\w+\.\w+)\b.*?)```/gms)];
/** Calls both of the package's modules. */
const RECEIPT = `import { query, verify } from "tickproof";
  export async function receipt() {
    const feed = ${JSON.stringify(cluster.feed)};
    const reply = await query(feed, "SELECT count FROM trades WINDOW 1s", { record: true });
    return "receipts verified: " + (await verify(feed, reply.receipt)).length;
  }`;
const VERIFIED = "receipts verified: 1";

const env = {
  ...process.env,
  PATH: join(here, "node_modules/.bin") + delimiter + process.env.PATH,
  NODE_OPTIONS: `--require ${JSON.stringify(join(here, "offline.cjs"))}`,
  NODE_TEST_CONTEXT: undefined,
  NEXT_TELEMETRY_DISABLED: "1",
  NUXT_TELEMETRY_DISABLED: "1",
};

/** A copy of one of apps/, whose folders get the recipes, the feed's file and the server's use of the package. */
function project(name, { sources = ".", files = "public", server = sources } = {}) {
  const cwd = join(built, name);
  cpSync(join(here, "apps", name), cwd, { recursive: true });
  mkdirSync(join(cwd, files), { recursive: true });
  writeFileSync(join(cwd, files, "feed.toml"), cluster.feed);
  writeFileSync(join(cwd, "package.json"), '{ "type": "module", "dependencies": { "tickproof": "*" } }');
  writeFileSync(join(cwd, server, "receipt.js"), RECEIPT);
  for (const [, text, file] of recipes) writeFileSync(join(cwd, sources, file), text);
  return {
    cwd,
    run: async (command) => (await promisify(execFile)("sh", ["-c", command], { cwd, env })).stdout,
    /** Runs a server, which takes its port from $PORT, while `use` uses its address. */
    async serve(command, use) {
      const { url, close } = await serveFolder(cwd);
      await close();
      const options = { cwd, env: { ...env, HOST: "127.0.0.1", PORT: new URL(url).port }, detached: true };
      const server = spawn("sh", ["-c", `exec ${command} 2>&1`], options);
      const exited = once(server, "exit");
      let log = "";
      server.stdout.on("data", (text) => (log += text));
      try {
        // A development server has a page of its own while it starts.
        while (((await fetch(url).catch(() => undefined))?.status ?? 503) === 503) {
          assert.equal(server.exitCode, null);
          await sleep(100);
        }
        await use(url);
      } catch (cause) {
        throw new Error(`${command} printed:\n${log}`, { cause });
      } finally {
        if (server.exitCode === null) process.kill(-server.pid, "SIGKILL");
        await exited;
      }
    },
  };
}

async function serveFolder(folder) {
  const server = createServer(({ url }, reply) => {
    reply.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
    readFile(join(folder, url === "/" ? "index.html" : url)).then(
      (content) => reply.end(content),
      () => reply.writeHead(404).end(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const close = () => once(server.close(), "close");
  return { url: `http://127.0.0.1:${server.address().port}/`, close };
}

/** Opens a page until each selector has its text, and fails at any uncaught error. */
async function shows(url, wanted) {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  const failed = page.waitForEvent("pageerror").then((error) => Promise.reject(error));
  const found = Object.entries(wanted).map(([part, hasText]) => page.locator(part, { hasText }).waitFor());
  await Promise.race([Promise.all([page.goto(url), ...found]), failed]).finally(() => page.close());
}

const PRICE = /COPPER \d/;

/** The server verifies by itself, and renders the recipe, which comes to life in the browser. */
async function rendersOnBothSides(url) {
  const html = await (await fetch(url)).text();
  assert.ok(html.includes(VERIFIED) && html.includes('class="waiting"'), html);
  await shows(url, { "ul.fresh": PRICE });
}

async function showsReceipt(folder) {
  const { url, close } = await serveFolder(folder);
  await shows(url, { body: VERIFIED }).finally(close);
}

const AT = "--host $HOST --port $PORT";

describe("the package works in", { concurrency: 2 }, () => {
  test("Next.js", async () => {
    const app = project("next");
    await app.serve("next dev --hostname $HOST", rendersOnBothSides);
    await app.run("next build");
    await app.serve("next start --hostname $HOST", rendersOnBothSides);
  });

  test("Nuxt", async () => {
    const app = project("nuxt", { server: "server" });
    await app.serve(`nuxt dev ${AT}`, rendersOnBothSides);
    await app.run("nuxt build");
    await app.serve("node .output/server/index.mjs", rendersOnBothSides);
  });

  test("SvelteKit", async () => {
    const app = project("sveltekit", { sources: "src", files: "static" });
    await app.serve(`vite ${AT}`, rendersOnBothSides);
    await app.run("vite build");
    await app.serve(`vite preview ${AT}`, rendersOnBothSides);
  });

  test("Vite, with React, Vue and Svelte on one store", async () => {
    const app = project("vite");
    const use = (url) =>
      shows(url, { "#react .fresh": PRICE, "#vue .fresh": PRICE, "#svelte .fresh": PRICE });
    await app.serve(`vite ${AT}`, use);
    await app.run("vite build");
    await app.serve(`vite preview ${AT}`, use);
  });

  test("webpack, esbuild and a plain page", async () => {
    const app = project("bundlers");
    const site = join(app.cwd, "public");
    await app.serve(`webpack serve --mode development ${AT}`, (url) => shows(url, { body: VERIFIED }));
    await app.run("webpack --mode production --output-path public");
    await showsReceipt(site);
    await app.run("esbuild src/index.js --bundle --outfile=public/main.js");
    await showsReceipt(site);

    cpSync(installed, join(site, "tickproof"), { recursive: true });
    const plain = RECEIPT.replace('"tickproof"', '"./tickproof/dist/browser.js"');
    writeFileSync(join(site, "main.js"), `${plain} document.body.textContent = await receipt();`);
    await showsReceipt(site);
  });

  test("Jest and Vitest, with and without a DOM", async () => {
    const app = project("runners");
    for (const environment of ["node", "jsdom"]) {
      await app.run(`jest --env=${environment} --testMatch '**/jest.spec.cjs'`);
      await app.run(`vitest run --environment ${environment} vitest.test.js`);
    }
  });
});
