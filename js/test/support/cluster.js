// Real clusters, through the `tickproof` command: $TICKPROOF, or else this checkout's debug build.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** @import { ClientEvent, Result } from "../../dist/index.js" */

export const PROGRAM =
  process.env.TICKPROOF ?? fileURLToPath(new URL("../../../target/debug/tickproof", import.meta.url));

/** @type {(program: string, args: string[], cwd?: string) => Promise<string>} */
export const run = async (program, args, cwd) =>
  (await promisify(execFile)(program, args, { cwd, maxBuffer: 1 << 29 })).stdout;

/** @type {<T>(text: string) => T} */
export const parse = JSON.parse;

/**
 * Starts a command that runs until it is stopped.
 * @param {string[]} args
 */
export function start(args) {
  const child = spawn(PROGRAM, args, { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const lines = createInterface(child.stdout);
  return {
    /** @type {(pattern: RegExp) => Promise<RegExpMatchArray>} The next line that matches. */
    line: (pattern) =>
      new Promise((resolve, reject) => {
        lines.on("line", (line) => pattern.test(line) && resolve(pattern.exec(line) ?? [line]));
        exited.then(() => reject(new Error(`tickproof ${args[0]} ended before ${pattern}`)), reject);
      }),
    stop: async () => {
      child.kill("SIGINT");
      await exited;
    },
  };
}

/**
 * @param {string[]} args For `tickproof up`.
 * @param {string[]} [market] For `tickproof generate`, which is run only if this is given.
 */
export async function startCluster(args, market) {
  const dir = mkdtempSync(join(tmpdir(), "tickproof-js-"));
  const [feedPath, publisher] = [join(dir, "feed.toml"), join(dir, "publisher.toml")];
  let up = start(["up", "--dir", dir, ...args]);
  await up.line(/^ready/);
  const generator = market && start(["generate", "--to", publisher, ...market]);
  /** @type {{ role: string, pid: number, address: string }[]} */
  const nodes = parse(readFileSync(join(dir, "nodes.json"), "utf8"));
  const relays = nodes.filter((node) => node.role === "relay");
  return {
    dir,
    feedPath,
    publisher,
    feed: readFileSync(feedPath, "utf8"),
    /** @type {(...numbers: number[]) => string[]} */
    addresses: (...numbers) => numbers.map((number) => relays[number]?.address ?? ""),
    /** @type {(number: number, signal: NodeJS.Signals) => unknown} */
    signal: (number, signal) => process.kill(relays[number]?.pid ?? NaN, signal),
    /** @type {(number: number, mode: string) => void} Tells a relay of `--lie` how to lie, or to be "honest". */
    order: (number, mode) => writeFileSync(join(dir, `relay-${number}`, "orders"), mode),
    /** @type {(count: number, ...args: string[]) => Promise<Result[]>} The native client's, from relay 0. */
    watch: async (count, ...args) => {
      const options = ["--feed", feedPath, "--relay", relays[0]?.address ?? "", "--count", String(count)];
      const lines = (await run(PROGRAM, ["watch", "--json", ...options, ...args])).trim().split("\n");
      return resultsOf(lines.map((line) => /** @type {ClientEvent} */ (parse(line))));
    },
    /** @type {(meanwhile: () => void) => Promise<void>} Stops every node, and starts it again. */
    restart: async (meanwhile) => {
      await up.stop();
      meanwhile();
      await (up = start(["up", "--dir", dir, ...args])).line(/^ready/);
    },
    stop: async () => {
      await generator?.stop();
      await up.stop();
      rmSync(dir, { recursive: true });
    },
  };
}

/** @type {(events: ClientEvent[]) => Result[]} */
export const resultsOf = (events) => events.filter((event) => event.event === "result");
