// `ws` is CommonJS. In a program that is bundled as an ES module, its `require` of Node's own modules would fail.

import { readFileSync } from "node:fs";
import { isBuiltin } from "node:module";

import { build } from "esbuild";

/** @type {import("esbuild").Plugin} Leads each such `require` through a module that has an `import`. */
const importBuiltins = {
  name: "import-builtins",
  setup(plugin) {
    plugin.onResolve({ filter: /^\w+$/ }, ({ path, namespace }) =>
      isBuiltin(path) ? { path, namespace: namespace === "required" ? "imported" : "required" } : undefined,
    );
    plugin.onLoad({ filter: /./, namespace: "required" }, ({ path }) => ({
      contents: `module.exports = require("${path}").default`,
    }));
    plugin.onLoad({ filter: /./, namespace: "imported" }, ({ path }) => ({
      contents: `export { default } from "node:${path}"`,
    }));
  },
};

/** @type {(file: string) => Promise<unknown>} Rewrites a file to hold `ws` as an ES module, without its optional add-ons. */
export const inlineWs = (file) =>
  build({
    entryPoints: [file],
    outfile: file,
    allowOverwrite: true,
    bundle: true,
    platform: "node",
    format: "esm",
    define: { "process.env.WS_NO_BUFFER_UTIL": "true", "process.env.WS_NO_UTF_8_VALIDATE": "true" },
    banner: { js: `/*! This file includes ws.\n\n${readFileSync("node_modules/ws/LICENSE", "utf8")}*/` },
    plugins: [importBuiltins],
  });
