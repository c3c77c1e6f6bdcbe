// Builds the demo's page from page/ and dist/ into the command's crate, where it is committed.
// With --check, fails if any source has changed since then.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { copyFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";

import { buildSync } from "esbuild";

const BUILT = "../crates/cli/src/commands/demo/page/built";
const STAMP = `${BUILT}/sources.sha256`;
const SOURCES = [
  "../crates/core/src",
  "../crates/delivery/src",
  "../crates/json/src",
  "../crates/protocol/src",
  "../crates/session/src",
  "wasm",
  "src",
  "page",
  "scripts",
  ":!:../*/tests.rs",
  ":!:../crates/delivery/src/relay",
];

/** Compilers differ in the bytes that they make, so it is the sources that are compared. */
function stamp() {
  const list = ["ls-files", "-z", "--cached", "--others", "--exclude-standard", "--", ...SOURCES];
  const paths = execFileSync("git", list, { encoding: "utf8" }).split("\0").filter(existsSync).sort();
  const files = paths.map((path) => [path, readFileSync(path, "utf8")]);
  return `${createHash("sha256").update(JSON.stringify(files)).digest("hex")}\n`;
}

if (!process.argv.includes("--check")) {
  const entryPoints = { page: "page/main.ts" };
  const banner = { js: "// Built from js/page by `npm run page`." };
  buildSync({
    entryPoints,
    banner,
    outdir: BUILT,
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2022",
  });
  buildSync({ entryPoints: ["page/page.css"], outdir: BUILT, minify: true });
  copyFileSync("page/index.html", `${BUILT}/index.html`);
  writeFileSync(STAMP, stamp());
} else if (readFileSync(STAMP, "utf8") !== stamp()) {
  console.error(
    "The demo's page is older than its sources. In js/, run `npm run page` and commit the result.",
  );
  process.exit(1);
}
