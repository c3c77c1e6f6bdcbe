// Builds dist/: the WebAssembly module, and the JavaScript with its types.

import { execFileSync } from "node:child_process";
import { copyFileSync, readdirSync, rmSync } from "node:fs";
import { homedir } from "node:os";
import { join, resolve } from "node:path";

import { inlineWs } from "./inline-ws.js";

const TARGET = "wasm32-unknown-unknown";

/** @type {(program: string, args: string[], env?: Record<string, string>) => unknown} */
const run = (program, args, env) =>
  execFileSync(program, args, { stdio: "inherit", env: { ...process.env, ...env } });

const cargo = ["--locked", "--manifest-path", "wasm/Cargo.toml", "--target", TARGET];
run("cargo", ["fetch", ...cargo]);
// Panic messages hold source paths, which must not be those of the machine that built them.
const registries = join(process.env.CARGO_HOME ?? join(homedir(), ".cargo"), "registry", "src");
const folders = [resolve(".."), ...readdirSync(registries).map((name) => join(registries, name))];
const flags = folders.map((folder) => `--remap-path-prefix=${folder}=.`);
run("cargo", ["build", "--release", ...cargo, "--target-dir", "wasm/target"], {
  CARGO_ENCODED_RUSTFLAGS: flags.join("\x1f"),
});

rmSync("dist", { recursive: true, force: true });
run("tsc", ["--project", "tsconfig.build.json"]);
await inlineWs("dist/platform/node.js");
copyFileSync("../LICENSE", "dist/LICENSE");
const features = ["bulk-memory", "sign-ext", "nontrapping-float-to-int"].map((name) => `--enable-${name}`);
const built = `wasm/target/${TARGET}/release/tickproof_wasm.wasm`;
run("wasm-opt", ["-Os", ...features, built, "--output", "dist/tickproof.wasm"]);
