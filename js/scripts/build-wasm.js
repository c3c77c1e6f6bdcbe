// Builds the WebAssembly modules, and makes JavaScript of them: that is the one kind of file that every bundler takes along.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { copyFileSync, existsSync, readdirSync, readFileSync } from "node:fs";
import { homedir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";

const TARGET = "wasm32-unknown-unknown";
const BUILT = "wasm/target";
const CARGO = ["--locked", "--manifest-path", "wasm/Cargo.toml"];
const RELEASE = [...CARGO, "--release", "--target-dir", BUILT];
const OPTIMISE = [
  ...["-Oz", "--one-caller-inline-max-function-size=10"],
  // It would cut up the time zones, which the packer looks for.
  "--skip-pass=memory-packing",
  ...["bulk-memory", "sign-ext", "nontrapping-float-to-int", "simd"].map((name) => `--enable-${name}`),
];

/** @type {(program: string, args: string[], options?: { env?: object, input?: Buffer }) => Promise<Buffer>} */
async function run(program, args, { env, input } = {}) {
  const options = { env: { ...process.env, ...env }, encoding: /** @type {const} */ ("buffer") };
  const running = promisify(execFile)(program, args, options);
  running.child.stdin?.end(input);
  running.child.stderr?.pipe(process.stderr);
  return (await running).stdout;
}

/** Cargo's arguments and environment for a module. */
async function settings() {
  // Panic messages hold source paths, which must not be those of the machine that built them.
  const registries = join(process.env.CARGO_HOME ?? join(homedir(), ".cargo"), "registry", "src");
  const folders = [resolve(".."), ...readdirSync(registries).map((name) => join(registries, name))];
  const flags = folders.map((folder) => `--remap-path-prefix=${folder}=.`);
  flags.push("-Ctarget-feature=+simd128");
  const args = ["build", ...RELEASE, "--target", TARGET];
  const sysroot = String(await run("rustc", ["--print", "sysroot"])).trim();
  if (!existsSync(join(sysroot, "lib/rustlib/src/rust"))) {
    console.warn("The verifier will be an eighth larger without `rustup component add rust-src`.");
    return { args, env: { CARGO_ENCODED_RUSTFLAGS: flags.join("\x1f") } };
  }
  // The module imports nothing, so a panic has nowhere to print. Built anew, the standard library only traps.
  args.push("-Zbuild-std=std,panic_abort", "-Zbuild-std-features=optimize_for_size");
  for (const crate of ["compiler_builtins", "dlmalloc"])
    args.push(`--config=profile.release.package.${crate}.opt-level=3`);
  flags.push("-Zunstable-options", "-Cpanic=immediate-abort");
  return { args, env: { CARGO_ENCODED_RUSTFLAGS: flags.join("\x1f"), RUSTC_BOOTSTRAP: "1" } };
}

/** The module with every call, the one that checks no recordings, and the one that unpacks either. */
export async function buildModules() {
  await run("cargo", ["fetch", ...CARGO, "--target", TARGET]);
  const { args, env } = await settings();
  /** @type {(name: string, crate: string, ...more: string[]) => Promise<{ optimised: Promise<Buffer> }>} */
  const compile = async (name, crate, ...more) => {
    await run("cargo", [...args, "--lib", "--package", crate, ...more], { env });
    const file = `${BUILT}/${name}.wasm`;
    copyFileSync(`${BUILT}/${TARGET}/release/${crate.replace("-", "_")}.wasm`, file);
    return {
      optimised: run("wasm-opt", [...OPTIMISE, file, "--output", file]).then(() => readFileSync(file)),
    };
  };
  const whole = await compile("whole", "tickproof-wasm");
  const subscriber = await compile("subscriber", "tickproof-wasm", "--no-default-features");
  const unpacker = await compile("unpacker", "tickproof-pack");
  return {
    whole: await whole.optimised,
    subscriber: await subscriber.optimised,
    unpacker: await unpacker.optimised,
  };
}

/** @type {(module: Buffer, unpacker: Buffer) => Promise<string>} The source of a file of `src/packed/`. */
export async function asJavaScript(module, unpacker) {
  const pack = ["run", "--quiet", ...RELEASE, "--package", "tickproof-pack", "--features", "encoder"];
  const packed = {
    unpacker: unpacker.toString("base64"),
    module: (await run("cargo", pack, { input: module })).toString("base64"),
  };
  /** @type {unknown} */
  const loaded = await import(new URL("../dist/unpack.js", import.meta.url).href);
  const { unpack } = /** @type {typeof import("../src/unpack.js")} */ (loaded);
  assert.ok(module.equals(await unpack(packed)), "unpacking must restore the module");
  return `export default ${JSON.stringify(packed)};\n`;
}
