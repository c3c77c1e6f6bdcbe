// Builds dist/: ES modules with their types for Node, one file of them for browsers, and one for `require`.

import { execFileSync } from "node:child_process";
import { copyFileSync, cpSync, mkdirSync, readdirSync, rmSync, writeFileSync } from "node:fs";

import { buildSync } from "esbuild";

import { asJavaScript, buildModules } from "./build-wasm.js";
import { inlineWs } from "./inline-ws.js";

const { whole, subscriber, unpacker } = await buildModules();

rmSync("dist", { recursive: true, force: true });
execFileSync("tsc", ["--project", "tsconfig.build.json"], { stdio: "inherit" });
await inlineWs("dist/platform/node.js");
copyFileSync("../LICENSE", "dist/LICENSE");

writeFileSync("dist/tickproof.wasm", whole);
mkdirSync("dist/packed");
for (const [name, module] of Object.entries({ whole, subscriber }))
  writeFileSync(`dist/packed/${name}.js`, await asJavaScript(module, unpacker));

const bundle = { entryPoints: ["dist/index.js"], bundle: true, target: "es2022" };
// It has no bare import, so a page can load it as it is.
buildSync({ ...bundle, outfile: "dist/browser.js", format: "esm", external: ["./packed/*"] });

for (const name of readdirSync("dist").filter((name) => name.endsWith(".d.ts")))
  cpSync(`dist/${name}`, `dist/cjs/${name}`);
writeFileSync("dist/cjs/package.json", '{ "type": "commonjs" }\n');
buildSync({
  ...bundle,
  outfile: "dist/cjs/index.js",
  format: "cjs",
  platform: "node",
  // Jest's imitation of a browser hides these globals.
  banner: { js: '"use strict";\nconst { TextDecoder, TextEncoder } = require("node:util");' },
});
